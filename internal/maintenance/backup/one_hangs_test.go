package backup_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// eachHungCopy runs a test for each copy of a commit and of a pack of the catalog, with a store that never answers for it.
func eachHungCopy(t *testing.T, test func(w *world, store objstore.Store, hung, other string)) {
	packs := map[string]func(*world) block.PackID{
		"commit":  func(w *world) block.PackID { return w.Register.Root().Head.Pack() },
		"catalog": func(w *world) block.PackID { return w.Latest().Checkpoint.Catalog.Pack },
	}
	for kind, pack := range packs {
		for which := range 2 {
			t.Run(fmt.Sprint(kind, which), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := withTail(t)
					keys := w.Register.Root().Tree.Copies(pack(w))
					test(w, hangingKey{w.Store, keys[which]}, keys[which], keys[1-which])
				})
			})
		}
	}
}

func TestABackupTakesTheOtherCopyOfOneThatHangs(t *testing.T) {
	eachHungCopy(t, func(w *world, store objstore.Store, hung, _ string) {
		paths, vault, told := w.Paths(), hostile(), false
		w.Kill()
		m, err := backup.NewCopier(store, vault).Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) {
			told = true
			if !d.GetSpared() || d.GetMissing() || !strings.Contains(d.GetDetail(), hung) {
				w.t.Errorf("the backup reports {%v}", d)
			}
		})
		w.must(err)
		if !told {
			w.t.Errorf("the backup does not say that it lacks %s", hung)
		}
		restored := w.restore(vault, m.ID)
		Pass(2 * time.Minute)
		restored.repairAll(hostile())
		restored.wantSound(paths)
	})
}

func TestABackupFailsIfTheOnlyGoodCopyHangs(t *testing.T) {
	eachHungCopy(t, func(w *world, store objstore.Store, _, other string) {
		w.Kill()
		w.must(w.Store.Put(w.t.Context(), other, []byte("damaged")))
		Pass(time.Minute)
		m, err := backup.NewCopier(store, hostile()).Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) { w.t.Error(d) })
		if m != nil || api.CodeOf(err) != api.Code_UNAVAILABLE {
			w.t.Errorf("the backup gives %v, %v", m, err)
		}
	})
}

func TestACheckCoversAllElseWhileOneCopyHangs(t *testing.T) {
	eachHungCopy(t, func(w *world, store objstore.Store, hung, other string) {
		key, offset := w.placeOf(w.bodyOf("/a/019"))
		FlipBit(w.t, w.Store, key, offset)
		Pass(time.Minute)
		blamed := map[string]bool{}
		err := w.check(w.t.Context(), store, func(d *api.Damage) { blamed[d.GetObject()] = true })
		if !errors.Is(err, objstore.ErrUnanswered) || !strings.Contains(err.Error(), hung) {
			w.t.Errorf("the check gives %v", err)
		}
		if !blamed[key] || blamed[hung] || blamed[other] {
			w.t.Errorf("the check blames %v, and %s is damaged", blamed, key)
		}
	})
}

// The check had the time, and what it did not get to may be lost.
func TestAnObjectThatCutsACheckShortStopsARecoveryAndAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := withTail(t)
		key, _ := w.placeOf(w.bodyOf("/a/019"))
		w.Kill()
		for _, accept := range []bool{false, true} {
			cfg := recovery.Config{Store: hangingKey{w.Store, key}, CheckFor: 2 * time.Hour, AcceptLoss: accept, Damage: func(d *api.Damage) { t.Error(d) }}
			unchecked, err := recovery.CheckCopy(t.Context(), cfg, w.Register.Root())
			if accept != (err == nil && len(unchecked) > 0) || accept == errors.Is(err, objstore.ErrUnanswered) {
				t.Errorf("a move that accepts loss (%v) gives %v, %v", accept, unchecked, err)
			}
			plan, err := recovery.Survey(t.Context(), cfg)
			if accept != (err == nil && len(plan.Unchecked) > 0) || accept == errors.Is(err, objstore.ErrUnanswered) {
				t.Errorf("a recovery that accepts loss (%v) gives %v, %v", accept, plan, err)
			}
		}
	})
}
