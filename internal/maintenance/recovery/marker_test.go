package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// simulateOn is simulate for a test that changes the store's faults.
func simulateOn(t *testing.T, faults fakestore.Faults, test func(*testing.T, *Cluster, *fakestore.InProcess)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		fake := fakestore.NewInProcess(faults, 1)
		c := New(t, objstore.Retry(fake))
		c.WatchMarker = true
		test(t, c, fake)
	})
}

func TestARunningClusterStopsAndLosesNothingThatItAcknowledged(t *testing.T) {
	for _, hidden := range []time.Duration{0, 10 * time.Second, 90 * time.Second} {
		simulateOn(t, fakestore.Hostile().WithHidden(hidden), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			tree := c.Register.Root().Tree
			for round := range 2 { // The second recovery must stop the cluster that the first one made.
				old := c.Lead("old", commit.Options{})
				old.Latest()
				acknowledged := make(chan []string)
				go func() {
					var paths []string
					for i := 0; i < 10_000; i++ {
						path := fmt.Sprintf("/%d-%04d", round, i)
						if old.Send(Write("put %s", path)).Code() != api.Code_OK {
							break
						}
						paths = append(paths, path)
						time.Sleep(time.Second)
					}
					acknowledged <- paths
				}()
				Pass(5 * time.Second)
				var n *Node
				c, n, _ = rebuild(t, recovery.Config{Store: c.Store, Tree: tree, Settle: time.Second + hidden})
				want, got := <-acknowledged, n.Paths()
				if len(want) == 0 || slices.ContainsFunc(want, func(path string) bool { return !slices.Contains(got, path) }) {
					t.Errorf("keys hidden for %v: %v were acknowledged, and the tree holds %v", hidden, want, got)
				}
				n.Kill()
				c.WatchMarker = true
			}
		})
	}
}

// asleep holds up the looks for the marker, as the pause of a process does.
type asleep struct {
	objstore.Store
	paused *atomic.Bool
}

func (s asleep) Head(ctx context.Context, key string) (objstore.Object, error) {
	object, err := s.Store.Head(ctx, key)
	for s.paused.Load() {
		time.Sleep(time.Second)
	}
	return object, err
}

func TestAPausedClusterAcknowledgesNothingAfterARecovery(t *testing.T) {
	simulateOn(t, fakestore.Hostile(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		store, paused := c.Store, new(atomic.Bool)
		c.Store = asleep{store, paused}
		old := c.Lead("old", commit.Options{StoreTimeout: time.Hour})
		old.Do("put /before")
		paused.Store(true)
		_, n, _ := rebuild(t, recovery.Config{Store: store})
		n.Do("put /new")

		call := old.Send(Write("put /old")) // The committer wakes before the routine look does.
		Pass(10 * time.Second)
		paused.Store(false)
		if call.Code() == api.Code_OK {
			t.Error("both clusters acknowledge writes")
		}
		c.Store = store
		if c.Lead("restarted", commit.Options{}).Send(Write("put /again")).Code() == api.Code_OK {
			t.Error("the old cluster acknowledges writes after a restart")
		}
		wantPaths(t, n, "/before", "/new")
	})
}

func TestASlowStoreDoesNotStopCommits(t *testing.T) {
	slow := fakestore.Latency{P50: 4 * time.Second, P99: 4 * time.Second}
	simulateOn(t, fakestore.Faults{PutTime: slow, OtherTime: slow}, func(t *testing.T, c *Cluster, fake *fakestore.InProcess) {
		c.Store = fake
		n := c.Lead("a", commit.Options{})
		for i := range 10 {
			n.Do("put /%d", i)
		}
		if epochs := n.Committer.Epochs.Load(); epochs != 1 {
			t.Errorf("it took %d epochs", epochs)
		}
	})
}

