package commit_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// refusing turns down the PUTs of packs, though not of commits, while it is on.
type refusing struct {
	objstore.Store
	on atomic.Bool
}

func (s *refusing) Put(ctx context.Context, key string, data []byte) error {
	if s.on.Load() && strings.HasPrefix(key, "packs/") {
		return objstore.ErrRefused
	}
	return s.Store.Put(ctx, key, data)
}

// tally counts the answers to writes.
type tally struct {
	sync.WaitGroup
	saved, refused atomic.Uint64
}

// offer makes files at a steady rate, each by a new client, and waits for the answers.
func (y *tally) offer(t *testing.T, n *Node, perSecond int, duration time.Duration) {
	for i := range perSecond * int(duration.Seconds()) {
		w := Write("put /d/%08d", i)
		w.Since = n.Replica.Current().Number
		y.Add(1)
		n.Committer.Submit(&commit.Request{Write: w}, func(o *api.Outcome) {
			defer y.Done()
			switch o.GetError().GetCode() {
			case api.Code_OK:
				y.saved.Add(1)
			case api.Code_OVERLOADED:
				y.refused.Add(1)
			default:
				t.Errorf("a write got {%v}", o)
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	y.Wait()
}

// The tail once grew for as long as checkpoints failed, until no server could load it in time.
func TestTheClusterComesBackAfterCheckpointsWereLongRefused(t *testing.T) {
	bounds := map[string]commit.Options{"commits": {MaxTailCommits: 400}, "bytes": {MaxTailBytes: 1 << 20}}
	perSecond, duration := 20, 5*time.Minute
	if *full {
		bounds, perSecond, duration = map[string]commit.Options{"default": {CheckpointEvery: 4 * time.Second}}, 350, 2*time.Hour
	}
	for name, options := range bounds {
		synctest.Test(t, func(t *testing.T) {
			store := &refusing{Store: fakestore.NewInProcess(fakestore.Hostile(), 1)}
			c := New(t, store)
			a, follower := c.Lead("a", options), c.Start("follower", options)
			a.Do("mkdir /d")
			Checkpoint()

			store.on.Store(true)
			var y tally
			y.offer(t, a, perSecond, duration)
			s := a.Latest()
			status := a.Committer.DescribeCheckpoints(s)
			t.Logf("%s: %d saved and %d refused, in a tail of %d commits and %d bytes; {%v}", name, y.saved.Load(), y.refused.Load(), s.Number-s.Base, s.TailWeight, status)
			if fill := status.GetTailFill(); fill < 1 || fill > 1.05 || y.refused.Load() == 0 {
				t.Errorf("%s: the tail is not at its bound", name)
			}
			if status.GetOverdueMs() < uint64(duration.Milliseconds()/2) || !strings.Contains(status.GetFailure(), "packs/") {
				t.Errorf("%s: the status does not say what is wrong", name)
			}
			if epochs := a.Committer.Epochs.Load(); epochs != 1 {
				t.Errorf("%s: the checkpoint was given up, in %d epochs", name, epochs)
			}

			a.Kill()
			follower.Kill()
			store.on.Store(false)
			killed, b := time.Now(), c.Lead("b", options)
			w := Write("put /d/last")
			w.Since = b.Latest().Number
			loaded := time.Since(killed)
			wantCode(t, insist([]*Node{b}, w), api.Code_OK)
			t.Logf("%s: loaded after %v, and wrote after %v", name, loaded, time.Since(killed))
			wantPathsUnder(t, b, "/d", y.saved.Load()+1)
			Checkpoint()
			if status := b.Committer.DescribeCheckpoints(b.Latest()); status.GetTailFill() > 0.01 || status.GetOverdueMs() > 0 || status.GetFailure() != "" {
				t.Errorf("%s: afterwards the status is {%v}", name, status)
			}
			b.Kill()
			Pass(time.Hour) // The store's late PUTs must land before the bubble ends.
		})
	}
}

func TestWritersAreSlowedBeforeTheyAreRefusedAndACheckpointGoesOnWhereItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &refusing{Store: objstore.NewMemory()}
		n := New(t, store).Lead("a", commit.Options{MaxTailCommits: 100})
		store.on.Store(true)
		var took []time.Duration
		for i := range 100 {
			began := time.Now()
			n.Do("put /%d", i)
			took = append(took, time.Since(began))
		}
		if took[70] > 100*time.Millisecond || took[85] <= took[80] || took[98] < time.Second {
			t.Errorf("in simulated time the writes took %v", took)
		}
		wantCode(t, n.Send(Write("put /late")), api.Code_OVERLOADED)

		store.on.Store(false)
		Pass(time.Minute)
		n.Do("put /late")
		if epochs := n.Committer.Epochs.Load(); epochs != 1 {
			t.Errorf("there were %d epochs", epochs)
		}
	})
}

// narrow answers one GET at a time, each after a delay.
type narrow struct {
	objstore.Store
	turn  chan struct{}
	delay time.Duration
	// hidden is a key that is missing until this is cleared.
	hidden atomic.Pointer[string]
}

func (s *narrow) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if hidden := s.hidden.Load(); hidden != nil && strings.HasPrefix(key, *hidden) { // So is its spare.
		return nil, objstore.ErrMissing
	}
	retry.Sleep(ctx, s.delay)
	return s.Store.Get(ctx, key, r)
}

