package backup_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A last backup is taken, and restored at once. The listing may not show it yet.
func TestARestoreChoosesTheBackupThatHasJustFinished(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		for i := range 3 {
			w.Do("mkdir /later%d", i)
			last, _, err := w.take(vault)
			w.must(err)
			chosen, err := backup.NewCopier(vault, hostile()).Choose(w.t.Context(), "")
			w.must(err)
			if chosen.ID != last.ID {
				w.t.Errorf("it chose version %d, and version %d has been backed up", chosen.Version, last.Version)
			}
		}
	})
}

// lateStore hides every new object for a while, but for the manifests.
type lateStore struct {
	objstore.Store
	stored *sync.Map // It has the time of each key's Put.
	delay  time.Duration
}

func (s *lateStore) Put(ctx context.Context, key string, data []byte) error {
	s.stored.Store(key, time.Now())
	return s.Store.Put(ctx, key, data)
}

func (s *lateStore) hides(key string) bool {
	at, _ := s.stored.Load(key)
	when, _ := at.(time.Time)
	return !strings.HasPrefix(key, "backup") && time.Since(when) < s.delay
}

func (s *lateStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if s.hides(key) {
		return nil, objstore.ErrMissing
	}
	return s.Store.Get(ctx, key, r)
}

func (s *lateStore) Head(ctx context.Context, key string) (objstore.Object, error) {
	if s.hides(key) {
		return objstore.Object{}, objstore.ErrMissing
	}
	return s.Store.Head(ctx, key)
}

func TestWhatABackupHasJustStoredIsNotTakenForLost(t *testing.T) {
	take := func(w *world, vault *lateStore) {
		c := backup.NewCopier(w.Store, &lateStore{Store: vault.Store, stored: vault.stored}) // Its gateway shows them at once.
		c.Quick, c.Settle = true, 0
		_, err := c.Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) { w.t.Error(d) })
		w.must(err)
	}
	for name, read := range map[string]func(*world, *lateStore){
		"by a reader that began before it": func(w *world, vault *lateStore) {
			var following sync.WaitGroup
			defer following.Wait()
			following.Go(func() {
				time.Sleep(backup.DefaultSettle - 5*time.Second)
				take(w, vault)
			})
			m, err := backup.NewCopier(vault, nil).Choose(w.t.Context(), "")
			w.must(err)
			files, err := m.Files(w.t.Context(), vault, "")
			w.must(err)
			_, err = files.Lookup("/new/000")
			w.must(err)
		},
		"by a repair": func(w *world, vault *lateStore) {
			take(w, vault)
			key, offset := w.placeOf(w.bodyOf("/new/000"))
			FlipBit(w.t, w.Store, key, offset)
			check := func(observe func(*api.CheckReport)) error {
				for _, d := range w.damage() {
					observe(&api.CheckReport{Report: &api.CheckReport_Damage{Damage: d}})
				}
				return nil
			}
			tell := func(_ string, _ bool, err error) error { return err }
			w.must(backup.NewCopier(vault, w.Store).RepairAll(w.t.Context(), backup.DefaultSettle, check, tell))
			if found := w.damage(); len(found) > 0 {
				w.t.Errorf("a check still finds %v", found)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				calm := func() objstore.Store { return objstore.Retry(fakestore.NewInProcess(fakestore.Faults{}, 1)) }
				w, vault := start(t, calm(), commitlog.NewRoot()), &lateStore{calm(), new(sync.Map), backup.DefaultSettle - time.Second}
				w.fill("/old")
				take(w, vault)
				w.fill("/new")
				Checkpoint()
				Pass(time.Minute)
				read(w, vault)
			})
		})
	}
}
