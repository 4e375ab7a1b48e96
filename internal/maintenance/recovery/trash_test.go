package recovery_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// collectKeepingTrash makes a collection that must condemn a pack.
func collectKeepingTrash(t *testing.T, n *Node) {
	t.Helper()
	cfg := collectorConfig(n, 30*time.Minute)
	cfg.Trash = 24 * time.Hour
	report, err := gc.New(cfg).Collect(t.Context(), gc.Request{})
	must(t, err)
	if report.GetDeadPacks() == 0 {
		t.Fatal("nothing was collected")
	}
}

func trashPaths(t *testing.T, n *Node) (paths []string) {
	t.Helper()
	for item, err := range trash.NewReader(n.Log.BlockStore.Scan(t.Context(), time.Minute)).Scan(n.Latest().Trash, trash.Range{To: trash.Newest}) {
		must(t, err)
		paths = append(paths, item.Path)
	}
	return paths
}

// The trash's top node is written into the same pack as the root's.
func TestALostRootDoesNotCostTheTrashAfterACollection(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		for _, name := range []string{"a", "b", "c"} {
			n.Do("put /%s", name)
			Checkpoint()
		}
		Pass(time.Hour)
		for _, name := range []string{"a", "b"} {
			n.Do("rm /%s -trash", name)
			Checkpoint()
		}
		collectKeepingTrash(t, n)
		pack := n.Latest().Checkpoint.Root.Children.Ref().Pack
		n.Kill()
		c.Lose(pack)

		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true, Damage: func(d *api.Damage) {
			if d.GetHolder() == "the trash" {
				t.Errorf("the trash is said to be lost: %v", d)
			}
		}})
		if got := trashPaths(t, n); !slices.Equal(got, []string{"/a", "/b"}) {
			t.Errorf("the trash holds %v", got)
		}
	})
}

var inEveryLeaf = []int{140, 180, 220, 260, 299}

// collectOldTrash makes a checkpoint that replaces nodes of the trash, and then a collection whose horizon is the checkpoint before.
// The old nodes share their pack with so many files, which are gone by then. To discard the items inEveryLeaf too leaves none of those nodes in use.
// It returns what the trash holds, the key of the new nodes, and the pack of the old ones.
func collectOldTrash(t *testing.T, c *Cluster, n *Node, gone int, alsoDiscarded ...int) (want []string, key string, old block.PackID) {
	const files, discarded = 300, 125
	var puts, removes []string
	for i := range files {
		puts = append(puts, fmt.Sprintf("put /%03d", i))
		removes = append(removes, fmt.Sprintf("rm /%03d -trash", i))
	}
	early := []string{"put /early"}
	for range gone {
		name := rand.Text()
		puts = append(puts, "put /"+name)
		early = append(early, "rm /"+name)
	}
	n.Do("%s", strings.Join(puts, "; "))
	removed := n.Do("%s", strings.Join(removes, "; "))
	Checkpoint()
	old = n.Latest().Checkpoint.Trash.Runs[0].Root.Pack
	n.Do("%s", strings.Join(early, "; "))
	Checkpoint()
	Pass(time.Hour)

	want = trashPaths(t, n) // This brings the nodes into memory, so that they can be merged.
	ops := optest.Ops("put /late")
	for i := range files {
		if i > 0 && i < discarded || slices.Contains(alsoDiscarded, i) {
			ops = append(ops, &api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: catalog.ChangeKey(removed, i)}}})
			want = slices.DeleteFunc(want, func(path string) bool { return path == fmt.Sprintf("/%03d", i) })
		}
	}
	n.DoOps(ops...)
	Checkpoint()
	cfg := collectorConfig(n, 30*time.Minute)
	cfg.Trash = 24 * time.Hour
	_, err := gc.New(cfg).Collect(t.Context(), gc.Request{})
	must(t, err)
	return want, c.Register.Root().Tree.Pack(n.Latest().Checkpoint.Root.Children.Ref().Pack), old
}

