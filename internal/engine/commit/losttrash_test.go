package commit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// The store loses a pack that holds nothing alive but a node of the trash. The committer has that node in
// memory, takes an item out of it, and dies before its next checkpoint. The tree itself needs nothing of that pack.
func TestAMissingNodeOfTheTrashStopsNoCheckpoint(t *testing.T) {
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
		if err := EveryCopy(c.Store).Delete(t.Context(), c.Register.Root().Tree.Pack(node.Pack)); err != nil {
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

// The item was removed while its node could not be read. It must not be back in the trash when that node is.
func TestAnItemStaysRemovedWhenItsNodeComesBack(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, *Cluster, *block.Ref){
		"damaged": func(_ *testing.T, c *Cluster, node *block.Ref) { c.Flip(node) },
		"missing": func(t *testing.T, c *Cluster, node *block.Ref) {
			if err := EveryCopy(c.Store).Delete(t.Context(), c.Register.Root().Tree.Pack(node.Pack)); err != nil {
				t.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("put /one; put /two")
				removed := trash.ID{Version: a.Do("rm /one -trash; rm /two -trash")}
				Checkpoint()
				node := a.Latest().Checkpoint.Trash.Runs[0].Root
				key := c.Register.Root().Tree.Pack(node.Pack)
				pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
				if err != nil {
					t.Fatal(err)
				}
				a.Do("put /later")
				Checkpoint()
				a.DoOps(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: removed.String()}}})
				harm(t, c, node)
				a.Kill()

				b := c.Lead("b", commit.Options{})
				goOn(t, b, "f")
				b.Kill()
				if err := c.Store.Put(t.Context(), key, pack); err != nil {
					t.Fatal(err)
				}
				n := c.Lead("c", commit.Options{})
				wantOnlyTheOther := func(state trash.Trash) {
					t.Helper()
					var ids []trash.ID
					for item, err := range n.Log.TrashReader(t.Context()).Scan(state, trash.Range{To: trash.Newest}) {
						if err != nil {
							t.Fatal(err)
						}
						ids = append(ids, item.ID)
					}
					if !slices.Equal(ids, []trash.ID{removed.Next()}) {
						t.Errorf("%v was removed, and the trash has %v", removed, ids)
					}
				}
				wantOnlyTheOther(n.Latest().Trash)
				goOn(t, n, "g")
				wantOnlyTheOther(n.Latest().Checkpoint.Trash.Open())
			})
		})
	}
}
