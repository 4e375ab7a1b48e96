package gc

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// trashFiles puts so many files in the trash, each an item of its own.
func (w *world) trashFiles(files int) {
	for ; files > 0; files -= 1000 {
		var ops []*api.Op
		for range min(files, 1000) {
			unlink := &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: "/f"}}}
			ops = append(ops, w.put("/f"), unlink)
		}
		w.do(ops...)
	}
}

func (w *world) countTrash() (items int) {
	for _, err := range w.trashed() {
		w.must(err)
		items++
	}
	return items
}

func (w *world) upkeep(g *Collector, task string) *api.Upkeep {
	all := g.Describe()
	return all[slices.IndexFunc(all, func(u *api.Upkeep) bool { return u.GetTask() == task })]
}

// noNodes fails the test if a pack of directories, or of the trash, is read.
type noNodes struct {
	objstore.Store
	w *world
}

func (s noNodes) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if id, _ := s.w.log.BlockStore.Layout.ParsePack(key); id.Kind == block.Nodes {
		s.w.t.Errorf("%s was read", key)
	}
	return s.Store.Get(ctx, key, r)
}

func TestExpiryIsOneSmallCommitThatARestartReplaysUnread(t *testing.T) {
	inWorld(t, func(w *world) {
		items := sized(4000, 1_000_000)
		w.trashFiles(items)
		time.Sleep(trashLifetime / 2)
		w.trashFiles(100)
		time.Sleep(trashLifetime/2 + time.Second)
		before, peak := w.latest().Number, w.fake.Usage("").Bytes
		w.must(w.gc.tendTrash(w.ctx))
		s, size := w.latest(), 0
		for _, c := range s.Since(before) {
			size += c.Size
		}
		if expired := w.gc.ExpiredTrash.Load(); expired != uint64(items) || size > 2000 {
			t.Errorf("%d items expired, in %d bytes of commits", expired, size)
		}

		start, restarted := time.Now(), w.newLog(nil)
		restarted.BlockStore.Store = noNodes{w.store, w}
		restarted.BlockStore.Bulk = noNodes{w.store, w}
		_, err := restarted.StateAt(w.ctx, nil, s.Head)
		w.must(err)
		t.Logf("a server with no peers loaded the tree in %v", time.Since(start))

		time.Sleep(2 * checkpointEvery)
		start = time.Now()
		w.collect(Request{Routine: true})
		left := w.fake.Usage("").Bytes
		t.Logf("a routine collection took the bucket from %d bytes to %d in %v", peak, left, time.Since(start))
		if left > peak/10 || w.countTrash() != 100 {
			t.Errorf("%d bytes are left of %d, and %d items", left, peak, w.countTrash())
		}
		w.readsBack()
	})
}

func TestRoutineCollectionsDoNotTraceTheOldTrash(t *testing.T) {
	inWorld(t, func(w *world) {
		w.trashFiles(3000)
		w.age()
		full := w.collect(Request{}).GetTracedBlocks()
		w.trashFiles(10)
		w.age()
		if routine := w.collect(Request{Routine: true}).GetTracedBlocks(); full < 3000/64 || routine > 10 {
			t.Errorf("a full collection traced %d blocks, and a routine one %d", full, routine)
		}
		w.readsBack()
	})
}

func TestTheTrashChangesAtEachStepOfACollection(t *testing.T) {
	for _, p := range points {
		t.Run(string(p), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.trashFiles(100)
				time.Sleep(trashLifetime / 2)
				w.fill(20, "/restored")
				id := catalog.ChangeKey(w.do(remove("/restored")), 0)
				w.trashFiles(100)
				w.age()
				w.litter()
				s := w.stopAt(p)
				w.must(w.untrash(id, "/back"))
				w.trashFiles(10)
				time.Sleep(trashLifetime/2 - time.Minute)
				w.must(w.gc.tendTrash(w.ctx))
				w.age()
				w.must(s.wake())
				w.trashFiles(10) // The next checkpoint must find the end of the trash.
				w.readsBack(w.snapshot())
				if items := w.countTrash(); items != 120 {
					t.Errorf("the trash has %d items", items)
				}
			})
		})
	}
}

