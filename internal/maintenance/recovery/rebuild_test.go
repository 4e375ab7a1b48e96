package recovery_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// writeNames runs the collector's routine work for long enough that names get trees of their own.
func writeNames(t *testing.T, n *Node) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	cfg := collectorConfig(n, 24*time.Hour)
	cfg.Trash = 24 * time.Hour
	cfg.OnDuty = func(context.Context) bool { return true }
	go gc.New(cfg).Run(ctx)
	Pass(5 * time.Minute)
}

// The new checkpoint uses blocks that the lost ones had replaced. A collection must keep those, even if the lost pack comes back.
func TestARebuiltTreeOutlivesCollections(t *testing.T) {
	for _, test := range []struct{ collected, putBack bool }{{}, {putBack: true}, {collected: true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
				n := c.Lead("a", commit.Options{Memory: 24 * time.Hour})
				n.Do("mkdir /0; mkdir /1")
				for round := range 3 {
					for i := range 100 {
						n.Do("put /%d/%03d %s -replace", round%2, i, rand.Text()+rand.Text()+rand.Text())
					}
					Checkpoint()
				}
				n.Do("rm /0/000 -trash")
				Checkpoint()
				Pass(time.Hour)
				for i := 5; i < 100; i++ {
					n.Do("rm /1/%03d", i)
				}
				if !test.collected {
					n.Do("rm /0/001 -trash")
				}
				Checkpoint()
				names := []uint64{n.Do("name precious"), n.Do("name checkpointed")} // Only the first gets a tree of its own.
				named := n.Paths()
				writeNames(t, n)
				if test.collected && collect(t, n, 30*time.Minute).GetDeadPacks() == 0 {
					t.Fatal("nothing was collected")
				}
				Checkpoint()
				key := c.Register.Root().Tree.Pack(n.Latest().Checkpoint.Root.Children.Ref().Pack)
				last := Write("put /last")
				last.Since = n.Latest().Number
				if code := n.Send(last).Code(); code != api.Code_OK {
					t.Fatal(code)
				}
				paths := n.Paths()
				n.Kill()
				pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
				must(t, err)
				must(t, EveryCopy(c.Store).Delete(t.Context(), key))

				c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
				if code := n.Send(last).Code(); code != api.Code_OK {
					t.Errorf("a repeat of the last write got %v", code)
				}
				if test.putBack {
					must(t, c.Store.Put(t.Context(), key, pack))
				}
				must(t, gc.New(collectorConfig(n, time.Second)).Switch(t.Context(), true))
				// The horizon goes through the time of the lost checkpoints, and then beyond.
				for _, history := range []time.Duration{2 * time.Hour, 30 * time.Minute, 10 * time.Minute, 5 * time.Minute, time.Second, time.Second} {
					cfg := collectorConfig(n, history)
					cfg.Trash = 24 * time.Hour
					_, err := gc.New(cfg).Collect(t.Context(), gc.Request{})
					must(t, err)
					Checkpoint()
					n.Kill()
					n = c.Lead("again", commit.Options{})
					wantPaths(t, n, paths...)
					v, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Name{Name: "precious"}})
					must(t, err)
					if !slices.Equal(n.PathsOf(v), named) {
						t.Errorf("the name holds %v", n.PathsOf(v))
					}
					_, err = fsck.CheckOffline(t.Context(), c.Store, n.Log, n.Latest(), time.Hour, func(d *api.Damage) {
						if d.GetHolder() != "the packs" { // The lost pack has a row until it is found dead.
							t.Errorf("with %v of history: {%v}", history, d)
						}
					})
					must(t, err)
				}
				writeNames(t, n)
				for _, version := range names {
					if has, err := catalog.NamedTrees.Has(n.Log.Catalog(t.Context(), n.Latest()), catalog.Ascending(version)); err != nil || !has {
						t.Errorf("version %d has no tree of its own: %v", version, err)
					}
				}
				n.Kill()
				_, n, _ = rebuild(t, recovery.Config{Store: c.Store})
				wantPaths(t, n, paths...)
			})
		})
	}
}

// slowPacks is a store that takes minutes over the PUT of a pack.
type slowPacks struct{ objstore.Store }

func (s slowPacks) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "packs/") && !retry.Sleep(ctx, 5*time.Minute) {
		return ctx.Err()
	}
	return s.Store.Put(ctx, key, data)
}

