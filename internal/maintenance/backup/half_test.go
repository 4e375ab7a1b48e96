package backup_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestACheckFindsDamageInTheSecondHalfOfACatalogPack(t *testing.T) {
	known.Bug(t)
	synctest.Test(t, func(t *testing.T) {
		w := start(t, hostile(), commitlog.NewRoot())
		w.fill("/a")
		Checkpoint()
		w.stopCheckpoints()
		top := w.Latest().Checkpoint.Catalog
		key := w.Register.Root().Tree.Copies(top.Pack)[0]
		Pass(time.Minute)
		pack, err := w.Store.Get(t.Context(), key, objstore.Range{})
		w.must(err)
		pack = bytes.Clone(pack)
		pack[(len(pack)-len(block.PackHeader))/2+int(top.Offset+top.Length/2)] ^= 1
		w.must(w.Store.Put(t.Context(), key, pack))
		Pass(time.Minute)
		w.wantOnlySpared(key)
	})
}
