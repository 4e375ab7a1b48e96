package rollback_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/rollback"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// holding is a register that has whichever root the test gives it, each in a lineage of its own.
type holding struct {
	register.Register
	view    atomic.Pointer[register.View]
	parcels [][]byte
	checked atomic.Uint64 // This is what the last swap named.
}

func (h *holding) Parcels() [][]byte { return h.parcels }

func (h *holding) set(root commitlog.Root) {
	h.view.Store(&register.View{Value: root.Encode(), Lineage: commitlog.Nonce()})
}

func (h *holding) Read(context.Context) ([]byte, error) { return h.view.Load().Value, nil }

func (h *holding) SwapCarrying(_ context.Context, old, next []byte, cargo register.Cargo) error {
	view := h.view.Load()
	if !bytes.Equal(view.Value, old) || !h.view.CompareAndSwap(view, &register.View{Value: next, Lineage: view.Lineage}) {
		return register.ErrConflict
	}
	h.parcels = h.parcels[cargo.Drop:]
	h.checked.Store(cargo.Checked)
	return nil
}

func (h *holding) Watch() (register.View, <-chan struct{}) {
	changed := make(chan struct{})
	time.AfterFunc(time.Second, func() { close(changed) })
	return *h.view.Load(), changed
}

func guard(t *testing.T, store objstore.Store, root commitlog.Root, parcels ...[]byte) (*rollback.Guard, *holding) {
	reg := &holding{parcels: parcels}
	reg.set(root)
	g := rollback.NewGuard(store, reg, func() bool { return true })
	go g.Run(t.Context())
	return g, reg
}

func allows(t *testing.T, reg register.Register) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	_, err := reg.Read(ctx)
	return err == nil
}

// unlisted is a store whose listings show nothing, or fail.
type unlisted struct {
	objstore.Store
	err error
}

func (u unlisted) List(context.Context, string, string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		if u.err != nil {
			yield(objstore.Object{}, u.err)
		}
	}
}

func TestOnlyProofOfALaterRootStopsAServer(t *testing.T) {
	for name, story := range map[string]struct {
		after func(*committest.Cluster, *committest.Node)
		stops bool
	}{
		"nothing": {after: func(*committest.Cluster, *committest.Node) {}},
		"commits that were never published": {after: func(_ *committest.Cluster, a *committest.Node) {
			a.StopAt(commit.BeforeSwing)
			for i := range 90 {
				a.Send(committest.Write("mkdir /%d", i))
				committest.Pass(100 * time.Millisecond)
			}
		}},
		"two writes": {stops: true, after: func(_ *committest.Cluster, a *committest.Node) {
			a.Do("mkdir /later")
			a.Do("put /later/f")
			a.Kill()
		}},
		"a write and its checkpoint": {stops: true, after: func(_ *committest.Cluster, a *committest.Node) {
			a.Do("mkdir /later")
			committest.Checkpoint()
		}},
		"a write by the next committer": {stops: true, after: func(c *committest.Cluster, _ *committest.Node) {
			c.Lead("b", commit.Options{}).Do("mkdir /later")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := fakestore.NewInProcess(fakestore.Calm(), 1)
				c := committest.New(t, store)
				a := c.Lead("a", commit.Options{})
				a.Do("mkdir /first")
				old := c.Register.Root()
				story.after(c, a)
				for _, store := range []objstore.Store{store, unlisted{store, nil}, unlisted{store, errors.New("500")}} {
					g, reg := guard(t, store, c.Register.Root())
					if !allows(t, g.ForWrites()) {
						t.Errorf("the newest root is refused: %v", g.Stopped())
					}
					reg.set(old)
					if allows(t, g.ForReads()) == story.stops || allows(t, g.ForWrites()) == story.stops {
						t.Errorf("on %T, the evidence against the old root is %q", store, g.Evidence())
					}
				}
			})
		})
	}
}

func TestTheLastBatchIsPublishedAgain(t *testing.T) {
	for _, firstOfItsEpoch := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := fakestore.NewInProcess(fakestore.Calm(), 1)
			c := committest.New(t, store)
			a := c.Lead("a", commit.Options{})
			committest.Pass(time.Second)
			if !firstOfItsEpoch {
				a.Do("mkdir /first")
			}
			old := c.Register.Root()
			a.Do("mkdir /last")
			a.Kill()
			g, _ := guard(t, unlisted{store, nil}, old)
			if value, err := g.ForReads().Read(t.Context()); !bytes.Equal(value, c.Register.Root().Encode()) {
				t.Errorf("the first read has another root than the acknowledged one: %v", err)
			}

			old.Epoch = old.Epoch.Next()
			g, _ = guard(t, store, old)
			if value, err := g.ForWrites().Read(t.Context()); !bytes.Equal(value, old.Encode()) {
				t.Errorf("a commit of an epoch that had ended was published: %v", err)
			}
		})
	}
}

