package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

var points = []Point{
	BeforeExpiry, BeforeHorizon, BeforeTrace, AfterProgress, BeforeChunks, BeforeRelease, BeforeCounts, BeforeChunkDelete,
	BeforeCondemn, BeforeDelete, BeforeSweep, BeforeCopy, BeforeForward, AfterForward, BeforeFinish,
}

// litter leaves every kind of work for a collection: dead packs, sparse ones, a dead upload and an abandoned one.
func (w *world) litter() {
	w.fill(40, "/a", "/b", "/c", "/d")
	_, large := w.upload("/d/large", time.Hour)
	w.do(large)
	w.upload("/never", time.Second)
	w.age()
	w.fill(10, "/dead")
	w.age()
	for _, dir := range []string{"/c", "/d", "/dead"} {
		w.destroy(dir)
	}
	w.age()
}

func (w *world) refused(err error, code api.Code) {
	w.t.Helper()
	if !errors.Is(err, code) {
		w.t.Errorf("got %v, want %v", err, code)
	}
}

func TestCollectorKilledAtEachStep(t *testing.T) {
	for _, p := range points {
		t.Run(string(p), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.litter()
				s := w.stopAt(p)
				s.kill()
				<-s.result
				w.readsBack(w.snapshot())
				w.leaksNothing()
				w.readsBack(w.snapshot())
			})
		})
	}
}

// Meanwhile a second collector moves the same blocks, and sweeps the sleeper's copies away.
func TestCollectorSleepsForAnHourAtEachStep(t *testing.T) {
	for _, p := range points {
		t.Run(string(p), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.litter()
				s := w.stopAt(p)
				w.destroy("/b")
				w.fill(10, "/new")
				time.Sleep(time.Hour)
				w.collect(Request{Routine: true})
				w.age()
				w.collect(Request{})
				if err := s.wake(); err == nil {
					w.t.Error("the sleeper finished its collection")
				}
				w.readsBack(w.snapshot())
				w.leaksNothing()
			})
		})
	}
}

// The first write lease has not expired: taking the second is what ends it.
func TestTwoCollectorsAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		first := w.stopAt(BeforeCondemn)
		second := w.stopAt(BeforeExpiry)
		w.refused(first.wake(), api.Code_CONFLICT)
		w.must(second.wake())
		w.readsBack(w.snapshot())
		w.leaksNothing()
	})
}

func TestRoutineCollectionLeavesAnotherAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		s := w.stopAt(BeforeTrace)
		w.collect(Request{Routine: true})
		w.must(s.wake())
	})
}

// lose makes /old, names its version, and has the live tree let go of it.
func (w *world) lose() snapshot {
	w.fill(20, "/old")
	w.age()
	w.do(w.put("/old/recent"))
	_, large := w.upload("/old/large", time.Hour)
	w.do(large)
	old := w.snapshot()
	w.destroy("/old")
	w.age()
	return old
}

func TestRestoreAfterTheHorizonsVersion(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		w.must(w.restore(old.version, "/old", "/back")())
		if c := w.collect(Request{}); c.GetHorizon() <= old.version {
			t.Fatalf("the horizon stayed at %d", c.GetHorizon())
		}
		w.readsBack(w.snapshot())
	})
}

func TestRestoreJustBeforeTheHorizonIsCommitted(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		s := w.stopAt(BeforeHorizon)
		w.must(w.restore(old.version, "/old", "/back")())
		w.must(s.wake())
		w.readsBack(w.snapshot())
	})
}

func TestRestorePreparedBeforeTheHorizonAndCommittedDuringTheTrace(t *testing.T) {
	inWorld(t, func(w *world) {
		restore := w.restore(w.lose().version, "/old", "/back")
		s := w.stopAt(BeforeTrace)
		w.refused(restore(), api.Code_EXPIRED)
		w.must(s.wake())
		w.readsBack(w.snapshot())
	})
}

func TestNameTakenJustBeforeTheHorizonIsCommitted(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		s := w.stopAt(BeforeHorizon)
		w.do(name("late", old.version))
		w.must(s.wake())
		w.readsBack(old)
	})
}

