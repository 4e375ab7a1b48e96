package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// simulate runs a test on the hostile store, whose listings lag by up to half a minute.
func simulate(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, New(t, objstore.Retry(fakestore.NewInProcess(fakestore.Hostile(), 1)))) })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rebuild returns a cluster with a new register, made from the bucket alone, and its committer.
func rebuild(t *testing.T, cfg recovery.Config) (*Cluster, *Node, *recovery.Plan) {
	t.Helper()
	plan, err := recovery.Survey(t.Context(), cfg)
	must(t, err)
	root, err := plan.Root(t.Context(), cfg.Store)
	must(t, err)
	c := At(t, cfg.Store, root)
	return c, c.Lead("new", commit.Options{}), plan
}

func wantPaths(t *testing.T, n *Node, want ...string) {
	t.Helper()
	if got := n.Paths(); !slices.Equal(got, want) {
		t.Errorf("the tree holds %v, want %v", got, want)
	}
}

func TestEveryAcknowledgedWriteComesBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		var want []string
		for loss := range 3 {
			var last *api.Write
			for epoch := range 3 {
				n := c.Lead("old", commit.Options{CheckpointEvery: 700 * time.Millisecond})
				for i := range 30 {
					want = append(want, fmt.Sprintf("/%d%d%02d", loss, epoch, i))
					last = Write("put %s", want[len(want)-1])
					if code := n.Send(last).Code(); code != api.Code_OK {
						t.Fatal(code)
					}
				}
				n.Kill()
			}
			var n *Node
			c, n, _ = rebuild(t, recovery.Config{Store: c.Store})
			wantPaths(t, n, want...)
			if off, err := catalog.Settings.Get(n.Log.Catalog(t.Context(), n.Latest()), catalog.CollectionOffKey); err != nil || off.Value == nil {
				t.Errorf("collection is on: %v", err)
			}
			if code := n.Send(last).Code(); code != api.Code_OK {
				t.Errorf("a retry from before the loss got %v", code)
			}
			v, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Number{Number: 2}})
			must(t, err)
			if paths := n.PathsOf(v); !slices.Equal(paths, want[:1]) {
				t.Errorf("version 2 holds %v", paths)
			}
			n.Kill()
		}
	})
}

// strand has n store commits that it will never publish, and if gap is set, all but the first of them.
func strand(n *Node, commits int, gap bool) {
	point := commit.BeforeSwing
	if gap {
		point = commit.BeforeStore
	}
	stop := n.StopAt(point)
	for i := range commits {
		n.Send(Write("put /unknown%d", i))
		stop.Await()
		Pass(100 * time.Millisecond)
	}
	Pass(3 * time.Second)
	n.Kill()
}

func TestTheHighestEpochWinsOverALongerCommitLog(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("put /first")
		strand(a, 10, false)
		b := c.Lead("b", commit.Options{})
		b.Do("put /second")
		b.Kill()
		_, n, _ := rebuild(t, recovery.Config{Store: c.Store})
		wantPaths(t, n, "/first", "/second")
	})
}

func TestCommitsBeyondAGapAreLeftOut(t *testing.T) {
	for _, newEpoch := range []bool{false, true} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /kept")
			if newEpoch {
				n.Kill()
				n = c.Lead("b", commit.Options{})
				n.Latest()
			}
			strand(n, 5, true)
			_, n, plan := rebuild(t, recovery.Config{Store: c.Store})
			if wantPaths(t, n, "/kept"); plan.Stranded == 0 {
				t.Error("no commit is said to be stranded")
			}
		})
	}
}

func TestALostCommitIsNotPassedOverInSilence(t *testing.T) {
	for name, spoil := range map[string]func(*testing.T, objstore.Store, string){
		"deleted": func(t *testing.T, s objstore.Store, key string) { must(t, s.Delete(t.Context(), key)) },
		"damaged": func(t *testing.T, s objstore.Store, key string) { FlipBit(t, s, key, 20) },
	} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
			n.Do("put /kept")
			n.Do("put /lost")
			keys := c.Register.Root().Tree.Copies(c.Register.Root().Head.Pack())
			for i := range commit.MaxUnpublished + 1 {
				n.Do("put /%d", i)
			}
			n.Kill()
			Pass(time.Minute)
			for _, key := range keys {
				spoil(t, c.Store, key)
			}
			if _, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store}); !errors.Is(err, recovery.ErrLoss) {
				t.Errorf("%s: got %v", name, err)
			}
			_, n, _ = rebuild(t, recovery.Config{Store: c.Store, AcceptLoss: true})
			wantPaths(t, n, "/kept")
		})
	}
}

func TestCollectedCommitsAreNoGap(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /0")
		n.Do("put /1")
		old := c.Register.Root()
		Checkpoint()
		n.Do("put /2")
		horizon := catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: n.Latest().Checkpoint.Number})
		if code := n.SendRequest(&commit.Request{Write: WriteOf(), Amendment: &commit.Amendment{Change: commit.RowsOf(horizon)}}).Code(); code != api.Code_OK {
			t.Fatal(code)
		}
		n.Kill()
		c.Lose(old.Head.Pack())
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store})
		wantPaths(t, n, "/0", "/1", "/2")
	})
}

// It leaves a commit in the bucket whose epoch is far higher than those that the tree goes on in.
func TestARecoveryThatCameToNothingMisleadsNoLaterOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /before")
		_, unused, _ := rebuild(t, recovery.Config{Store: c.Store})
		unused.Kill()
		n.Do("put /since")
		n.Kill()
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store})
		wantPaths(t, n, "/before", "/since")
	})
}

func TestWhatCannotBeRecovered(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		wantRefusal := func(want api.Code) {
			t.Helper()
			if _, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		wantRefusal(api.Code_NOT_FOUND)

		n, stop := c.Lead("a", commit.Options{}), make(chan struct{})
		go func() {
			for {
				n.Send(Write("put /f -replace"))
				select {
				case <-time.After(20 * time.Second):
				case <-stop:
					return
				}
			}
		}()
		wantRefusal(api.Code_CONFLICT) // somebody is still writing
		close(stop)
		Checkpoint()
		n.Kill()

		At(t, c.Store, commitlog.NewRoot()).Lead("other", commit.Options{}).Do("put /other")
		wantRefusal(api.Code_INVALID) // which tree?
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store, Tree: c.Register.Root().Tree})
		wantPaths(t, n, "/f")
	})
}

// Its root has no block, and all its files may be in the trash.
func TestAnEmptyTreeIsRecovered(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		last := n.Do("rm /f -trash")
		Checkpoint()
		n.Kill()
		_, n, plan := rebuild(t, recovery.Config{Store: c.Store})
		if plan.Head.Number < last {
			t.Errorf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
		}
		wantPaths(t, n)
	})
}

func TestADryRunAnswersBesideAClusterThatGoesOn(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n, stop := c.Lead("a", commit.Options{}), make(chan struct{})
		defer close(stop)
		written := n.Do("put /before")
		go func() {
			for {
				n.Send(Write("put /f -replace"))
				select {
				case <-time.After(time.Second):
				case <-stop:
					return
				}
			}
		}()
		plan, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true})
		must(t, err)
		if !plan.Growing || plan.Head.Number < written || plan.Damaged > 0 || plan.LostWrites {
			t.Errorf("version %d was written before it, and the plan is %+v", written, plan)
		}
	})
}