func TestCommitsAndEpochsThatAreNotListedComeBack(t *testing.T) {
	simulateOn(t, fakestore.Hostile(), func(t *testing.T, c *Cluster, fake *fakestore.InProcess) {
		var want []string
		write := func(n *Node, files int) {
			for range files {
				want = append(want, fmt.Sprintf("/%04d", len(want)))
				n.Do("put %s", want[len(want)-1])
			}
		}
		n := c.Lead("a", commit.Options{})
		write(n, 700) // More than are listed one by one.
		Pass(time.Minute)
		lagging := fakestore.Hostile()
		lagging.ListLag = 10_000 * time.Hour
		fake.SetFaults(lagging)

		for _, epochs := range []int{0, 3, 1} {
			write(n, 150)
			for range epochs {
				n.Kill()
				c.Lead("idle", commit.Options{CheckpointEvery: time.Hour}).Kill()
				n = c.Lead("b", commit.Options{})
				write(n, 2)
			}
			n.Kill()
			c, n, _ = rebuild(t, recovery.Config{Store: c.Store})
			wantPaths(t, n, want...)
		}
	})
}

// copyObjects copies what a listing shows now.
func copyObjects(t *testing.T, from, to objstore.Store, prefix string) {
	t.Helper()
	for object, err := range from.List(t.Context(), prefix, "") {
		must(t, err)
		data, err := from.Get(t.Context(), object.Key, objstore.Range{})
		must(t, err)
		must(t, to.Put(t.Context(), object.Key, data))
	}
}

// wantLoss demands that a recovery is refused, and names an object with this prefix.
func wantLoss(t *testing.T, store objstore.Store, prefix string) {
	t.Helper()
	var details []string
	_, err := recovery.Survey(t.Context(), recovery.Config{Store: store, Damage: func(d *api.Damage) { details = append(details, d.GetDetail()) }})
	if !errors.Is(err, recovery.ErrLoss) || !strings.Contains(strings.Join(details, " "), prefix) {
		t.Errorf("got %v, and the findings %q", err, details)
	}
}

func TestABucketThatWasCopiedInUseDoesNotPass(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		backup := fakestore.NewInProcess(fakestore.Calm(), 1)
		n := c.Lead("a", commit.Options{})
		n.Do("put /early")
		Checkpoint()
		copyObjects(t, c.Store, backup, "packs/")
		n.Do("put /late")
		Checkpoint()
		n.Do("put /last")
		copyObjects(t, c.Store, backup, "log/")

		wantLoss(t, backup, "packs/")
		_, recovered, _ := rebuild(t, recovery.Config{Store: backup, AcceptLoss: true})
		wantPaths(t, recovered, "/early", "/late") // The second comes from the log, since its checkpoint is missing.
		n.Do("put /still-running")
	})
}

func TestALostPackThatNoStartNeedsIsNamed(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /file")
		Checkpoint()
		key := c.Register.Root().Tree.Pack(n.Latest().Checkpoint.Root.Children.Ref().Pack)
		n.Kill()
		must(t, EveryCopy(c.Store).Delete(t.Context(), key))
		wantLoss(t, c.Store, key)
	})
}

func TestTheEndOfAnEpochThatAnotherBuiltOnIsMissed(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /kept")
		n.Do("put /lost")
		root := c.Register.Root()
		n.Kill()
		n = c.Lead("b", commit.Options{})
		n.Do("put /lost-too")
		n.Kill()
		key := root.Tree.Pack(root.Head.Pack())
		c.Lose(root.Head.Pack())
		c.Lose(c.Register.Root().Head.Pack())
		wantLoss(t, c.Store, key)
	})
}

func TestACheckThatRunsOutOfTimeSaysSo(t *testing.T) {
	simulateOn(t, fakestore.Hostile(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /file")
		Checkpoint()
		for limit, complete := range map[time.Duration]bool{time.Microsecond: false, time.Hour: true} {
			plan, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store, DryRun: true, CheckFor: limit})
			must(t, err)
			if complete != (len(plan.Unchecked) == 0) {
				t.Errorf("in %v it left %q unchecked", limit, plan.Unchecked)
			}
		}
		n.Do("put /after-a-dry-run")
	})
}

func TestALaterRecoveryVoidsAnEarlierPlan(t *testing.T) {
	simulateOn(t, fakestore.Hostile(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		c.Lead("a", commit.Options{}).Do("put /file")
		first, err := recovery.Survey(t.Context(), recovery.Config{Store: c.Store})
		must(t, err)
		rebuild(t, recovery.Config{Store: c.Store})
		_, err = first.Root(t.Context(), c.Store)
		if !errors.Is(err, api.Code_CONFLICT) {
			t.Errorf("got %v", err)
		}
	})
}