// A rebuild's work follows the commits since its base, and the command gives Root only its --timeout.
func TestALongRebuildIsNotCutShortByTheWaitForTheRoot(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /early")
		Checkpoint()
		n.Kill()
		c.Lose(n.Replica.Current().Checkpoint.Root.Children.Ref().Pack)

		store := slowPacks{c.Store}
		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: store, AcceptLoss: true})
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		root, err := plan.Root(ctx, store)
		must(t, err)
		wantPaths(t, At(t, c.Store, root).Lead("new", commit.Options{}), "/early")
	})
}

// loseRootAndDirectory loses the root's block, and that of /dir, which has been written to since the last checkpoint that has its root.
// It returns the last version, and the means to put back the directory's block.
func loseRootAndDirectory(t *testing.T, c *Cluster, inTail bool) (last uint64, putBack func()) {
	n := c.Lead("a", commit.Options{})
	rootKey := func() string { return c.Register.Root().Tree.Pack(n.Latest().Checkpoint.Root.Children.Ref().Pack) }
	n.Do("mkdir /dir; put /dir/old")
	Checkpoint()
	dirKey := rootKey()
	for _, path := range []string{"/early", "/late"} {
		n.Do("put %s", path)
		Checkpoint()
	}
	n.Do("put /dir/new")
	last = n.Do("put /last")
	if !inTail {
		Checkpoint()
		last = n.Do("put /after")
	}
	key := rootKey()
	n.Kill()
	pack, err := c.Store.Get(t.Context(), dirKey, objstore.Range{})
	must(t, err)
	must(t, EveryCopy(c.Store).Delete(t.Context(), dirKey, key))
	return last, func() { must(t, c.Store.Put(t.Context(), dirKey, pack)) }
}

func TestALostRootDoesNotCostATailThatChangesAnotherLostBlock(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		_, putBack := loseRootAndDirectory(t, c, true)
		_, n, _ := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		Pass(2 * time.Minute)
		n.Do("put /recovered")
		putBack()
		Pass(2 * time.Minute)
		wantPaths(t, n, "/dir", "/dir/new", "/dir/old", "/early", "/last", "/late", "/recovered")
	})
}

// The log has every commit, but the lost checkpoint cannot be rebuilt without the directory's block.
func TestALostRootAndALostDirectoryCostNoVersion(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		last, _ := loseRootAndDirectory(t, c, false)
		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, AcceptLoss: true})
		must(t, err)
		if plan.Head.Number < last {
			t.Errorf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
		}
	})
}

// Without second copies the servers could not go on from the last checkpoint that has its root, nor make a later one.
func TestALostRootAndALostDirectoryCostNoVersionWhateverTheTail(t *testing.T) {
	for name, between := range map[string]func(*testing.T, *Node){
		"it would be nearly full": func(_ *testing.T, n *Node) {
			for i := range uint64(15_000) {
				n.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: i + 1, Seconds: 60}}})
			}
		},
		"it has a collection, and the trash has lost a node": collectKeepingTrash,
	} {
		t.Run(name, func(t *testing.T) {
			simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
				n := c.Lead("a", commit.Options{})
				n.Do("put /gone")
				Checkpoint()
				n.Do("mkdir /dir; rm /gone -trash")
				for range 20 { // The pack must not be compacted.
					n.Do("put /dir/%s", rand.Text())
				}
				Checkpoint()
				dirPack := rootPack(n) // It has the trash's node too.
				n.Do("put /early")
				Checkpoint()
				Pass(time.Hour)
				n.Do("put /dir/new")
				Checkpoint()
				between(t, n)
				last := n.Latest().Number
				c.LoseFirstCopy(rootPack(n))
				n.Kill()
				c.LoseFirstCopy(dirPack)

				_, n, plan := rebuild(t, recovery.Config{Store: c.Store})
				if plan.Head.Number < last {
					t.Fatalf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
				}
				Pass(2 * time.Minute)
				must(t, lookUp(t, n, "/early"))
			})
		})
	}
}

func rootPack(n *Node) block.PackID { return n.Latest().Checkpoint.Root.Children.Ref().Pack }

// takeAway loses a pack, and returns the means to put it back.
func takeAway(t *testing.T, c *Cluster, id block.PackID) (putBack func()) {
	key := c.Register.Root().Tree.Pack(id)
	pack, err := c.Store.Get(t.Context(), key, objstore.Range{})
	must(t, err)
	c.Lose(id)
	return func() { must(t, c.Store.Put(t.Context(), key, pack)) }
}

