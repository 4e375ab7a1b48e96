package gc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// running lets routine collections go on until the test ends.
func (w *world) running() {
	ctx, stop := context.WithCancel(w.ctx)
	w.t.Cleanup(stop)
	w.gc.cfg.OnDuty = func(context.Context) bool { return true }
	go w.gc.Run(ctx)
}

func TestEmptiedTreeShrinksAndFallsSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.running()
		var peak int64
		for i := range 20 {
			w.fill(500, fmt.Sprintf("/runs/%d", i))
			_, large := w.upload(fmt.Sprintf("/runs/%d/large", i), time.Minute)
			w.do(large)
			time.Sleep(5 * time.Second)
			peak = max(peak, w.fake.Usage("").Bytes)
		}
		w.do(name("all", 0))
		w.do(remove("/runs"))
		time.Sleep(trashLifetime + 5*time.Minute)
		w.do(release("all"))
		time.Sleep(5 * time.Minute)
		if left := w.fake.Usage("").Bytes; left > peak/100 {
			w.t.Errorf("%d bytes are left of %d", left, peak)
		}
		version, puts := w.latest().Number, w.fake.Stats().ByVerb[objstore.VerbPut]
		time.Sleep(time.Hour)
		if now := w.latest().Number; now != version || w.fake.Stats().ByVerb[objstore.VerbPut] != puts {
			w.t.Errorf("an idle hour made %d commits", now-version)
		}
		if failed := w.gc.Failed.Load(); failed > 0 {
			w.t.Errorf("%d collections failed", failed)
		}
	})
}

func TestRoutineCostFollowsTheChurn(t *testing.T) {
	traced := map[int]uint64{}
	for _, dirs := range []int{10, 100} {
		bubble(t, options{1, checkpointEvery}, func(w *world) {
			for i := range dirs {
				w.fill(500, fmt.Sprintf("/old/%d", i))
			}
			w.age()
			w.collect(Request{Routine: true})
			for i := range 16 {
				w.fill(50, fmt.Sprintf("/new/%d", i))
				w.age()
				traced[dirs] += w.collect(Request{Routine: true}).GetTracedBlocks()
			}
		})
	}
	t.Logf("blocks traced by 16 collections: %d beside 5,000 files, %d beside 50,000", traced[10], traced[100])
	if traced[10] == 0 || traced[100] > traced[10]*11/10 {
		t.Error("the cost follows the tree")
	}
}

// A young trace does not see the users of old blocks, though compaction has put them in a young object.
func TestYoungCollectionSparesOldBlocksInANewPack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		w.collect(Request{})
		w.do(mkdir("/young"))
		w.age()
		if c := w.collect(Request{Routine: true}); c.GetFrom() == 0 {
			t.Fatal("the collection was a full one")
		}
		w.readsBack(w.snapshot())
	})
}

func TestSecondCompactionReplacesTheForwarding(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(40, "/0", "/1", "/2", "/3", "/4", "/5", "/6", "/7")
		for _, doomed := range [][]string{{"/0", "/2", "/4", "/6"}, {"/1", "/5"}, {"/3"}} {
			w.age()
			for _, dir := range doomed {
				w.destroy(dir)
			}
			w.age()
			if c := w.collect(Request{}); c.GetCompactedPacks() == 0 {
				t.Fatalf("nothing was compacted after %v went", doomed)
			}
			w.readsBack(w.snapshot())
		}
		w.destroy("/7")
		w.leaksNothing()
		for row := range catalog.Forwards.Scan(w.log.Catalog(w.ctx, w.latest()), "") {
			t.Errorf("pack %s is still forwarded", row.Key)
		}
	})
}

func TestDryRunChangesNothingAndForetellsTheCollection(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		version, usage := w.latest().Number, w.fake.Usage("")
		plan := w.collect(Request{DryRun: true})
		if w.latest().Number != version || w.fake.Usage("") != usage {
			t.Error("the dry run changed something")
		}
		done := w.collect(Request{})
		if plan.DryRun = false; plan.String() != done.String() || done.GetDeadChunks() != 1 || done.GetExpiredLeases() != 1 {
			t.Errorf("planned %v\nand did %v", plan, done)
		}
	})
}

func TestSwitchedOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		s := w.stopAt(BeforeTrace)
		w.must(w.gc.Switch(w.ctx, false))
		w.refused(s.wake(), api.Code_CONFLICT)
		w.age()
		_, err := w.gc.Collect(w.ctx, Request{})
		w.refused(err, api.Code_CONFLICT)
		if w.collect(Request{Routine: true}); w.fake.Stats().ByVerb[objstore.VerbDelete].Requests > 0 {
			t.Error("something was deleted")
		}
		w.must(w.gc.Switch(w.ctx, true))
		w.leaksNothing()
	})
}

func TestAnotherServerResumesATrace(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(3000, "/old")
		_, large := w.upload("/old/large", time.Hour)
		w.do(large)
		w.age()
		w.collect(Request{})
		for i := range 50 {
			w.fill(1, fmt.Sprintf("/new/%d", i))
		}
		w.age()
		whole := w.collect(Request{DryRun: true}).GetTracedBlocks()
		s := w.stopAt(AfterProgress)
		s.goOnTo(AfterProgress) // It has read the root.
		s.goOnTo(AfterProgress)
		s.goOnTo(AfterProgress)
		s.kill()
		<-s.result
		w.fill(1, "/newer")
		time.Sleep(w.gc.cfg.writeLeaseLifetime() + time.Second)
		if c := w.collect(Request{Routine: true}); c.GetStep() != "done" || c.GetTracedBlocks() > whole-40 {
			t.Errorf("it traced %d blocks of %d, from %d", c.GetTracedBlocks(), whole, c.GetFrom())
		}
		w.readsBack(w.snapshot())
		w.destroy("/old")
		w.age()
		if c := w.collect(Request{}); c.GetLiveBytes() > 100_000 {
			t.Errorf("%d bytes live on, by the marks of a trace that has ended", c.GetLiveBytes())
		}
		w.leaksNothing()
	})
}

// Copies take as long as the store hides them, and a collector that is often
// disturbed would never get past them to what is simply dead.
func TestTheDeadDoNotWaitForCompaction(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		before := w.fake.Usage(w.gc.cfg.Log.BlockStore.Layout.PackPrefix()).Objects
		s := w.stopAt(BeforeCopy)
		if now := w.fake.Usage(w.gc.cfg.Log.BlockStore.Layout.PackPrefix()).Objects; now >= before {
			t.Errorf("of %d packs, %d are left", before, now)
		}
		w.must(s.wake())
	})
}

func TestCollectorDoesNotWaitForItsOwnAbandonedWriteLease(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		ctx, abandon := context.WithCancel(w.ctx)
		defer abandon()
		_, err := w.gc.Collect(ctx, Request{Progress: func(*api.Collection) { abandon() }})
		if err == nil {
			t.Fatal("the collection was not abandoned")
		}
		if w.collect(Request{Routine: true}).GetStep() != "done" {
			t.Error("the next collection did not run")
		}
	})
}

// No census sees the file: it is in no checkpoint, only in the commits that the name holds.
func TestQuietTreeGivesUpWhatAReleasedNameHeld(t *testing.T) {
	inWorld(t, func(w *world) {
		w.running()
		chunk, large := w.upload("/large", time.Minute)
		w.do(large, name("held", 0))
		w.do(&api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: "/large", SkipTrash: true}}})
		time.Sleep(5 * time.Minute)
		w.do(release("held"))
		if time.Sleep(5 * time.Minute); w.stored(chunk) {
			t.Error("the file is still stored")
		}
	})
}

func TestTheRateRisesWithTheWritersAndFallsAfterThem(t *testing.T) {
	inWorld(t, func(w *world) {
		w.gc.cfg.Rate = 1000
		rateAfter := func(files int, dir string) float64 {
			w.fill(files, dir)
			w.age()
			w.collect(Request{})
			return float64(w.gc.bytes.Limit())
		}
		rateAfter(1, "/first")
		if busy, quiet := rateAfter(5000, "/busy"), rateAfter(1, "/quiet"); busy < 10_000 || quiet != 1000 {
			w.t.Errorf("the rate was %.0f after many writes, and %.0f after one", busy, quiet)
		}
	})
}

func TestACollectionAskedForOutlastsOneThatHasJustBegun(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(10, "/a")
		w.age()
		rival, commitNow := w.newCollector(nil), w.gc.cfg.Commit
		w.gc.cfg.Commit = func(ctx context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
			w.gc.cfg.Commit = commitNow
			_, err := rival.Collect(ctx, Request{})
			w.must(err)
			return commitNow(ctx, a, ops...)
		}
		w.collect(Request{})
	})
}
