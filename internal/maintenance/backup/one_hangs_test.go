package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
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

// tricklingKey gives one object at a byte every 9 s.
type tricklingKey struct {
	objstore.Store
	key string
}

func (s tricklingKey) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	for i := int64(0); key == s.key && i < int64(len(data)); i++ {
		if !retry.Sleep(ctx, 9*time.Second) {
			return nil, ctx.Err()
		}
		objstore.Moved(ctx, i, i+1)
	}
	return data, err
}

func TestARecoveryGivesUpNoVersionForABlockThatTrickles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := withTail(t)
		key, _ := w.placeOf(w.Latest().Checkpoint.Root.Children.Ref())
		w.Kill()
		cfg := recovery.Config{Store: tricklingKey{w.Store, key}, AcceptLoss: true, Damage: func(d *api.Damage) { t.Error(d) }}
		plan, err := recovery.Survey(t.Context(), cfg)
		if err == nil && plan.Head.Number != w.Register.Root().Head.Number || err != nil && api.CodeOf(err) != api.Code_UNAVAILABLE {
			t.Errorf("a recovery of version %d gives %+v, %v", w.Register.Root().Head.Number, plan, err)
		}
	})
}

func TestARestoreTakesTheOtherCopyOfOneThatHangs(t *testing.T) {
	eachHungCopy(t, func(w *world, _ objstore.Store, hung, other string) {
		paths, vault := w.Paths(), hostile()
		m, _, err := w.take(vault)
		w.must(err)
		w.Kill()
		Pass(time.Minute)
		restored := w.restore(hangingKey{vault, hung}, m.ID)
		Pass(2 * time.Minute)
		restored.wantSound(paths)
		restored.Kill()

		w.must(vault.Delete(w.t.Context(), other))
		Pass(time.Minute)
		copier := backup.NewCopier(hangingKey{vault, hung}, hostile())
		copier.Lost = func(error) error { return nil }
		if _, err := copier.Restore(w.t.Context(), m); !errors.Is(err, objstore.ErrUnanswered) {
			w.t.Errorf("with no other copy, a restore gives %v", err)
		}
	})
}

func TestABackupThatLeftOutACopyServesLikeAnyOther(t *testing.T) {
	eachHungCopy(t, func(w *world, store objstore.Store, hung, other string) {
		ctx, paths, vault := w.t.Context(), w.Paths(), hostile()
		_, err := backup.NewCopier(store, vault).Take(ctx, w.Register.Root(), func(*api.Damage) {})
		w.must(err)
		_, err = w.prune(vault, 1)
		w.must(err)
		restored := w.restore(vault, "")
		Pass(2 * time.Minute)
		for _, d := range restored.damage() {
			if d.GetObject() != hung || !d.GetSpared() {
				w.t.Errorf("a check of the restored tree reports {%v}", d)
			}
		}
		restored.Kill()

		w.must(w.Store.Delete(ctx, hung, other))
		Pass(time.Minute)
		w.repairAll(vault)
		w.wantSound(paths)

		_, _, err = w.take(vault)
		w.must(err)
		_, err = w.prune(vault, 1)
		w.must(err)
		restored = w.restore(vault, "")
		Pass(2 * time.Minute)
		restored.wantSound(paths)
	})
}