func TestNameTakenDuringTheTrace(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		s := w.stopAt(BeforeTrace)
		_, err := w.try(name("too late", old.version))
		w.refused(err, api.Code_EXPIRED)
		w.must(s.wake())
	})
}

// The trace sees neither the pin nor the restore, and the name that it does see is gone by its end.
func TestHoldHandedOverDuringTheTrace(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		w.do(name("first", old.version))
		s := w.stopAt(BeforeTrace)
		w.lease(&api.TakeLease{Pin: true, Version: old.version, Seconds: 3600})
		w.do(release("first"))
		w.must(s.wake())
		w.readsBack(old)
		w.collect(Request{})
		w.readsBack(old)
	})
}

// The held version's own commits hold a restore, of which the live tree has kept nothing.
func TestHeldVersionNeedsAnEarlierRestore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.restore(w.lose().version, "/old", "/back")())
		w.do(name("held", 0))
		held := w.snapshot()
		w.destroy("/back")
		w.age()
		w.collect(Request{})
		w.age()
		w.collect(Request{})
		w.readsBack(held)
	})
}

func TestTrashRestoredDuringTheTrace(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(20, "/old")
		w.age()
		id := catalog.ChangeKey(w.do(remove("/old")), 0)
		w.age()
		s := w.stopAt(BeforeTrace)
		w.must(w.untrash(id, "/old"))
		w.must(s.wake())
		w.readsBack(w.snapshot())
	})
}

func (w *world) untrash(id, to string) error {
	s := w.latest()
	item, err := w.log.TrashReader(w.ctx).Get(s.Trash, trash.IDOf(id))
	w.must(err)
	return w.external(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: id, To: to}}}, item.Entry, &s.Version)()
}

func TestUploadBegunBeforeTheHorizon(t *testing.T) {
	inWorld(t, func(w *world) {
		_, during := w.upload("/during", time.Hour)
		_, before := w.upload("/before", time.Hour)
		_, after := w.upload("/after", time.Hour)
		w.age()
		w.do(before)
		s := w.stopAt(BeforeTrace)
		w.do(during)
		w.must(s.wake())
		w.do(after)
		w.readsBack(w.snapshot())
	})
}

func TestUploadBegunAfterTheSweepsSnapshot(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.stopAt(BeforeSweep)
		_, put := w.upload("/large", time.Hour)
		w.age()
		w.must(s.wake())
		w.do(put)
		w.readsBack(w.snapshot())
	})
}

func TestUploaderSleepsPastItsWriteLease(t *testing.T) {
	inWorld(t, func(w *world) {
		chunk, put := w.upload("/large", time.Second)
		w.age()
		w.collect(Request{})
		_, err := w.try(put)
		w.refused(err, api.Code_EXPIRED)
		w.age() // The end of the lease must fall out of history.
		w.collect(Request{})
		if w.stored(chunk) {
			t.Error("the abandoned chunk is still stored")
		}
	})
}

func TestPinRenewedAsItIsAboutToBeExpired(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		pin := w.lease(&api.TakeLease{Pin: true, Version: old.version, Seconds: 1})
		w.age()
		s := w.stopAt(BeforeExpiry)
		w.do(&api.Op{Op: &api.Op_RenewLease{RenewLease: &api.RenewLease{Lease: pin, Seconds: 3600}}})
		w.must(s.wake())
		w.readsBack(old)
	})
}

func TestCheckpointStoredAndNotYetCommitted(t *testing.T) {
	inWorld(t, func(w *world) {
		stored := w.node.StopAt(commit.BeforeAnnounce)
		w.fill(20, "/new")
		stored.Await()
		time.Sleep(storeLag)
		w.collect(Request{})
		stored.Release()
		w.age()
		w.readsBack(w.snapshot())
	})
}

// The listing may show a commit of an epoch that the sweep's catalog knows nothing of, and none of those before it.
func TestCommitStoredAfterTheSweepsSnapshot(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(1, "/first")
		c := &collection{Collector: w.gc}
		w.must(c.look(w.ctx))
		w.depose()
		w.fill(1, "/second")
		key := w.log.BlockStore.Layout.Pack(w.root.Root().Head.Pack())
		if v, err := c.judgeCommit(&kept{horizon: c.state.Checkpoint}, key); v == drop || err != nil {
			t.Errorf("the head is judged %d: %v", v, err)
		}
	})
}