// The lost checkpoint replaced nodes of the trash, and the old ones have been condemned, as an older binary's collections did.
func TestARebuiltTrashUsesNoCondemnedNode(t *testing.T) {
	for _, deleted := range []bool{true, false} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			want, key, old := collectOldTrash(t, c, n, 0, inEveryLeaf...)
			condemn := &commit.Amendment{Change: commit.RowsOf(catalog.Packs.Delete(old.String()))}
			_, err := collectorConfig(n, 0).Commit(t.Context(), condemn)
			must(t, err)
			n.Kill()
			oldKey := c.Register.Root().Tree.Pack(old)
			_, err = c.Store.Head(t.Context(), oldKey)
			must(t, err)
			if deleted { // Otherwise the collection was killed before its deletes.
				must(t, EveryCopy(c.Store).Delete(t.Context(), oldKey))
			}
			pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
			must(t, err)
			must(t, EveryCopy(c.Store).Delete(t.Context(), key))

			c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
			wantPaths(t, n, "/early", "/late")
			n.Kill()
			must(t, c.Store.Put(t.Context(), key, pack))
			must(t, EveryCopy(c.Store).Delete(t.Context(), oldKey))
			if got := trashPaths(t, c.Lead("again", commit.Options{})); !slices.Equal(got, want) {
				t.Errorf("the trash holds %v, want %v", got, want)
			}
		})
	}
}

// The commits that made the items are behind the horizon, so only the replaced nodes have them. Those may have been compacted.
func TestALostRootDoesNotCostATrashWhoseOldNodesWereCollected(t *testing.T) {
	for _, gone := range []int{0, 600} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			want, key, old := collectOldTrash(t, c, n, gone)
			n.Kill()
			if _, err := c.Store.Head(t.Context(), c.Register.Root().Tree.Pack(old)); gone > 0 && !errors.Is(err, objstore.ErrMissing) {
				t.Fatalf("the pack of the trash's old nodes was not compacted: %v", err)
			}
			must(t, EveryCopy(c.Store).Delete(t.Context(), key))
			_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
			if got := trashPaths(t, n); !slices.Equal(got, want) {
				t.Errorf("the trash holds %v, want %v", got, want)
			}
		})
	}
}

func TestTheTrashsOldNodesGoWithHistoryAndTheirLossStopsNoCollection(t *testing.T) {
	for _, lost := range []bool{false, true} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			_, _, old := collectOldTrash(t, c, n, 0, inEveryLeaf...)
			if lost {
				n.Kill()
				c.Lose(old)
				n = c.Lead("b", commit.Options{})
			} else {
				Pass(time.Hour)
			}
			collectKeepingTrash(t, n)
			if kept, err := catalog.Packs.Has(n.Log.Catalog(t.Context(), n.Latest()), old.String()); kept || err != nil {
				t.Errorf("the pack is still kept: %v", err)
			}
		})
	}
}

// The rebuild starts from a trash that still lists the discarded item, whose blocks have been collected.
func TestADiscardedItemIsFreedAtOnceAndNotSaidToBeLost(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			n.Do("mkdir /d; put /kept")
			for i := range 50 {
				n.Do("put /d/%d %s", i, rand.Text()+rand.Text()+rand.Text())
			}
			if compacted {
				n.Do("put /stays %s", rand.Text()+rand.Text()+rand.Text())
			}
			Checkpoint()
			file, err := n.Reader().Lookup(n.Latest().Root, "/d/0")
			must(t, err)
			removed := n.Do("rm /d -r -force -trash; rm /kept -trash; put /early")
			Checkpoint()
			Pass(time.Hour)
			n.DoOps(append(optest.Ops("put /late"), &api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: catalog.ChangeKey(removed, 0)}}})...)
			Checkpoint()
			collectKeepingTrash(t, n)
			if _, err := c.Store.Head(t.Context(), c.Register.Root().Tree.Pack(file.Body.Pack)); !errors.Is(err, objstore.ErrMissing) {
				t.Errorf("the discarded files have not been freed: %v", err)
			}
			lost := n.Latest().Checkpoint.Root.Children.Ref().Pack
			n.Kill()
			c.Lose(lost)

			c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true, Damage: func(d *api.Damage) {
				if strings.HasPrefix(d.GetHolder(), "the trash") {
					t.Errorf("this is said to be lost: {%v}", d)
				}
			}})
			wantSoundUnderCollection(t, c, n, func(n *Node) {
				if got := trashPaths(t, n); !slices.Equal(got, []string{"/kept"}) {
					t.Errorf("the trash holds %v", got)
				}
			})
		})
	}
}
