package commit_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// withTail runs a test on the hostile store, with a committer that hedges and makes no checkpoints.
func withTail(t *testing.T, change func(*fakestore.Faults), test func(*testing.T, *Cluster, *Node, *fakestore.InProcess)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		faults := fakestore.Hostile()
		store := fakestore.NewInProcess(faults, 1)
		c := New(t, store)
		c.Hedge = true
		a := c.Lead("a", commit.Options{CheckpointEvery: time.Hour, StoreTimeout: time.Minute})
		a.Do("put /first")
		change(&faults)
		store.SetFaults(faults)
		test(t, c, a, store)
	})
}

func thinLink(f *fakestore.Faults) { f.LinkBytesPerSecond = 10e6 / 8 }

func wantSpares(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess, after uint64) {
	t.Helper()
	for _, made := range a.Latest().Since(after) {
		if spare := c.Register.Root().Tree.Copies(made.Pack())[1]; made.Single || store.Usage(spare).Objects != 1 {
			t.Errorf("commit %d, of %d bytes, has no spare", made.Number, made.Size)
		}
	}
}

func TestOnlyAThinLinkCostsACommitItsSpare(t *testing.T) {
	for name, change := range map[string]func(*fakestore.Faults){
		"no limit":         func(*fakestore.Faults) {},
		"a full fast link": func(f *fakestore.Faults) { f.LinkBytesPerSecond = 1e9 / 8 },
		"a brownout":       func(f *fakestore.Faults) { f.Slowdown = 10 },
		"slow PUTs":        func(f *fakestore.Faults) { f.PutTime = fakestore.Latency{P50: 2 * time.Second, P99: 4 * time.Second} },
		"throttling":       func(f *fakestore.Faults) { f.WritesPerSecond = 5 },
	} {
		t.Run(name, func(t *testing.T) {
			withTail(t, change, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
				before := a.Latest().Number
				a.Burst("/", 400, 3)
				wantSpares(t, c, a, store, before)
			})
		})
	}
}

func TestSparesComeBackAfterAThinLink(t *testing.T) {
	for name, load := range map[string]func(*Node, *fakestore.InProcess) (before uint64){
		"for small commits at once": func(a *Node, _ *fakestore.InProcess) uint64 { return a.Do("put /small") - 1 },
		"when the link is good again": func(a *Node, store *fakestore.InProcess) uint64 {
			store.SetFaults(fakestore.Calm())
			a.Burst("/b", 100, 1)
			before := a.Latest().Number
			a.Burst("/c", 100, 1)
			return before
		},
		"after a pause": func(a *Node, _ *fakestore.InProcess) uint64 {
			Pass(time.Minute)
			before := a.Latest().Number
			a.Burst("/b", 32, 1)
			return before
		},
	} {
		t.Run(name, func(t *testing.T) {
			withTail(t, thinLink, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
				a.Burst("/a", 64, 8)
				if len(a.Singles()) == 0 {
					t.Fatal("every commit has a spare")
				}
				wantSpares(t, c, a, store, load(a, store))
			})
		})
	}
}

func TestALostCommitOnAThinLinkDoesNotStopAStart(t *testing.T) {
	known.Bug(t)
	withTail(t, thinLink, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		a.Burst("/", 64, 8)
		tail := a.Latest().Since(before)
		a.Kill()
		store.SetFaults(fakestore.Calm())
		for _, made := range tail {
			hideKeys(t, c, c.Register.Root().Tree.Pack(made.Pack()))
		}
		wantStart(t, c)
	})
}