// A start once had a minute for the whole tail, and kept nothing of an attempt that failed.
func TestAStartKeepsItsProgress(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		var keys []string
		for i := range 300 {
			a.Do("put /%d", i)
			keys = append(keys, c.Register.Root().Tree.Pack(c.Register.Root().Head.Pack()))
		}
		a.Kill()

		store := &narrow{Store: c.Store, turn: make(chan struct{}, 1), delay: time.Second}
		store.hidden.Store(&keys[100])
		c.Store = store
		b := c.Start("b", commit.Options{})
		Pass(20 * time.Minute) // Many attempts fail for the one commit.
		store.hidden.Store(nil)
		Pass(2 * time.Minute) // That is too short to fetch them all again.
		if b.Replica.Current() == nil {
			t.Fatal("it has not loaded the tree")
		}
		wantPathsUnder(t, b, "/", 300)
	})
}

// slow answers every GET after the same delay, however many there are.
type slow struct{ objstore.Store }

const slowDelay = 30 * time.Millisecond

func (s slow) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	retry.Sleep(ctx, slowDelay)
	return s.Store.Get(ctx, key, r)
}

// amendRows commits change(i) for each i below count.
func amendRows(t *testing.T, n *Node, count uint64, change func(i uint64) catalog.Change) {
	for from := uint64(0); from < count; from += 5000 {
		var changes []catalog.Change
		for i := from; i < min(count, from+5000); i++ {
			changes = append(changes, change(i))
		}
		w := WriteOf()
		w.Since = n.Latest().Number
		wantCode(t, n.SendRequest(&commit.Request{Write: w, Amendment: &commit.Amendment{Change: commit.RowsOf(changes...)}}), api.Code_OK)
	}
}

func setRow(i uint64) catalog.Change {
	return catalog.Settings.Set(catalog.Ascending(i), &catalog.Setting{Value: i})
}

func TestReplayReadsTheCatalogSideBySide(t *testing.T) {
	rows := uint64(20_000)
	if *full {
		rows = 1_000_000
	}
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		amendRows(t, a, rows, setRow)
		Checkpoint()
		amendRows(t, a, rows, func(i uint64) catalog.Change { return catalog.Settings.Delete(catalog.Ascending(i)) })
		a.Kill()

		c.Store = slow{c.Store}
		killed := time.Now()
		c.Lead("b", commit.Options{}).Do("put /f")
		trips := uint64(time.Since(killed) / slowDelay)
		t.Logf("the first write came after %d round trips", trips)
		if leaves := rows / 32; trips > leaves/10 {
			t.Errorf("that is too many for %d leaves", leaves)
		}
	})
}

// The reply cache was once one block, which every checkpoint wrote and every takeover read.
func TestAFloodOfNewClientsDoesNotHinderATakeover(t *testing.T) {
	options, clients := commit.Options{MaxReplyBytes: 4 << 20}, 20_000
	if *full {
		options, clients = commit.Options{CheckpointEvery: 4 * time.Second}, 1_000_000
	}
	synctest.Test(t, func(t *testing.T) {
		c := New(t, fakestore.NewInProcess(fakestore.Hostile(), 1))
		a := c.Lead("a", options)
		good := &commit.Request{Write: Write("put /f"), Who: "good"}
		first := a.SendRequest(good).Outcome()
		flood := &commit.Request{Write: Write("put /g"), Who: "flood"}
		wantCode(t, a.SendRequest(flood), api.Code_OK)
		a.Do("rm /f; rm /g")
		for sent := 0; sent < clients; sent += 2000 {
			calls := make([]*Call, 2000)
			since := a.Latest().Number // The replica's current state may lag the answers.
			for i := range calls {
				w := Write("rm /missing/%d", i)
				w.Since = since
				calls[i] = a.SendRequest(&commit.Request{Write: w, Who: "flood"})
			}
			for _, call := range calls {
				wantCode(t, call, api.Code_NOT_FOUND)
			}
		}
		Checkpoint()
		t.Logf("the reply cache takes %d bytes", a.Committer.ReplyBytes.Load())
		a.Kill()

		killed, b := time.Now(), c.Lead("b", options)
		b.Do("put /new")
		t.Logf("the first write came after %v", time.Since(killed))
		if again := b.SendRequest(good).Outcome(); again.GetVersion() != first.GetVersion() {
			t.Errorf("another token's repeat got {%v}, want {%v}", again, first)
		}
		wantStale(t, b.SendRequest(flood))
		wantPaths(t, b, "/new")
		b.Kill()
		Pass(time.Hour)
	})
}

