package backup_test

import (
	"context"
	"iter"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// lingeringMarker is a store in which a GET still finds a backup's marker after it has been deleted.
type lingeringMarker struct{ objstore.Store }

func (s lingeringMarker) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, "backups-begun/") {
		return nil, nil
	}
	return s.Store.Get(ctx, key, r)
}

// One prune removes the marker of a backup, which finishes while that lingers. A second looks for markers in between, and finds none.
func TestASecondPruneKeepsABackupThatFinishesAsItIsBeingStopped(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/new")
		var prunes sync.WaitGroup
		slow := backup.NewCopier(w.Store, lingeringMarker{vault})
		slow.Confirm = func() error {
			time.Sleep(time.Minute)
			removed := make(chan struct{})
			prunes.Go(func() { _, _ = w.prune(beforeDelete{vault, sync.OnceFunc(func() { close(removed) })}, 2) })
			time.Sleep(35 * time.Second)
			prunes.Go(func() { _, _ = w.prune(vault, 2) })
			<-removed
			time.Sleep(50 * time.Second)
			return nil
		}
		m, err := slow.Take(w.t.Context(), w.Register.Root(), func(*api.Damage) {})
		w.must(err)
		prunes.Wait()
		time.Sleep(time.Minute)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

// beforeGivingUp is a store that calls do before it stores the record of a backup that is given up.
type beforeGivingUp struct {
	objstore.Store
	do func()
}

func (s beforeGivingUp) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "backups-given-up/") {
		s.do()
	}
	return s.Store.Put(ctx, key, data)
}

// A late manifest lands just as one prune gives its backup up. A second prune lists it first, and would keep only that one.
func TestAPruneDoesNotCountABackupThatAnotherIsGivingUp(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		paths := w.Paths()
		w.fill("/new")
		var prunes sync.WaitGroup
		_, _, _ = w.take(beforeManifest{vault, func() {
			land := make(chan struct{})
			prunes.Go(func() {
				_, _ = w.prune(beforeGivingUp{vault, sync.OnceFunc(func() {
					close(land)
					prunes.Go(func() {
						_, _ = backup.Prune(w.t.Context(), vault, backup.PruneOptions{Keep: 1, Settle: 45 * time.Second})
					})
					time.Sleep(50 * time.Second)
				})}, 1)
			})
			<-land
		}})
		prunes.Wait()
		time.Sleep(time.Minute)
		w.restore(vault, "").wantSound(paths)
	})
}

// unlisting is a store whose listings leave out one object.
type unlisting struct {
	objstore.Store
	key string
}

func (s unlisting) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix, after) {
			if object.Key != s.key && !yield(object, err) {
				return
			}
		}
	}
}

func TestAPruneDoesNotGiveUpABackupWhoseManifestIsListedLate(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/new")
		m, _, err := w.take(vault)
		w.must(err)
		_, _ = w.prune(unlisting{vault, "backups/" + m.ID}, 2)
		time.Sleep(time.Minute)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}