// A replay from before a rebuilt checkpoint does not learn of its packs, and a copy that cannot be made again still uses them.
func TestARebuiltCheckpointCanBeWithdrawn(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		var packs []block.PackID
		for _, script := range []string{"mkdir /dir; put /dir/old", "put /early", "put /dir/new"} {
			n.Do("%s", script)
			Checkpoint()
			packs = append(packs, rootPack(n))
		}
		n.Kill()
		c.Lose(packs[2])
		c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		last := copyFrom(t, n, n.Latest(), "/", "/whole")
		rebuilt := rootPack(n)
		n.Kill()
		putBackRoot := takeAway(t, c, rebuilt)
		putBackDirectory := takeAway(t, c, packs[0])

		c, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		if plan.Head.Number < last {
			t.Fatalf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
		}
		Pass(2 * time.Minute)
		must(t, lookUp(t, n, "/early"))
		putBackRoot()
		putBackDirectory()
		Pass(2 * time.Minute)
		wantSoundUnderCollection(t, c, n, func(n *Node) {
			must(t, lookUp(t, n, "/whole/dir/new"))
			wantPaths(t, n, "/dir", "/dir/new", "/dir/old", "/early", "/whole", "/whole/dir", "/whole/dir/new", "/whole/dir/old", "/whole/early")
		})
	})
}

// wantSoundUnderCollection takes the horizon past all that has happened, and checks the tree at each step.
func wantSoundUnderCollection(t *testing.T, c *Cluster, n *Node, check func(*Node)) *Node {
	t.Helper()
	must(t, gc.New(collectorConfig(n, time.Second)).Switch(t.Context(), true))
	for _, history := range []time.Duration{2 * time.Hour, 10 * time.Minute, time.Second, time.Second} {
		cfg := collectorConfig(n, history)
		cfg.Trash = 24 * time.Hour
		_, err := gc.New(cfg).Collect(t.Context(), gc.Request{})
		must(t, err)
		Checkpoint()
		n.Kill()
		n = c.Lead("again", commit.Options{})
		check(n)
		_, err = fsck.CheckOffline(t.Context(), c.Store, n.Log, n.Latest(), time.Hour, func(d *api.Damage) {
			if d.GetHolder() != "the packs" { // The lost pack has a row until it is found dead.
				t.Errorf("with %v of history: {%v}", history, d)
			}
		})
		must(t, err)
	}
	return n
}

// The servers go on from the last checkpoint that has its root, though the commits since name later ones.
func TestATreeWithoutItsRootAndADirectoryIsWholeOnceTheDirectoryIsBack(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		last, putBack := loseRootAndDirectory(t, c, false)
		wantLoss(t, c.Store, "is missing")
		var n *Node
		for _, name := range []string{"/again", "/recovered"} { // The register is lost twice.
			c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
			Pass(2 * time.Minute)
			n.Do("put %s", name)
			n.Kill()
		}
		n = c.Lead("restarted", commit.Options{})
		Pass(2 * time.Minute)
		if _, err := n.Reader().Lookup(n.Latest().Root, "/after"); err != nil {
			t.Error(err)
		}
		if _, err := n.Reader().Lookup(n.Latest().Root, "/dir/new"); !block.Unreadable(err) {
			t.Errorf("a name in the lost directory gave %v", err)
		}
		n.DoOps(&api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "precious", Version: last - 1}}})

		putBack()
		Pass(2 * time.Minute)
		if s := n.Latest(); s.Checkpoint.Number < last {
			t.Errorf("the newest checkpoint is of version %d", s.Checkpoint.Number)
		}
		wantSoundUnderCollection(t, c, n, func(n *Node) {
			wantPaths(t, n, "/after", "/again", "/dir", "/dir/new", "/dir/old", "/early", "/last", "/late", "/recovered")
			wantNamed(t, n, "precious", "/dir", "/dir/new", "/dir/old", "/early", "/last", "/late")
		})
	})
}

