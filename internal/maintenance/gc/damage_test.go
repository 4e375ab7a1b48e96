package gc

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestCollectionSparesAllUntilADamagedDirectoryIsGone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/a")
		w.must(err)
		ref := found.Children.Ref()
		committest.FlipBit(t, committest.EveryCopy(w.store), w.log.BlockStore.Layout.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
		w.age()
		c, err := w.gc.Collect(w.ctx, Request{})
		if !errors.Is(err, api.Code_CORRUPT) || !strings.Contains(err.Error(), ref.String()) || c.GetDeletedObjects() > 0 {
			t.Errorf("%d objects were deleted, and the error is %v", c.GetDeletedObjects(), err)
		}

		w.destroy("/a")
		w.age()
		if w.collect(Request{}).GetDeadPacks() == 0 {
			t.Error("nothing was collected")
		}
		w.readsBack(w.snapshot())
	})
}

// This is what the manual says of such a block: removing the file is not enough while the trash has it.
func TestCollectionSparesAllUntilADamagedListOfExtentsIsGone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		patch := &api.Patch{Path: "/large", Create: true}
		for i := range uint64(300) {
			patch.Edits = append(patch.Edits, &api.Edit{Offset: i * 9000, Content: &api.Edit_Data{Data: w.noise(30)}})
		}
		w.do(&api.Op{Op: &api.Op_Patch{Patch: patch}})
		w.age()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Checkpoint.Root, "/large")
		w.must(err)
		var ref *block.Ref
		found.Extents().Walk(func(extent.Extent) {}, func(stored extent.Tree) { ref = stored.Ref })
		committest.FlipBit(t, committest.EveryCopy(w.store), w.log.BlockStore.Layout.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
		id := catalog.ChangeKey(w.do(remove("/large")), 0)
		w.age()
		if c, err := w.gc.Collect(w.ctx, Request{}); !errors.Is(err, api.Code_CORRUPT) || c.GetDeletedObjects() > 0 {
			t.Errorf("%d objects were deleted, and the error is %v", c.GetDeletedObjects(), err)
		}

		w.do(&api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: id}}})
		w.age()
		if w.collect(Request{}).GetDeadPacks() == 0 {
			t.Error("nothing was collected")
		}
	})
}

func TestASavedTraceDoesNotKeepADamagedDirectoryThatIsGone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/a")
		w.must(err)
		ref := found.Children.Ref()
		committest.FlipBit(t, committest.EveryCopy(w.store), w.log.BlockStore.Layout.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
		w.age()
		w.gc.saveEvery = 0
		_, err = w.gc.Collect(w.ctx, Request{})
		w.refused(err, api.Code_CORRUPT)

		w.destroy("/a")
		w.age()
		if w.collect(Request{}).GetDeadPacks() == 0 {
			t.Error("nothing was collected")
		}
		w.readsBack(w.snapshot())
	})
}

// Each collection counts from the start until the block is gone, and must delete what it has stored on the way.
func TestTracesThatFailAtADamagedDirectoryDoNotFillTheBucket(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(20, "/a")
		w.age()
		w.fill(20, "/b")
		w.age()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/a")
		w.must(err)
		ref := found.Children.Ref()
		committest.FlipBit(t, committest.EveryCopy(w.store), w.log.BlockStore.Layout.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
		w.age()
		w.gc.saveEvery = 0
		records := 0
		w.gc.cfg.AtPoint = func(_ context.Context, p Point) {
			if p == AfterProgress {
				records++
			}
		}
		for try := range 3 {
			records = 0
			_, err = w.gc.Collect(w.ctx, Request{})
			w.refused(err, api.Code_CORRUPT)
			// A listing may not show the packs of this try yet.
			if left := w.fake.Usage(w.log.BlockStore.Layout.CountsPrefix()).Objects; records == 0 || left > int64(records) {
				t.Errorf("try %d saved %d records, and %d packs of counts are left", try, records, left)
			}
			time.Sleep(storeLag)
		}

		w.destroy("/a")
		w.age()
		records = 0
		w.collect(Request{})
		if records == 0 {
			t.Error("no progress is saved, though the directory is gone")
		}
	})
}

