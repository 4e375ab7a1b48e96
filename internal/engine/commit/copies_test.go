package commit_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// lackingCopies returns the keys of the commits after a version that the store does not have.
func lackingCopies(c *Cluster, n *Node, store *fakestore.InProcess, after uint64) (keys []string) {
	for _, made := range n.Latest().Since(after) {
		// The key starts the spare's too.
		if key := c.Register.Root().Tree.Pack(made.Pack()); store.Usage(key).Objects != 2 {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestEveryCommitEndsWithTwoCopies(t *testing.T) {
	const eventually = time.Minute
	for name, test := range map[string]struct {
		change func(*fakestore.Faults)
		within time.Duration
	}{
		"a sound link":     {func(f *fakestore.Faults) { f.SlowRate = 0 }, commitlog.SecondCopyDue},
		"a full fast link": {func(f *fakestore.Faults) { f.LinkBytesPerSecond = 1e9 / 8 }, eventually},
		"a thin link":      {func(f *fakestore.Faults) { f.LinkBytesPerSecond = 10e6 / 8 }, eventually},
		"slow connections": {func(f *fakestore.Faults) { f.BytesPerSecond = 2 << 20 }, eventually},
		"stalls":           {func(f *fakestore.Faults) { f.SlowRate = 0.5 }, eventually},
		"a brownout":       {func(f *fakestore.Faults) { f.Slowdown = 10 }, eventually},
		"slow PUTs": {func(f *fakestore.Faults) {
			f.PutTime = fakestore.Latency{P50: 2 * time.Second,
				P99: 4 * time.Second}
		}, eventually},
		"throttling": {func(f *fakestore.Faults) { f.WritesPerSecond = 5 }, eventually},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				faults := fakestore.Hostile()
				test.change(&faults)
				store := fakestore.NewInProcess(faults, 1)
				c := New(t, store)
				c.Hedge = true
				a := c.Lead("a", commit.Options{CheckpointEvery: time.Hour, StoreTimeout: time.Minute})
				a.Burst("/", 200, 3)
				Pass(test.within)
				if keys := lackingCopies(c, a, store, 1); len(keys) > 0 {
					t.Errorf("these have one copy: %v", keys)
				}
			})
		})
	}
}

// holding does not answer the PUTs of one copy of each commit until it is open.
type holding struct {
	objstore.Store
	spares bool
	open   chan struct{}
}

func (s holding) Put(ctx context.Context, key string, data []byte) error {
	isCommit := strings.HasPrefix(key, block.AllLogs) && !strings.HasSuffix(key, "-record")
	if isCommit && strings.HasSuffix(key, "-spare") == s.spares {
		select {
		case <-s.open:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.Store.Put(ctx, key, data)
}

// withOneCopyHeld runs a test for each of the two copies.
func withOneCopyHeld(t *testing.T, test func(*testing.T, *Cluster, holding, *fakestore.InProcess)) {
	t.Helper()
	for _, spares := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := fakestore.NewInProcess(fakestore.Calm(), 1)
			held := holding{store, spares, make(chan struct{})}
			test(t, New(t, held), held, store)
		})
	}
}

func TestNoCommitIsPublishedWithoutACopy(t *testing.T) {
	withOneCopyHeld(t, func(t *testing.T, c *Cluster, held holding, _ *fakestore.InProcess) {
		c.Store = holding{held, !held.spares, make(chan struct{})}
		a := c.Lead("a", commit.Options{StoreTimeout: time.Hour})
		call := a.Send(Write("put /f"))
		Pass(time.Minute)
		if head := c.Register.Root().Head; head.Number != 1 || call.Answered() {
			t.Errorf("version %d was published, or the write answered", head.Number)
		}
		close(held.open)
		wantCode(t, call, api.Code_OK)
	})
}

func TestALateSecondCopySlowsWritersAndHoldsBackCheckpoints(t *testing.T) {
	withOneCopyHeld(t, func(t *testing.T, c *Cluster, held holding, store *fakestore.InProcess) {
		a := c.Lead("a", commit.Options{})
		writesIn := func(d time.Duration) (count int) {
			for began := time.Now(); time.Since(began) < d; count++ {
				a.Do("put /f -replace")
				Pass(20 * time.Millisecond)
			}
			return count
		}
		if early, late := writesIn(time.Second), writesIn(2*time.Minute); early < 40 || late > 70 {
			t.Errorf("%d writes were answered in the first second, and %d in the next two minutes", early, late)
		}
		s := a.Latest()
		if status := a.Committer.DescribeCheckpoints(s); s.Checkpoint.Number != 1 ||
			!strings.Contains(status.GetFailure(), "second copy") {
			t.Errorf("the checkpoint is of version %d, and the status is {%v}", s.Checkpoint.Number, status)
		}
		close(held.open)
		if count := writesIn(5 * time.Second); count < 100 {
			t.Errorf("only %d writes were answered once the copies had caught up", count)
		}
		Checkpoint()
		now := a.Latest()
		stored := store.Usage(c.Register.Root().Tree.LogPrefix()).Objects - 1 // One is the epoch's record.
		if now.Checkpoint.Number < s.Number || uint64(stored) != 2*(now.Number-1) {
			t.Errorf("version %d has the checkpoint %d, and there are %d copies", now.Number, now.Checkpoint.Number,
				stored)
		}
	})
}

