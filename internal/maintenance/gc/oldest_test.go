package gc

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// The tree has no counts, and one trace of it takes about two minutes. What dies while it is being counted must still go soon.
func TestYoungGarbageDoesNotWaitForTheOldestGeneration(t *testing.T) {
	inWorld(t, func(w *world) {
		const days, chunksADay = 120, 8
		for day := range days {
			dir := fmt.Sprint("/", day)
			w.fill(40, dir)
			places := make([]uint64, chunksADay)
			for i := range places {
				places[i] = uint64(i)
			}
			w.write(dir+"/large", places...)
			time.Sleep(checkpointEvery + time.Second)
		}
		w.age()
		whole, err := w.gc.Collect(w.ctx, Request{DryRun: true})
		w.must(err)

		const oneTrace = 2 * time.Minute
		speed := int(float64(whole.GetTracedBytes()) / oneTrace.Seconds())
		w.gc.cfg.Rate, w.gc.bytes = speed, rate.NewLimiter(rate.Limit(speed), speed)
		w.gc.maxUnsaved = 2
		tracing := make(chan struct{}, 1)
		w.gc.cfg.AtPoint = func(_ context.Context, p Point) {
			if p == BeforeTrace && len(tracing) == 0 {
				tracing <- struct{}{}
			}
		}
		w.running() // The first collection takes in all generations.
		<-tracing

		young := w.write("/scratch", 0)[0]
		version := w.do(unlink("/scratch"))
		start := time.Now()
		for w.stored(young) && time.Since(start) < 24*time.Hour {
			time.Sleep(time.Minute)
		}
		if waited := time.Since(start); waited > 15*oneTrace {
			t.Errorf("with %v of history, a chunk that died in version %d stayed for %v, which is %d traces of the whole tree",
				history, version, waited.Round(time.Minute), waited/oneTrace)
		}
	})
}

// Each round of dying nodes takes longer than the time between collections, so each collection takes one step with them.
// It does not run in parallel, since it shrinks a limit that all tests share.
func TestCollectionsThatTakeTurnsWithAHugeDeleteEndIt(t *testing.T) {
	const files = 40
	set(t, &roundNodes, 8)
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		punctual := fakestore.Hostile()
		punctual.LandWithin = time.Second // A failed PUT that landed after its chunk's delete would bring that back.
		w.fake.SetFaults(punctual)
		var dead []string
		for i := range files {
			w.do(mkdir(fmt.Sprint("/run/", i)))
			dead = append(dead, w.write(fmt.Sprint("/run/", i, "/f"), 0)...)
		}
		w.age()
		w.collect(Request{Routine: true})
		w.destroy("/run")
		w.age()
		releasing := false
		w.gc.saveEvery = 0
		w.gc.cfg.AtPoint = func(_ context.Context, p Point) {
			releasing = p == BeforeRelease || releasing && p != BeforeCondemn
			if releasing && p == AfterProgress {
				time.Sleep(2 * time.Minute)
			}
		}
		waiting := func() bool {
			time.Sleep(time.Second)
			w.must(w.gc.watch(w.ctx))
			return w.gc.Backlog().GarbageWaiting > 0
		}
		w.collect(Request{Routine: true})
		turns := 0
		for ; waiting() && turns < files; turns++ {
			keys := w.write("/young", 0, 0)
			w.lease(&api.TakeLease{Pin: true, Version: w.latest().Number, Seconds: 1})
			w.age()
			report := w.collect(Request{Routine: true})
			if w.stored(keys[0]) || report.GetExpiredLeases() != 1 {
				t.Fatalf("turn %d has left a young dead chunk, or an overdue lease: %v", turns, report)
			}
		}
		if turns < 3 || waiting() {
			t.Fatalf("after %d turns, garbage is waiting: %v", turns, waiting())
		}
		for _, key := range dead {
			if w.stored(key) {
				t.Errorf("%s is dead, and has been passed over", key)
			}
		}
		w.readsBack(w.snapshot())
	})
}

// Every routine collection leaves old chunks to the next, and any may die.
func TestEveryKeptVersionReadsBackWhileSweepsTakeTurns(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorldWith(t, options{seed, checkpointEvery}, func(w *world) {
				c := &churn{world: w}
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				for i := range 30 {
					w.write(fmt.Sprint("/old", i), 0, 1, 1)
				}
				w.age()
				w.gc.sweepFor = time.Millisecond
				for range 8 {
					c.steps(15)
					c.collectAmidSteps()
					w.readsBack(c.kept()...)
				}
				w.leaksNothing()
			})
		})
	}
}

// However many collections it takes to judge the chunks of a quiet tree, they call for no others.
func TestAnOldQuietTreeComesToRest(t *testing.T) {
	const files = 40
	inWorld(t, func(w *world) {
		for i := range files {
			w.write(fmt.Sprint("/", i), 0, 1, 1)
		}
		w.age()
		w.gc.maxUnsaved = 0
		w.gc.sweepFor = time.Millisecond
		w.running()
		time.Sleep(30 * time.Minute)
		w.wantChunks(2 * files)
		version := w.latest().Number
		time.Sleep(10 * time.Minute)
		if now := w.latest().Number; now != version {
			t.Errorf("the idle tree made %d commits", now-version)
		}
	})
}

// The sparse packs need many rounds of copies, and each takes longer than the time between collections.
// It does not run in parallel, since it shrinks limits that all tests share.
func TestALongCompactionTakesTurnsWithOtherWorkAndEnds(t *testing.T) {
	set(t, &maxMergeSources, 1)
	set(t, &mergesPerRound, 1)
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		var sparse []string
		for i := range 6 {
			live := fmt.Sprint("/live/", i)
			w.fill(20, live, fmt.Sprint("/dead/", i), fmt.Sprint("/dead/too", i))
			w.age()
			found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Checkpoint.Root, live+"/0")
			w.must(err)
			sparse = append(sparse, w.log.BlockStore.Layout.Pack(found.Body.Pack))
		}
		w.destroy("/dead")
		w.age()
		steps := 0
		w.gc.cfg.AtPoint = func(_ context.Context, p Point) {
			if p == BeforeCopy {
				steps++
				time.Sleep(history)
			}
		}
		for turn := 0; slices.ContainsFunc(sparse, w.stored); turn++ {
			steps = 0
			w.collect(Request{Routine: true})
			if steps != 1 || turn > 4*len(sparse) {
				t.Fatalf("turn %d took %d steps", turn, steps)
			}
		}

		w.running()
		time.Sleep(30 * time.Minute)
		version := w.latest().Number
		time.Sleep(10 * time.Minute)
		if now := w.latest().Number; now != version {
			t.Errorf("the idle tree made %d commits", now-version)
		}
		w.readsBack(w.snapshot())
	})
}