func TestACopyThatHasLostOnlyDeadDirectoriesStopsNoCollection(t *testing.T) {
	inWorld(t, func(w *world) {
		dirs := []string{"/0", "/1", "/2", "/3", "/4", "/5", "/6", "/7"}
		w.fill(40, dirs...)
		w.age()
		for _, dir := range dirs[2:] {
			w.destroy(dir)
		}
		w.age()
		w.collect(Request{})
		w.age()

		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/1")
		w.must(err)
		ref := found.Children.Ref()
		home, offset, err := w.log.Catalog(w.ctx, w.latest()).Locate(ref)
		w.must(err)
		if home == ref.Pack {
			t.Fatal("the directory was not moved")
		}
		key := w.log.BlockStore.Layout.Pack(home)
		pack, err := w.store.Get(w.ctx, key, objstore.Range{})
		w.must(err)
		w.must(committest.EveryCopy(w.store).Put(w.ctx, key, pack[:offset+ref.Length-1]))
		w.age()
		_, err = w.gc.Collect(w.ctx, Request{Audit: true})
		w.refused(err, api.Code_CORRUPT)

		w.destroy("/1")
		w.age()
		w.collect(Request{})
		w.readsBack(w.snapshot())
	})
}

// The search for dead tasks is led to every directory that has an unfinished file.
func TestALostDirectoryWithAnUnfinishedFileHoldsUpNoCollection(t *testing.T) {
	inWorld(t, func(w *world) {
		part := patch("/lost/part")
		part.GetPatch().Save = &api.Save{Writer: 1, Number: 1}
		w.do(mkdir("/lost"), part)
		w.age()
		w.do(mkdir("/dead"))
		w.age()
		w.collect(Request{})
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/lost")
		w.must(err)
		pack, _, err := w.log.Catalog(w.ctx, w.latest()).Locate(found.Children.Ref())
		w.must(err)
		w.must(w.store.Delete(w.ctx, w.log.BlockStore.Layout.Copies(pack)...))
		w.do(&api.Op{Op: &api.Op_Task{Task: &api.Task{Path: "/dead", Name: 1}}})
		w.age()

		w.gc.cfg.Log, w.gc.cfg.Miscounted = w.newLog(catalogOnly{w}), nil
		for range 2 {
			began := time.Now()
			w.collect(Request{})
			if took := time.Since(began); took > 5*time.Minute {
				t.Errorf("a collection took %v", took.Round(time.Second))
			}
			w.age()
		}
		if open := w.latest().Root.Open; open != 1 {
			t.Errorf("%d entries have writers, so the dead task is still there", open)
		}
	})
}

func TestExpiryGoesOnPastADamagedDirectory(t *testing.T) {
	for _, touched := range []bool{false, true} {
		t.Run(fmt.Sprint(touched), func(t *testing.T) { checkExpiryPastDamage(t, touched) })
	}
}

func checkExpiryPastDamage(t *testing.T, touched bool) {
	inWorld(t, func(w *world) {
		w.do(mkdir("/s/a/sub/deep"), mkdir("/s/b"))
		w.age()
		w.litter()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/s/a/sub")
		w.must(err)
		ref := found.Children.Ref()
		committest.FlipBit(t, committest.EveryCopy(w.store), w.log.BlockStore.Layout.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
		w.setRule("/s", time.Minute)
		if touched { // It cannot go whole, so it has to be read.
			w.do(&api.Op{Op: &api.Op_Update{Update: &api.Update{Path: "/s/a/sub", Metadata: &api.Metadata{MtimeNs: new(int64(1))}}}})
		}
		time.Sleep(2 * time.Minute)
		alone := w.newCollector(nil)
		alone.cfg.Log = w.newLog(nil) // No peer has the block in its cache.
		if err := alone.applyRules(w.ctx); errors.Is(err, api.Code_CORRUPT) != touched {
			t.Errorf("the pass gave %v", err)
		}
		for path, stays := range map[string]bool{"/s/a": touched, "/s/b": false} {
			_, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, path)
			if namespace.Absent(err) == stays {
				t.Errorf("%s should be there: %t", path, stays)
			}
		}
	})
}
