package commit_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// simulate runs a test in a bubble, on a store without faults.
func simulate(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, New(t, objstore.NewMemory())) })
}

func wantCode(t *testing.T, call *Call, want api.Code) {
	t.Helper()
	if call.Code() != want {
		t.Errorf("got {%v}, want %v", call.Outcome(), want)
	}
}

func wantPaths(t *testing.T, n *Node, want ...string) {
	t.Helper()
	if got := n.Paths(); !slices.Equal(got, want) {
		t.Errorf("the tree holds %v, want %v", got, want)
	}
}

func TestNothingIsAnsweredOrShownBeforeTheSwing(t *testing.T) {
	for _, point := range []commit.Point{commit.BeforeStore, commit.BeforeSwing} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a, b := c.Lead("a", commit.Options{}), c.Start("b", commit.Options{})
			stop, create := a.StopAt(point), Write("put /f")
			first := a.Send(create)
			stop.Await()
			// These go in a later commit, which is stored at once. Each answer would give the first away.
			refusal, retry := a.Send(Write("put /f")), a.Send(create)
			Pass(time.Second)
			if first.Answered() || refusal.Answered() || retry.Answered() {
				t.Errorf("%s: a write was answered", point)
			}
			wantPaths(t, a)
			wantPaths(t, b)

			stop.Release()
			wantCode(t, first, api.Code_OK)
			wantCode(t, retry, api.Code_OK)
			wantCode(t, refusal, api.Code_EXISTS)
			wantPaths(t, b, "/f")
		})
	}
}

func TestACrashAtEachPoint(t *testing.T) {
	for point, landed := range map[commit.Point]bool{commit.BeforeStore: false, commit.BeforeSwing: false, commit.BeforeAnswer: true} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			stop, create := a.StopAt(point), Write("put /f")
			first := a.Send(create)
			stop.Await()
			a.Kill()
			if code := first.Code(); code != api.Code_UNKNOWN && (!landed || code != api.Code_OK) {
				t.Errorf("%s: the attempt ended with %v", point, code)
			}
			b := c.Lead("b", commit.Options{})
			if got := len(b.Paths()) == 1; got != landed {
				t.Errorf("%s: the tree holds %v", point, b.Paths())
			}
			wantCode(t, b.Send(create), api.Code_OK)
			wantPaths(t, b, "/f")
		})
	}
}

// The committer sleeps between store and swing, and another takes over meanwhile.
func TestAnOutrunCommitterChecksAgain(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		seen := a.Do("mkdir /run; put /results; mkdir /x; mkdir /y")
		stop := a.StopAt(commit.BeforeSwing)
		remove := a.Send(Write("rm -r /run seen=%d", seen))
		stop.Await()
		cross, create, again := a.Send(Write("mv /x /y/x")), a.Send(Write("mkdir /new")), a.Send(Write("put /run/late"))
		Pass(time.Second)

		c.Register.Lead("a", "b")
		b := c.Start("b", commit.Options{})
		b.Do("mv /results /run/results; mv /y /x/y")
		c.Register.Lead("a")
		stop.Release()

		wantCode(t, remove, api.Code_CONFLICT)
		wantCode(t, cross, api.Code_NOT_FOUND)
		wantCode(t, create, api.Code_OK)
		wantCode(t, again, api.Code_OK) // refused at first, when /run seemed to be gone
		wantPaths(t, b, "/new", "/run", "/run/late", "/run/results", "/x", "/x/y")
	})
}

// once intercepts the next swap only.
func once(c *Cluster, f func(swap func() error) error) {
	c.Register.Intercept(func(swap func() error) error {
		c.Register.Intercept(nil)
		return f(swap)
	})
}

func TestASwingWhoseReplyIsLost(t *testing.T) {
	for name, lose := range map[string]func(c *Cluster, swap func() error){
		"it landed":     func(_ *Cluster, swap func() error) { _ = swap() },
		"it never will": func(*Cluster, func() error) {},
		"it lands, later": func(c *Cluster, swap func() error) {
			once(c, func(retry func() error) error { _ = swap(); return retry() })
		},
	} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			once(c, func(swap func() error) error { lose(c, swap); return register.ErrUnknown })
			if version := a.Do("put /f"); version != 2 || a.Committer.Epochs.Load() != 1 {
				t.Errorf("%s: version %d, in epoch %d", name, version, a.Committer.Epochs.Load())
			}
		})
	}
}

// By the time that it reads the register, the root is neither the old one nor its own.
func TestASwingLandsUnseenAndIsBuiltOn(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		swung := make(chan struct{})
		var hold sync.WaitGroup
		hold.Add(1)
		once(c, func(swap func() error) error {
			_ = swap()
			close(swung)
			hold.Wait()
			return register.ErrUnknown
		})
		create := a.Send(Write("put /f"))
		<-swung
		c.Register.Lead("a", "b")
		c.Start("b", commit.Options{}).Do("mv /f /g")
		c.Register.Lead("a")
		hold.Done()
		if got := create.Outcome(); got.GetError() != nil || got.GetVersion() != 2 {
			t.Errorf("got {%v}, want the first outcome", got)
		}
		wantPaths(t, a, "/g")
	})
}

func TestOnlyWhatNoDraftHadIsCalledUnavailable(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{Cadence: time.Second})
		var late func() error
		once(c, func(swap func() error) error {
			late = swap
			c.Register.Lead()
			synctest.Wait()
			return register.ErrUnknown
		})
		stop := a.StopAt(commit.BeforeSwing)
		inFlight := a.Send(Write("put /in-flight"))
		stop.Await()
		queued := a.Send(Write("put /queued"))
		stop.Release()
		wantCode(t, inFlight, api.Code_UNKNOWN)
		wantCode(t, queued, api.Code_UNAVAILABLE)
		wantCode(t, a.Send(Write("put /later")), api.Code_UNAVAILABLE)

		_ = late()
		wantPaths(t, c.Lead("b", commit.Options{}), "/in-flight")
	})
}

func TestACheckpointThatIsNeverAnnounced(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		stop := a.StopAt(commit.BeforeAnnounce)
		a.Do("put /before")
		stop.Await()
		last := a.Do("put /during")
		a.Kill()
		b := c.Lead("b", commit.Options{})
		Checkpoint()
		if s := b.Latest(); s.Checkpoint.Number < last || s.Base != s.Checkpoint.Number {
			t.Errorf("the next committer checkpointed %d and builds on %d, want %d", s.Checkpoint.Number, s.Base, last)
		}
		b.Kill()
		wantPaths(t, c.Start("c", commit.Options{}), "/before", "/during")
	})
}
