package backup_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// flickering is a store whose packs are so new that they come and go. Every second HEAD of each misses it.
type flickering struct {
	objstore.Store
	shown *sync.Map
}

func (s flickering) Head(ctx context.Context, key string) (objstore.Object, error) {
	if _, shown := s.shown.LoadAndDelete(key); shown && strings.HasPrefix(key, "packs/") {
		return objstore.Object{}, objstore.ErrMissing
	}
	s.shown.Store(key, true)
	return s.Store.Head(ctx, key)
}

func TestABackupOfADamagedTreeHasThePacksThatComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/damaged")
		Checkpoint()
		w.fill("/sound")
		Checkpoint()
		Pass(time.Minute)
		dir, err := w.Reader().Lookup(w.Latest().Checkpoint.Root, "/damaged")
		w.must(err)
		key, _ := w.placeOf(w.bodyOf("/sound/019"))
		w.Flip(dir.Children.Ref())
		Pass(time.Minute)

		m, err := backup.NewCopier(flickering{w.Store, new(sync.Map)}, vault).Take(t.Context(), w.Register.Root(), func(*api.Damage) {})
		if m == nil || m.Damaged != 1 {
			t.Fatalf("the backup gave %+v and %v", m, err)
		}
		place := hostile()
		_, err = backup.NewCopier(vault, place).Restore(t.Context(), m)
		w.must(err)
		if w.countMissing(place, []string{key}) > 0 {
			t.Error("the backup lacks a sound pack, and did not say so")
		}
	})
}

// The catalog keeps a pack until a collection finds it dead. A check does not look for such a one, so it could not be repaired either.
func TestALostPackThatNothingNeedsDoesNotMakeABackupIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/first")
		Checkpoint()
		pack := w.Latest().Checkpoint.Catalog.Pack
		w.fill("/second")
		Checkpoint()
		w.Lose(pack)
		Pass(time.Minute)
		w.wantSound(w.Paths())

		m, _, err := w.take(vault)
		w.must(err)
		restored := w.restore(vault, m.ID)
		restored.collect()
		restored.wantSound(w.Paths())
	})
}

// The walk has read the pack, and the store no longer shows it when it is to be copied.
func TestABackupThatLacksAPackThatItHasReadSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		Checkpoint()
		Pass(time.Minute)
		key, _ := w.placeOf(w.bodyOf("/a/019"))

		var named []string
		m, err := backup.NewCopier(hiding{w.Store, key}, vault).Take(t.Context(), w.Register.Root(), func(d *api.Damage) { named = append(named, d.GetObject()) })
		if m == nil || m.Damaged == 0 || !errors.Is(err, api.Code_CORRUPT) || !slices.Contains(named, key) {
			t.Errorf("the backup lacks %s, named %q, and gave %v", key, named, err)
		}
	})
}
