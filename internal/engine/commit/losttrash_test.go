package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// The store loses a pack that holds nothing alive but a node of the trash. The committer has that node in
// memory, takes an item out of it, and dies before its next checkpoint. The tree itself needs nothing of that pack.
func TestAMissingNodeOfTheTrashStopsNoCheckpoint(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		options := commit.Options{MaxTailCommits: 200}
		a := c.Lead("a", options)
		a.Do("put /one; put /two")
		removed := a.Do("rm /one -trash; rm /two -trash")
		Checkpoint()
		node := a.Latest().Checkpoint.Trash.Runs[0].Root
		a.Do("put /later")
		Checkpoint()

		a.DoOps(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: trash.ID{Version: removed}.String()}}})
		if err := c.Store.Delete(t.Context(), c.Register.Root().Tree.Pack(node.Pack)); err != nil {
			t.Fatal(err)
		}
		a.Kill()

		b := c.Lead("b", options)
		first := b.Latest().Checkpoint.Number
		codes := map[api.Code]int{}
		var last *api.Outcome
		for i := range 400 {
			w := Write("put /f%d", i)
			w.Since = b.Latest().Number
			last = b.Send(w).Outcome()
			codes[last.GetError().GetCode()]++
			Pass(time.Minute)
		}
		if b.Latest().Checkpoint.Number == first || last.GetError() != nil {
			t.Errorf("after over six hours the checkpoint has gone from %d to %d, and the writes have had %v; the last: %v",
				first, b.Latest().Checkpoint.Number, codes, last.GetError())
		}
	})
}