// Relocate raises the epoch without a look, and so may a takeover that the old disks hold uncommitted.
func TestAnOldRootIsFoundThoughItsEpochHasBeenRaised(t *testing.T) {
	for _, hasCommits := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := fakestore.NewInProcess(fakestore.Calm(), 1)
			c := committest.New(t, store)
			a := c.Lead("a", commit.Options{})
			committest.Pass(time.Second)
			if hasCommits {
				a.Do("mkdir /first")
			}
			old := c.Register.Root()
			a.Do("mkdir /later")
			a.Do("put /later/f")
			for root, sound := range map[commitlog.Root]bool{old: false, c.Register.Root(): true} {
				root.Epoch = root.Epoch.Next().Next()
				if g, _ := guard(t, store, root); allows(t, g.ForReads()) != sound {
					t.Errorf("the evidence against version %d is %q", root.Head.Number, g.Evidence())
				}
			}
		})
	}
}

// Each of these makes a commit.
const change, refusal, expiry = "mkdir /live", "mkdir /first", "rm /first"

// passesAfterGoingBack reports whether a tree may be served that went on from old disks, and was then sent some writes.
// The branch that it left had so many failovers.
func passesAfterGoingBack(t *testing.T, failovers int, writes ...string) (passes bool) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm(), 1)
		c := committest.New(t, store)
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /first")
		old := c.Register.Root()
		a.Burst("/a", 1, 5)
		for i := range failovers {
			a.Kill()
			a = c.Lead(fmt.Sprint(i), commit.Options{})
			a.Burst(fmt.Sprint("/", i), 1, 5)
		}
		a.Kill()
		committest.Pass(time.Second)
		c = committest.At(t, store, old)
		a = c.Lead("a", commit.Options{})
		for _, write := range writes {
			request := &commit.Request{Write: committest.WriteOf(optest.Ops("%s", write)...)}
			request.Write.Since = a.Latest().Number
			if write == expiry {
				request.Who = commitlog.Collector
			}
			a.SendRequest(request).Outcome()
		}
		g, _ := guard(t, store, c.Register.Root())
		passes = allows(t, g.ForWrites())
	})
	return passes
}

// An earlier release went on from old disks. To stop now would bring nothing back, unless nobody has written since.
func TestATreeThatWentBackGoesOnOnlyIfItHasBeenWrittenSince(t *testing.T) {
	for _, writes := range [][]string{{change}, {change, refusal}, {change, expiry}, {refusal}, {expiry}} {
		if passes := passesAfterGoingBack(t, 3, writes...); passes != (writes[0] == change) {
			t.Errorf("after %q, passing is %v", writes, passes)
		}
	}
}

func TestAFalseStartIsStoppedThoughTheRealBranchHadNoFailover(t *testing.T) {
	if passesAfterGoingBack(t, 0, refusal) {
		t.Error("the old tree is served")
	}
	if !passesAfterGoingBack(t, 0, change, refusal) {
		t.Error("a tree that has been written since is stopped")
	}
}

// The real tree's epoch may have begun before the old root's head or after it, and false starts may have followed each other.
func TestOnlyTheFalseOneOfTwoBranchesIsStopped(t *testing.T) {
	for _, hasCommits := range []bool{true, false} {
		for _, starts := range []int{1, 4} {
			synctest.Test(t, func(t *testing.T) {
				store := fakestore.NewInProcess(fakestore.Calm(), 1)
				c := committest.New(t, store)
				a := c.Lead("a", commit.Options{})
				committest.Pass(time.Second)
				if hasCommits {
					a.Do("mkdir /first")
				}
				old := committest.At(t, store, c.Register.Root())
				a.Burst("/a", 1, 5)
				idle := func(c *committest.Cluster) commitlog.Root {
					for i := range starts {
						n := c.Lead(fmt.Sprint(i), commit.Options{})
						request := &commit.Request{Write: committest.WriteOf(optest.Ops("rm /absent")...)}
						request.Write.Since = n.Latest().Number
						n.SendRequest(request).Outcome()
						n.Kill()
						committest.Pass(time.Second)
					}
					return c.Register.Root()
				}
				a.Kill()
				committest.Pass(time.Second)
				if g, _ := guard(t, store, idle(old)); allows(t, g.ForReads()) {
					t.Errorf("the old tree is served after %d starts, from an epoch with commits: %v", starts, hasCommits)
				}
				right := c.Register.Root()
				right.Epoch.Number += 10 // Otherwise the false starts' epochs would stop it.
				if g, _ := guard(t, store, idle(committest.At(t, store, right))); !allows(t, g.ForWrites()) {
					t.Errorf("the real tree is refused: %v", g.Stopped())
				}
			})
		}
	}
}