func TestAnEarlierRecoveryDoesNotKeepTheServersFromAnEarlierCheckpoint(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /dir; put /dir/old")
		Checkpoint()
		dirPack := n.Latest().Checkpoint.Root.Children.Ref().Pack
		n.Do("put /early")
		Checkpoint()
		n.Do("put /dir/new")
		n.Kill()
		c, n, _ = rebuild(t, recovery.Config{Store: c.Store})
		n.Do("put /late")
		Checkpoint()
		last := n.Do("put /last")
		for row, err := range catalog.Checkpoints.Scan(n.Log.Catalog(t.Context(), n.Latest()), "") {
			must(t, err)
			checkpoint, err := commitlog.DecodeCheckpoint(row.Value)
			must(t, err)
			if checkpoint.Root.Files > 2 { // Each that has /dir/new is lost.
				c.Lose(checkpoint.Root.Children.Ref().Pack)
			}
		}
		n.Kill()
		c.Lose(dirPack)

		_, n, plan := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		if plan.Head.Number < last {
			t.Fatalf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
		}
		Pass(2 * time.Minute)
		_, err := n.Reader().Lookup(n.Latest().Root, "/last")
		must(t, err)
	})
}

// The first recovery's commit is in the tail, and names the checkpoint that the second has rebuilt, as it was before.
func TestTheCheckpointThatARecoveryWentOnFromCanBeRebuilt(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		_, putBack := loseRootAndDirectory(t, c, false)
		c, n, _ := rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		Pass(2 * time.Minute)
		n.Do("put /again")
		lost := n.Latest().Checkpoint.Root.Children.Ref().Pack
		n.Kill()
		c.Lose(lost)

		c, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
		Pass(2 * time.Minute)
		n.Do("put /recovered")
		n.Kill()
		n = c.Lead("restarted", commit.Options{})
		Pass(2 * time.Minute)
		must(t, lookUp(t, n, "/early"))
		putBack()
		Pass(2 * time.Minute)
		wantSoundUnderCollection(t, c, n, func(n *Node) {
			wantPaths(t, n, "/after", "/again", "/dir", "/dir/new", "/dir/old", "/early", "/last", "/late", "/recovered")
		})
	})
}

func wantNamed(t *testing.T, n *Node, name string, want ...string) {
	t.Helper()
	v, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Name{Name: name}})
	must(t, err)
	if got := n.PathsOf(v); !slices.Equal(got, want) {
		t.Errorf("the name %s holds %v, want %v", name, got, want)
	}
}

func TestARebuildDoesNotCallLostWhatItBringsBack(t *testing.T) {
	for _, missing := range []bool{true, false} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /early")
			Checkpoint()
			n.Do("name precious")
			writeNames(t, n)
			Checkpoint()
			root := n.Latest().Checkpoint.Root.Children.Ref()
			n.Kill()
			if missing {
				c.Lose(root.Pack)
			} else {
				FlipBit(t, EveryCopy(c.Store), c.Register.Root().Tree.Pack(root.Pack), int(root.Offset+root.Length-1))
			}

			if _, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true}); !errors.Is(err, recovery.ErrLoss) {
				t.Errorf("without leave to accept a loss, a survey gave %v", err)
			}
			_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true, Damage: func(d *api.Damage) {
				if d.GetPath() != "" {
					t.Errorf("this is said to be lost: {%v}", d)
				}
			}})
			v, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Name{Name: "precious"}})
			must(t, err)
			if paths := n.PathsOf(v); !slices.Equal(paths, []string{"/early"}) {
				t.Errorf("the name holds %v", paths)
			}
		})
	}
}

// Such a copy's change names its source's blocks. The rebuilt source has other blocks.
func TestALostRootDoesNotCostACopyFromItsVersion(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /early")
		Checkpoint()
		from := n.Latest().Checkpoint
		op := &api.Copy{From: "/", To: "/copy", At: &api.At{Which: &api.At_Number{Number: from.Number}}}
		source := &commit.ExternalSubtree{Version: from.Number, Base: from.Number, Entry: from.Root.Append(nil)}
		request := &commit.Request{Write: WriteOf(&api.Op{Op: &api.Op_Copy{Copy: op}}), Externals: []*commit.ExternalSubtree{source}}
		if code := n.SendRequest(request).Code(); code != api.Code_OK {
			t.Fatal(code)
		}
		n.Kill()
		c.Lose(from.Root.Children.Ref().Pack)

		rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true, Damage: func(d *api.Damage) {
			if d.GetPath() != "" {
				t.Errorf("this is lost: {%v}", d)
			}
		}})
	})
}
