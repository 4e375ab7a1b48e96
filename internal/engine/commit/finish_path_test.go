package commit_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// Finishing a mark needs no right and no path. Whatever a client puts in that field, the committer must go on.
func finishAt(path string) *api.Op {
	return &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Finish: true, Claim: 1, Path: path}}}
}

func TestThePathOfAFinishedMarkCannotCrashTheCommitter(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		seen := a.Do("mkdir /cold; put /cold/f")
		Checkpoint()
		a.Kill()

		b := c.Lead("b", commit.Options{})
		ops := append(optest.Ops("guard /cold/f seen=%d", seen), finishAt("/")) // The guard has the write set aside for a block.
		for range 100 {
			ops = append(ops, finishAt("!"))
		}
		w := WriteOf(ops...)
		w.Since = b.Latest().Number
		if b.Send(w).Code() == api.Code_OK {
			t.Error("it was applied")
		}
		b.Do("put /after")
	})
}

func TestThePathOfAFinishedMarkCannotHoldTheCommitter(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		ops := []*api.Op{finishAt(strings.Repeat("/", api.MaxWrite-4<<10))}
		for i := range 9 { // These could as well be the deletes of other clients, in the same batch.
			ops = append(ops, optest.Parse(fmt.Sprintf("rm /f%d", i)))
		}
		if commit.Check(WriteOf(ops...)) == nil {
			t.Fatal("it would be let into a batch")
		}
		wantCode(t, a.Send(WriteOf(ops...)), api.Code_INVALID)
		a.Do("put /after")
	})
}
