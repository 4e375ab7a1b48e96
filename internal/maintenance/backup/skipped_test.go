package backup_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// The servers have started without a block that the tail changes, so all that is written since is in the tail alone.
func TestABlockThatTheTailChangesDoesNotStopABackup(t *testing.T) {
	for name, spoil := range map[string]func(*world, string, *block.Ref){
		"missing": func(w *world, key string, _ *block.Ref) { w.must(EveryCopy(w.Store).Delete(w.t.Context(), key)) },
		"damaged": func(w *world, _ string, ref *block.Ref) { w.Flip(ref) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
				w.Do("mkdir /d; put /d/old")
				Checkpoint()
				w.Do("mkdir /sound")
				Pass(time.Minute)
				dir, err := w.Reader().Lookup(w.Latest().Root, "/d")
				w.must(err)
				key, _ := w.placeOf(dir.Children.Ref())
				pack, err := w.Store.Get(t.Context(), key, objstore.Range{})
				w.must(err)
				w.Do("put /d/new; mv /d/old /out")
				w.Kill()
				spoil(w, key, dir.Children.Ref())
				Pass(time.Minute)
				w.Node = w.Lead("b", commit.Options{})
				Pass(2 * time.Minute)
				w.fill("/sound/later")

				m, _, err := w.take(vault)
				if m == nil || m.Damaged == 0 || !errors.Is(err, api.Code_CORRUPT) {
					t.Fatalf("the backup gave %+v and %v", m, err)
				}
				restored := w.restore(vault, m.ID)
				Pass(2 * time.Minute)
				_, err = restored.Reader().Lookup(restored.Latest().Root, "/sound/later/large")
				w.must(err)
				if restored.Latest().Damage == nil {
					t.Error("the restored tree does not say that it lacks the block")
				}

				w.must(EveryCopy(w.Store).Put(t.Context(), key, pack))
				w.must(EveryCopy(restored.Store).Put(t.Context(), key, pack))
				Pass(2 * time.Minute)
				restored.wantSound(w.Paths())
			})
		})
	}
}