func TestANewCommitterCompletesTheCopiesOfTheTail(t *testing.T) {
	withOneCopyHeld(t, func(t *testing.T, c *Cluster, _ holding, store *fakestore.InProcess) {
		for _, name := range []string{"a", "b"} { // The second commits before it can complete anything.
			n := c.Lead(name, commit.Options{})
			n.Do("put /%s", name)
			n.Kill()
		}
		c.Store = store
		n := c.Lead("c", commit.Options{})
		Pass(commitlog.SecondCopyDue)
		if keys := lackingCopies(c, n, store, 1); len(keys) > 0 || n.Latest().TailCommits != 2 {
			t.Errorf("of %d commits, these have one copy: %v", n.Latest().TailCommits, keys)
		}
	})
}

// lateLooks does not answer a HEAD until it is open.
type lateLooks struct {
	objstore.Store
	open chan struct{}
}

func (s lateLooks) Head(ctx context.Context, key string) (objstore.Object, error) {
	select {
	case <-s.open:
		return s.Store.Head(ctx, key)
	case <-ctx.Done():
		return objstore.Object{}, ctx.Err()
	}
}

func TestCheckpointsDoNotWaitForAnInheritedCommitThatWasCollected(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		often := commit.Options{CheckpointEvery: 100 * time.Millisecond}
		first := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		first.Do("put /a")
		inherited := c.Register.Root().Head.Pack()
		first.Kill()

		store, late := c.Store, lateLooks{c.Store, make(chan struct{})}
		c.Store = late
		b := c.Lead("b", often)
		b.Do("put /b")
		c.Store = store
		c.Lead("c", often).Do("put /c")
		Pass(time.Second)
		c.Lose(inherited)
		close(late.open)

		c.Register.Lead("b")
		Pass(time.Second)
		version := b.Do("put /again")
		Pass(time.Second)
		if got := b.Latest().Checkpoint.Number; got < version {
			t.Errorf("the checkpoint is of version %d, and not of %d", got, version)
		}
	})
}

// A checkpoint is the only cure for a commit that is gone, so it must not wait for that.
func TestCompletingCopiesPassesOverACommitThatHasNone(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		if err := a.Log.CompleteCopies(t.Context(), []commitlog.ID{{Number: 2}}); err != nil {
			t.Error(err)
		}
	})
}

// counting counts the PUTs that it is sent.
type counting struct {
	objstore.Store
	puts *atomic.Int64
}

func (s counting) Put(ctx context.Context, key string, data []byte) error {
	s.puts.Add(1)
	time.Sleep(30 * time.Millisecond)
	return s.Store.Put(ctx, key, data)
}

func TestMorePUTsRaceForACommitThatManyWaitFor(t *testing.T) {
	for _, test := range []struct{ writes, bytes, puts int }{{1, 100, 3}, {31, 100, 3}, {32, 100, 4}, {32, 16 << 10, 2}} {
		synctest.Test(t, func(t *testing.T) {
			store := counting{fakestore.NewInProcess(fakestore.Calm(), 1), new(atomic.Int64)}
			c := New(t, store)
			c.Hedge = true
			a := c.Lead("a", commit.Options{Cadence: time.Second, CheckpointEvery: time.Hour})
			a.Do("put /first")
			Pass(100 * time.Millisecond)
			store.puts.Store(0)
			var calls []*Call
			for i := range test.writes {
				data := make([]byte, test.bytes)
				_, _ = rand.Read(data)
				put := &api.Put{Path: fmt.Sprint("/", i), Content: &api.Put_Data{Data: data}}
				calls = append(calls, a.Send(WriteOf(&api.Op{Op: &api.Op_Put{Put: put}})))
			}
			for _, call := range calls {
				wantCode(t, call, api.Code_OK)
			}
			if puts := int(store.puts.Load()); puts != test.puts {
				t.Errorf("%d writes of %d bytes made %d PUTs, want %d", test.writes, test.bytes, puts, test.puts)
			}
		})
	}
}
