package recovery_test

import (
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// The impostor is sound in itself, and has the key of the true parent. Only its child can tell them apart.
func TestACommitWhoseParentWasReplacedIsNotRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(t, objstore.NewMemory())
		a := c.Lead("a", commit.Options{})
		a.Do("put /parent")
		parent, err := a.Log.Commit(t.Context(), c.Register.Root().Head)
		must(t, err)
		last := a.Do("put /child")
		a.Kill()

		impostor := *parent
		impostor.TimeMs++
		canonical := impostor.Seal(0)
		must(t, c.Store.Put(t.Context(), c.Register.Root().Tree.Pack(impostor.Pack()), commitlog.PackCommit(impostor.Hash, canonical)))

		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store})
		must(t, err)
		if plan.Head.Number >= last {
			t.Errorf("version %d would be recovered", plan.Head.Number)
		}
	})
}
