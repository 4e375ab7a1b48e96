package gc

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// deleteLargeFile returns the key of a chunk that the next collection can delete.
func (w *world) deleteLargeFile() string {
	chunk, large := w.upload("/large", time.Minute)
	w.do(large)
	time.Sleep(2 * time.Minute)
	w.collect(Request{}) // The upload's lease has ended after this.
	w.destroy("/large")
	w.age()
	return chunk
}

// emptyBucket demands that a collection deletes a chunk, with no more room than a small reserve has left.
func (w *world) emptyBucket(chunk string, patience time.Duration) {
	faults := fakestore.Hostile()
	faults.Capacity = w.fake.Usage("").Bytes + 256<<10
	w.fake.SetFaults(faults)
	w.gc.cfg.Full = func() bool { return true }
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	defer cancel()
	_, err := w.gc.Collect(ctx, Request{})
	if w.age(); err != nil || w.stored(chunk) {
		w.t.Errorf("the collection gave %v, and the chunk is stored: %v", err, w.stored(chunk))
	}
}

// A large tree's trace takes many minutes, and its progress record may be a tenth of the reserve. Here time and both sizes are scaled down.
func TestProgressRecordsDoNotUseUpTheReserveOfAFullBucket(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 200 {
			w.fill(1, fmt.Sprintf("/kept/%d", i))
			time.Sleep(checkpointEvery + time.Second)
		}
		chunk := w.deleteLargeFile()
		w.gc.saveEvery = 0
		w.emptyBucket(chunk, time.Hour)
	})
}

// Each renewal of a collection's lease brings a checkpoint, whose packs only a later collection frees. With a large catalog and
// the default flags one every 20 s would fill the reserve in under five days, and an old tree's collection may take ten. Here all is scaled down.
func TestALongCollectionDoesNotUseUpTheReserveOfAFullBucket(t *testing.T) {
	inWorld(t, func(w *world) {
		for i := range 8 {
			_, older := w.upload(fmt.Sprintf("/older%d", i), time.Minute)
			w.do(older)
		}
		chunk := w.deleteLargeFile()
		w.gc.maxUnsaved = 0 // Memory is short, so the work is done in several steps, which may each commit.
		w.gc.cfg.AtPoint = func(ctx context.Context, p Point) {
			if p == BeforeTrace || p == BeforeChunks || p == BeforeRelease {
				retry.Sleep(ctx, time.Hour) // This stands for a long trace.
			}
		}
		w.emptyBucket(chunk, 6*time.Hour)
	})
}

// Its renewals are few by then, and each must last until the next.
func TestALongCollectionInAFullBucketIsNotTakenForDead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		slow := w.newCollector(nil)
		slow.cfg.Full = func() bool { return true }
		slow.cfg.AtPoint = func(_ context.Context, p Point) {
			for i := 0; p == BeforeTrace && i < 20; i++ {
				time.Sleep(4 * time.Minute)
				w.collect(Request{Routine: true})
			}
		}
		_, err := slow.Collect(w.ctx, Request{})
		w.must(err)
	})
}

// In a full bucket each copy waits its turn for the store to show it, so compaction may take days. No other collection runs meanwhile.
func TestCompactionInAFullBucketDoesNotHoldUpWhatIsDeletedMeanwhile(t *testing.T) {
	defer func(usual int) { maxMergeSources = usual }(maxMergeSources)
	maxMergeSources = 1
	const packs = 60
	for name, req := range map[string]Request{"asked for": {}, "routine": {Routine: true}} {
		t.Run(name, func(t *testing.T) {
			bubble(t, options{1, checkpointEvery}, func(w *world) {
				chunk, large := w.upload("/large", time.Minute)
				w.do(large)
				for i := range packs {
					w.fill(10, fmt.Sprintf("/kept/%d", i), fmt.Sprintf("/dead/a%d", i), fmt.Sprintf("/dead/b%d", i))
					time.Sleep(checkpointEvery + time.Second)
				}
				w.age()
				w.collect(Request{}) // The upload's lease has ended after this.
				w.destroy("/dead")
				w.age()

				copies := 0
				w.gc.cfg.Full = func() bool { return true }
				w.gc.cfg.AtPoint = func(_ context.Context, p Point) {
					if p != BeforeCopy {
						return
					}
					if copies == 0 {
						w.destroy("/large")
					}
					copies++
				}
				for w.stored(chunk) {
					w.collect(req)
				}
				if copies == 0 || copies >= packs {
					t.Errorf("the chunk was deleted after %d copies, and there were %d packs to compact", copies, packs)
				}
				for range packs {
					w.collect(Request{Routine: true})
				}
				if copies < packs {
					t.Errorf("routine collections stopped after %d copies, and there were %d packs to compact", copies, packs)
				}
			})
		})
	}
}

// An old tree's trace takes longer than the time between collections. If that counted as time spent on copies, each trace would buy one.
func TestALongTraceDoesNotStarveCompactionInAFullBucket(t *testing.T) {
	defer func(usual int) { maxMergeSources = usual }(maxMergeSources)
	maxMergeSources = 1
	const packs = 20
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		for i := range packs {
			w.fill(10, fmt.Sprintf("/kept/%d", i), fmt.Sprintf("/dead/a%d", i), fmt.Sprintf("/dead/b%d", i))
			time.Sleep(checkpointEvery + time.Second)
		}
		w.destroy("/dead")
		w.age()

		w.gc.cfg.AtPoint = func(ctx context.Context, p Point) {
			if p == BeforeTrace {
				retry.Sleep(ctx, time.Hour) // This stands for the count of a whole tree.
			}
		}
		w.gc.cfg.Full = func() bool { return true }
		report := w.collect(Request{})
		if report.GetCompactedPacks() < packs {
			t.Errorf("after an hour's trace it compacted %d packs of %d", report.GetCompactedPacks(), packs)
		}
		w.readsBack(w.snapshot())
	})
}

// One young directory refers to chunks of every age, so none of their counts can be forgotten early.
// It does not run in parallel, since it sets TMPDIR.
func TestCountsThatFitNeitherMemoryNorTheBucketGoToADisk(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "later")
	t.Setenv("TMPDIR", dir)
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		for i := range 150 {
			w.write(fmt.Sprint("/", i), 0, 1, 2, 3, 4, 5, 6, 7)
		}
		chunk := w.deleteLargeFile()
		w.gc.maxUnsaved = 1
		w.gc.cfg.Full = func() bool { return true }
		if _, err := w.gc.Collect(w.ctx, Request{Recount: true}); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("with no disk to go to, the collection gave %v", err)
		}
		w.must(os.Mkdir(dir, 0o700))
		w.emptyBucket(chunk, time.Hour)
		w.readsBack(w.snapshot())
		w.must(os.Remove(dir)) // It is empty.
	})
}