func TestExpiryGoesOnBesideABlockedCollectionWhichIsReported(t *testing.T) {
	inWorld(t, func(w *world) {
		w.gc.cfg.AtPoint = func(ctx context.Context, p Point) {
			if p == BeforeTrace {
				<-ctx.Done()
			}
		}
		w.running()
		w.trashFiles(10)
		held := w.nameBetweenCheckpoints()
		if late := w.upkeep(w.gc, "collection").GetLateMs(); late > 0 {
			t.Errorf("collection is %d ms late already", late)
		}
		time.Sleep(grace + 5*time.Minute)
		if w.countTrash() > 0 || !w.hasOwnTree(held.version) {
			t.Error("the trash has not expired, or the name has no tree")
		}
		for _, u := range w.gc.Describe() {
			if late := u.GetLateMs() > 0; late != (u.GetTask() == "collection") {
				t.Errorf("the status is %v", u)
			}
		}
	})
}

func TestEveryServerReportsWorkThatNoneDoes(t *testing.T) {
	inWorld(t, func(w *world) {
		watcher := w.newCollector(nil)
		watcher.cfg.Every = -1
		go watcher.Run(w.ctx)
		wantLate := func(want bool) {
			t.Helper()
			time.Sleep(time.Hour)
			for _, u := range watcher.Describe() {
				if late := u.GetLateMs() > 0; late != want || u.GetFailure() != "" {
					t.Errorf("the status is %v", u)
				}
			}
		}
		wantLate(false)
		w.trashFiles(10)
		w.nameBetweenCheckpoints()
		w.do(mkdir("/scratch"))
		w.setRule("/scratch", time.Hour)
		wantLate(true)
		w.running()
		wantLate(false)
	})
}

func TestACollectionThatKeepsFailingIsReported(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/a")
		w.must(err)
		key := w.log.BlockStore.Layout.Pack(found.Children.Ref().Pack)
		w.must(committest.EveryCopy(w.store).Delete(w.ctx, key))
		w.age()
		w.running()
		time.Sleep(15 * time.Minute)
		if u := w.upkeep(w.gc, "collection"); !strings.Contains(u.GetFailure(), key) {
			t.Errorf("the status is %v", u)
		}
	})
}

func TestACollectorWithAFastClockExpiresNothingEarly(t *testing.T) {
	inWorld(t, func(w *world) {
		w.trashFiles(10)
		w.fill(3, "/scratch")
		w.setRule("/scratch", 24*time.Hour)
		w.gc.cfg.Now = func() time.Time { return time.Now().Add(365 * 24 * time.Hour) }
		w.must(w.gc.applyRules(w.ctx))
		w.must(w.gc.tendTrash(w.ctx))
		w.collect(Request{})
		if items := w.countTrash(); items != 10 {
			t.Errorf("the trash has %d items", items)
		}
	})
}

// The tree is never quiet, so only the count of what was discarded can call for the old packs to be traced.
func TestABusyTreeFreesWhatWasDiscarded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(3000, "/run")
		w.age()
		w.collect(Request{})
		peak := w.fake.Usage("").Bytes
		w.destroy("/run")
		for i := range 3 {
			w.do(mkdir(fmt.Sprint("/", i)))
			w.age()
			w.collect(Request{Routine: true})
		}
		if left := w.fake.Usage("").Bytes; left > peak/10 {
			t.Errorf("%d bytes are left of %d", left, peak)
		}
	})
}

// The tree is busy throughout, and so large that its oldest generation does not come due.
func TestWhatWasInTheTrashAtAFullCollectionGoesSoonAfterItExpires(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(5000, "/old")
		var trashed []string
		churn := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); {
				path := fmt.Sprint("/scratch", len(trashed))
				key, put := w.upload(path, time.Minute)
				w.do(put)
				w.do(remove(path))
				trashed = append(trashed, key)
				w.age()
				w.collect(Request{Routine: true})
			}
		}
		churn(2 * trashLifetime)
		w.collect(Request{})
		then := trashed
		churn(3 * trashLifetime)
		for i, key := range then {
			if w.stored(key) {
				t.Errorf("chunk %d of %d is still stored", i, len(then))
			}
		}
	})
}
