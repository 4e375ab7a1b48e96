package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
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

// collectOldTrash makes a checkpoint that replaces nodes of the trash, collects the old ones, and kills the server.
// It returns what the trash holds, the key of that checkpoint's nodes, and the key and the bytes of the collected pack.
func collectOldTrash(t *testing.T, c *Cluster) (want []string, key, oldKey string, old []byte) {
	const files, discarded = 300, 125
	n := c.Lead("a", commit.Options{})
	var puts, removes []string
	for i := range files {
		puts = append(puts, fmt.Sprintf("put /%03d", i))
		removes = append(removes, fmt.Sprintf("rm /%03d -trash", i))
	}
	n.Do("%s", strings.Join(puts, "; "))
	removed := n.Do("%s", strings.Join(removes, "; "))
	Checkpoint()
	tree := c.Register.Root().Tree
	oldKey = tree.Pack(n.Latest().Checkpoint.Trash.Runs[0].Root.Pack)
	old, err := c.Store.Get(t.Context(), oldKey, objstore.Range{})
	must(t, err)
	n.Do("put /early")
	Checkpoint()
	Pass(time.Hour)

	want = trashPaths(t, n) // This brings the nodes into memory, so that they can be merged.
	ops := optest.Ops("put /late")
	for i := 1; i < discarded; i++ {
		ops = append(ops, &api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: catalog.ChangeKey(removed, i)}}})
	}
	want = slices.Delete(want, 1, discarded)
	n.DoOps(ops...)
	Checkpoint()
	collectKeepingTrash(t, n)
	key = tree.Pack(n.Latest().Checkpoint.Root.Children.Ref().Pack)
	n.Kill()
	if _, err := c.Store.Head(t.Context(), oldKey); !errors.Is(err, objstore.ErrMissing) {
		t.Fatalf("the trash's old nodes were not collected: %v", err)
	}
	return want, key, oldKey, old
}

// The lost checkpoint replaced nodes of the trash, and a collection has condemned the old ones.
func TestARebuiltTrashUsesNoCondemnedNode(t *testing.T) {
	for _, deleted := range []bool{true, false} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			want, key, oldKey, old := collectOldTrash(t, c)
			if !deleted { // The collection was killed before its deletes.
				must(t, c.Store.Put(t.Context(), oldKey, old))
			}
			pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
			must(t, err)
			must(t, c.Store.Delete(t.Context(), key))

			c, n, _ := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
			wantPaths(t, n, "/early", "/late")
			n.Kill()
			must(t, c.Store.Put(t.Context(), key, pack))
			must(t, c.Store.Delete(t.Context(), oldKey))
			if got := trashPaths(t, c.Lead("again", commit.Options{})); !slices.Equal(got, want) {
				t.Errorf("the trash holds %v, want %v", got, want)
			}
		})
	}
}

// The items are in no object any more: a collection keeps only the newest checkpoint's trash.
func TestALostRootDoesNotCostATrashWhoseOldNodesWereCollected(t *testing.T) {
	known.Bug(t)
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		want, key, _, _ := collectOldTrash(t, c)
		must(t, c.Store.Delete(t.Context(), key))
		_, n, _ := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		if got := trashPaths(t, n); !slices.Equal(got, want) {
			t.Errorf("the trash holds %v, want %v", got, want)
		}
	})
}
