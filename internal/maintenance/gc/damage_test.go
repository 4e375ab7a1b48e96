package gc

import (
	"errors"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestCollectionSparesAllUntilADamagedDirectoryIsGone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Root, "/a")
		w.must(err)
		ref := found.Children.Ref()
		committest.FlipBit(t, w.store, w.log.BlockStore.Layout.Pack(ref.Pack), int(ref.Offset+ref.Length-1))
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