func TestAStartOnDisksWaitsOutTheStoresDelay(t *testing.T) {
	full := fakestore.Hostile()
	full.Capacity = 1
	for name, faults := range map[string]fakestore.Faults{
		"hostile": fakestore.Hostile(), "full": full, "slow to show": fakestore.Hostile().WithHidden(time.Minute),
	} {
		for seed := range uint64(10) {
			synctest.Test(t, func(t *testing.T) {
				store := fakestore.NewInProcess(fakestore.Calm().WithHidden(faults.Hidden), seed)
				c := committest.New(t, store)
				a := c.Lead("a", commit.Options{})
				a.Do("mkdir /first")
				old := c.Register.Root()
				a.Do("mkdir /later")
				a.Do("put /later/f")
				a.Kill()
				store.SetFaults(faults)
				if g, _ := startOnDisks(t, store, old); allows(t, g.ForReads()) {
					t.Errorf("%s, seed %d: the old root is served", name, seed)
				}
				value := c.Register.Root().Encode()
				g, reg := startOnDisks(t, store, c.Register.Root())
				if err := g.ForWrites().Swap(t.Context(), value, value); err != nil || reg.checked.Load() != 7 {
					t.Errorf("%s, seed %d: the newest root's swap names lineage %d: %v", name, seed, reg.checked.Load(), err)
				}
				committest.Pass(time.Minute)
				if left := store.Usage("probe/").Objects; left > 0 {
					t.Errorf("%s, seed %d: %d probes are left", name, seed, left)
				}
			})
		}
	}
}

func TestReadsGoOnWhileTheStoreIsDownAndWritesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm().WithOutage(), 1)
		g, _ := guard(t, store, commitlog.NewRoot())
		if !allows(t, g.ForReads()) || allows(t, g.ForWrites()) || g.Failure() == nil {
			t.Errorf("in the outage the failure is %v", g.Failure())
		}
		store.SetFaults(fakestore.Calm())
		if !allows(t, g.ForWrites()) || g.Failure() != nil {
			t.Errorf("after the outage the failure is %v", g.Failure())
		}
	})
}

func TestAnEpochFarBeyondACollectedRootIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, old := fakestore.NewInProcess(fakestore.Calm(), 1), commitlog.NewRoot()
		later := old
		later.Epoch.Number = 1000
		committest.At(t, store, later).Lead("a", commit.Options{}).Do("mkdir /later")
		if g, _ := guard(t, store, old); allows(t, g.ForReads()) {
			t.Error("the old root is served")
		}
	})
}

// startOnDisks is guard, for a root behind which nothing but disks stands.
func startOnDisks(t *testing.T, store objstore.Store, root commitlog.Root) (*rollback.Guard, *holding) {
	reg := new(holding)
	reg.view.Store(&register.View{Value: root.Encode(), Lineage: 7, Unchecked: true})
	g := rollback.NewGuard(store, reg, func() bool { return true })
	go g.Run(t.Context())
	return g, reg
}

// failing is a store that fails to read one key.
type failing struct {
	objstore.Store
	key string
}

func (f failing) Get(ctx context.Context, key string, part objstore.Range) ([]byte, error) {
	if key == f.key {
		return nil, errors.New("500")
	}
	return f.Store.Get(ctx, key, part)
}

func TestOldDisksAreNotServedWhateverTheStoreFailsToTell(t *testing.T) {
	for _, empty := range []uint32{0, 8, 1000} {
		synctest.Test(t, func(t *testing.T) {
			store := fakestore.NewInProcess(fakestore.Calm(), 1)
			old := commitlog.NewRoot()
			later := old
			later.Epoch.Number += empty
			c := committest.At(t, store, later)
			a := c.Lead("a", commit.Options{})
			a.Do("mkdir /later")
			a.Kill()
			record := old.Tree.EpochRecord(c.Register.Root().Epoch.Number)
			for name, store := range map[string]objstore.Store{
				"listings lag":                   unlisted{store, nil},
				"listings lag, and a read fails": failing{unlisted{store, nil}, record},
				"listings fail":                  unlisted{fakestore.NewInProcess(fakestore.Calm(), 1), errors.New("500")},
				"the store is down":              fakestore.NewInProcess(fakestore.Calm().WithOutage(), 1),
			} {
				if g, _ := startOnDisks(t, store, old); allows(t, g.ForReads()) {
					t.Errorf("%s: the old root is served behind %d empty epochs", name, empty)
				}
			}
		})
	}
}

func TestATreeThatAwaitsAnUpgradeWaitsOutTheStoresDelayToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := fakestore.NewInProcess(fakestore.Calm().WithHidden(10*time.Second), 1)
		c := committest.New(t, store)
		old := c.Register.Root()
		old.OldFormat = commitlog.Format - 1
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /later")
		a.Kill()
		if g, _ := startOnDisks(t, unlisted{store, nil}, old); allows(t, g.ForReads()) {
			t.Error("the old root is served")
		}
	})
}