func TestExternalSubtreeStoredAndNotYetCommitted(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.lose()
		w.do(name("old", old.version))
		restore := w.restore(old.version, "/old", "/back")
		w.age()
		w.collect(Request{})
		w.must(restore())
		w.readsBack(w.snapshot())
	})
}

func TestLostEpochLeavesOrphans(t *testing.T) {
	inWorld(t, func(w *world) {
		checkpointed := w.node.StopAt(commit.BeforeAnnounce)
		w.fill(20, "/new")
		checkpointed.Await()
		stored, lost := w.node.StopAt(commit.BeforeSwing), w.root.Root()
		w.node.Send(committest.WriteOf(mkdir("/twice")))
		stored.Await()
		w.depose()
		w.do(name("held", 0)) // so that the orphan's number is one that is kept
		w.fill(1, "/more")
		orphan := w.log.BlockStore.Layout.Copies(commitlog.ID{Number: lost.Head.Number + 1, Epoch: lost.Epoch}.Pack())
		if !w.stored(orphan[0]) || !w.stored(orphan[1]) {
			t.Fatal("the lost epoch stored no commit")
		}
		if w.leaksNothing(); slices.ContainsFunc(orphan, w.stored) {
			t.Error("the lost epoch's commit is still stored")
		}
	})
}

func TestHedgedPutLandsAfterItsKeyWasDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		var keys []string
		for o, err := range w.store.List(w.ctx, "", "") {
			w.must(err)
			keys = append(keys, o.Key)
		}
		w.leaksNothing()
		var late []string
		for _, key := range keys {
			if !w.stored(key) {
				late = append(late, key)
				w.must(w.store.Put(w.ctx, key, []byte("late")))
			}
		}
		for range 2 {
			time.Sleep(2 * recentFor)
			w.collect(Request{Routine: true})
		}
		for _, key := range late {
			if w.stored(key) {
				t.Errorf("%s is left behind", key)
			}
		}
		if len(late) < 10 {
			t.Errorf("only %d keys were ever deleted", len(late))
		}
	})
}

// coldReader returns a server with nothing cached that knows the catalog as it is now, and a file's body.
func (w *world) coldReader(path string) (commitlog.Log, *block.Ref) {
	s, log := w.latest(), w.newLog(w)
	log.BlockStore.Guide(s.Number, s.Catalog, s.CatalogSince)
	found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(s.Root, path)
	w.must(err)
	log.BlockStore.Peers = catalogOnly{w}
	return log, found.Body
}

func TestReaderMeetsAMovedBlock(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		reader, body := w.coldReader("/a/7")
		w.collect(Request{})
		if w.stored(reader.BlockStore.Layout.Pack(body.Pack)) {
			t.Fatal("the pack was not compacted")
		}
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		read := make(chan error)
		go func() {
			_, err := block.Bytes(reader.BlockStore.Source(ctx), body)
			read <- err
		}()
		for reader.BlockStore.BlockReads.Load() < 3 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		s := w.latest()
		reader.BlockStore.Guide(s.Number, s.Catalog, s.CatalogSince)
		w.must(<-read)
	})
}

func TestCompactedPackIsNotVisibleYet(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		w.fake.SetFaults(fakestore.Hostile().WithHidden(100 * time.Second))
		s := w.stopAt(AfterForward)
		reader, body := w.coldReader("/a/7")
		ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
		defer cancel()
		_, err := block.Bytes(reader.BlockStore.Source(ctx), body)
		w.must(err)
		w.must(s.wake())
	})
}

func TestDamageOnTheWayIsNotCopied(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, dir := range []string{"/0", "/1", "/2", "/3", "/4", "/5", "/6", "/7", "/8", "/9"} {
			w.fill(20, "/live"+dir, "/dead"+dir)
			w.age()
		}
		w.destroy("/dead")
		w.age()
		damaging := fakestore.Hostile()
		damaging.FlipRate = 0.3
		w.fake.SetFaults(damaging)
		c := w.collect(Request{})
		w.fake.SetFaults(fakestore.Hostile())
		if w.readsBack(w.snapshot()); c.GetCompactedPacks() < 10 {
			t.Errorf("only %d packs were compacted", c.GetCompactedPacks())
		}
	})
}

func TestTraceThatCannotReadCondemnsNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/a")
		w.must(err)
		w.must(committest.EveryCopy(w.store).Delete(w.ctx, w.log.BlockStore.Layout.Pack(found.Children.Ref().Pack)))
		w.age()
		if c, err := w.gc.Collect(w.ctx, Request{}); err == nil || c.GetDeletedObjects() > 0 {
			t.Errorf("%d objects were deleted, and the error is %v", c.GetDeletedObjects(), err)
		}
	})
}

// With no write lease to lose, only a timeout ends its wait for a catalog that another collector has deleted.
func TestSweeperWakesToFindItsCatalogGone(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 100 {
			w.do(name(fmt.Sprint("v", i), 1))
		}
		w.age()
		sleeper := &collection{Collector: w.newCollector(nil)}
		sleeper.cfg.Log.BlockStore.Peers = nil
		w.must(sleeper.look(w.ctx))
		time.Sleep(2 * time.Hour) // The reply cache keeps the packs of the catalog until its outcomes are forgotten.
		for i := range 10 {
			w.do(release(fmt.Sprint("v", 10*i)))
			w.age()
			w.collect(Request{})
		}
		w.age()
		_, err := catalog.Names.Get(sleeper.catalog, "v5")
		if w.refused(err, api.Code_UNAVAILABLE); w.ctx.Err() != nil {
			t.Error("it waited for ever")
		}
	})
}

func TestACollectionOutlastsAFailover(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		looks := 0
		w.gc.cfg.Latest = func(ctx context.Context) (*commitlog.State, error) {
			if looks++; looks%2 == 0 {
				return nil, api.Errorf(api.Code_UNAVAILABLE, "", "no quorum")
			}
			return w.replica.Latest(ctx)
		}
		if c := w.collect(Request{}); c.GetDeletedBytes() == 0 {
			t.Error("nothing was collected")
		}
	})
}

// A server knows a newer catalog, so its readers need no timeout to learn that theirs is gone.
func TestAReaderOfACollectedCatalogIsToldAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 100 {
			w.do(name(fmt.Sprint("v", i), 1))
		}
		w.age()
		old := w.latest()
		time.Sleep(2 * time.Hour) // The reply cache keeps the packs of the catalog until its outcomes are forgotten.
		for i := range 10 {
			w.do(release(fmt.Sprint("v", 10*i)))
			w.age()
			w.collect(Request{})
		}
		w.age()
		s, log := w.latest(), w.newLog(nil)
		log.BlockStore.Guide(s.Number, s.Catalog, s.CatalogSince)
		ctx, cancel := context.WithTimeout(w.ctx, time.Hour)
		defer cancel()
		_, err := catalog.Names.Get(log.Catalog(ctx, old), "v5")
		if w.refused(err, api.Code_UNAVAILABLE); ctx.Err() != nil {
			t.Error("it waited for as long as it was let")
		}
	})
}

func TestACollectorWithASlowClockKeepsItsWriteLease(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		slow := w.newCollector(nil)
		slow.cfg.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		slow.cfg.AtPoint = func(ctx context.Context, p Point) {
			if p == BeforeTrace {
				w.collect(Request{Routine: true}) // which must see that another is at work
			}
		}
		_, err := slow.Collect(w.ctx, Request{})
		w.must(err)
	})
}

func TestACollectionForAPersonOutlivesAnother(t *testing.T) {
	for _, point := range []Point{BeforeHorizon, BeforeTrace, BeforeFinish} {
		t.Run(string(point), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.litter()
				var held gate
				held.closeAt(string(point))
				asked := w.newCollector(&held)
				result := make(chan error)
				go func() { result <- asked.CollectFor(w.ctx, Request{}) }()
				<-held.reached
				rival := w.stopAt(BeforeTrace)
				close(held.open)
				time.Sleep(3 * time.Second)
				if err := rival.wake(); err != nil {
					t.Errorf("the other collection gave %v", err)
				}
				w.must(<-result)
			})
		})
	}
}