// withheld holds back the GETs of one pack until it is released.
type withheld struct {
	objstore.Store
	number   uint64
	released chan struct{}
}

func (s withheld) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, "packs/") && strings.Contains(key, fmt.Sprintf("/%016x-", s.number)) {
		select {
		case <-s.released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.Store.Get(ctx, key, r)
}

func TestOnlyARepeatThatNeedsASegmentWaitsForIt(t *testing.T) {
	for _, comes := range []bool{true, false} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a, old := c.Lead("a", commit.Options{}), Write("put /f")
			first := a.Send(old).Outcome()
			for range 200 { // With these the segment is large enough to stay where it is.
				a.Send(Write("guard /f seen=%d", first.GetVersion()))
			}
			Checkpoint()
			store := withheld{c.Store, a.Latest().Checkpoint.Number, make(chan struct{})}
			a.Do("rm /f")
			Checkpoint()
			a.Kill()

			c.Store = store
			b := c.Lead("b", commit.Options{})
			repeat := b.Send(old)
			if b.Do("put /g"); repeat.Answered() {
				t.Fatalf("the repeat got {%v}", repeat.Outcome())
			}
			if comes {
				close(store.released)
				if got := repeat.Outcome(); got.GetVersion() != first.GetVersion() {
					t.Errorf("the repeat got {%v}, want {%v}", got, first)
				}
			} else {
				wantCode(t, repeat, api.Code_UNAVAILABLE)
				Pass(time.Hour)
				wantStale(t, b.Send(old))
			}
			wantPaths(t, b, "/g")
		})
	}
}

// Such repeats were once parked at every takeover, so that a run of short epochs could starve them.
func TestARepeatAtATakeoverKeepsItsTurn(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a, old := c.Lead("a", commit.Options{}), Write("put /f")
		wantCode(t, a.Send(old), api.Code_OK)
		Checkpoint()
		a.Kill()

		c.Store = slow{c.Store}
		b := c.Lead("b", commit.Options{})
		wantCode(t, b.Send(old), api.Code_OK)
		if parked := b.Committer.Parked.Load(); parked > 0 {
			t.Errorf("it was parked %d times", parked)
		}
	})
}

// The commit that a restore begins with has the backup's date.
func TestCheckpointsAreNotBehindByTheAgeOfABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &refusing{Store: fakestore.NewInProcess(fakestore.Calm(), 1)}
		c := New(t, store)
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /d")
		backedUp, root := a.Latest(), c.Register.Root()
		a.Kill()
		Pass(24 * time.Hour)

		first := commitlog.Resume(root.Head, commitlog.NumberAfterGap(root.Head.Number, time.Now()), 1, commitlog.Nonce())
		first.TimeMs, first.Checkpoint = backedUp.TimeMs, backedUp.Checkpoint
		canonical := first.Seal(0)
		if err := blockstore.PutCopies(t.Context(), store, root.Tree, first.Pack(), commitlog.PackCommit(first.Hash, canonical)); err != nil {
			t.Fatal(err)
		}
		store.on.Store(true)
		b := At(t, store, commitlog.Root{Tree: root.Tree, Epoch: first.Epoch, Head: first.ID}).Lead("b", commit.Options{})
		b.Do("mkdir /e")
		Pass(time.Minute)
		overdue := time.Duration(b.Committer.DescribeCheckpoints(b.Latest()).GetOverdueMs()) * time.Millisecond
		if overdue == 0 || overdue > 2*time.Minute {
			t.Errorf("after a minute without checkpoints, they are %v behind", overdue)
		}
	})
}
