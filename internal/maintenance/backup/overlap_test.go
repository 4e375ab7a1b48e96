package backup_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A slow backup has copied everything when another is taken, and the place is pruned. Its objects are older than the newest manifest.
func TestABackupThatAPruneOverlapsDoesNotSucceedWithHoles(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/brief")
		slow := backup.NewCopier(w.Store, vault)
		slow.Confirm = func() error {
			w.fill("/brief")
			if _, _, err := w.take(vault); err != nil {
				return err
			}
			_, err := w.prune(vault, 1)
			return err
		}
		if _, err := slow.Take(w.t.Context(), w.Register.Root(), func(*api.Damage) {}); !errors.Is(err, api.Code_CONFLICT) {
			w.t.Errorf("the slow backup gave %v", err)
		}
		m, _, err := w.take(vault)
		w.must(err)
		_, err = w.prune(vault, 2)
		w.must(err)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

// The prune takes the backup for abandoned, but the store goes on showing its marker, so it finishes.
func TestAPruneKeepsABackupThatFinishesAsItIsBeingStopped(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/brief")
		copied, finish, finished := make(chan struct{}), make(chan struct{}), make(chan *backup.Manifest)
		slow := backup.NewCopier(w.Store, vault)
		slow.Confirm = func() error {
			close(copied)
			<-finish
			return nil
		}
		go func() {
			m, _ := slow.Take(w.t.Context(), w.Register.Root(), func(*api.Damage) {})
			finished <- m
		}()
		<-copied
		paths := w.Paths()
		w.fill("/brief")
		_, _, err := w.take(vault)
		w.must(err)

		var m *backup.Manifest
		_, err = w.prune(beforeDelete{vault, sync.OnceFunc(func() {
			close(finish)
			m = <-finished
		})}, 2)
		w.must(err)
		Pass(time.Minute)
		w.restore(vault, m.ID).wantSound(paths)
	})
}

// beforeDelete is a store that calls do before each delete.
type beforeDelete struct {
	objstore.Store
	do func()
}

func (s beforeDelete) Delete(ctx context.Context, keys ...string) error {
	s.do()
	return s.Store.Delete(ctx, keys...)
}

// beforeManifest is a store that calls do before it stores a manifest.
type beforeManifest struct {
	objstore.Store
	do func()
}

func (s beforeManifest) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "backups/") {
		s.do()
	}
	return s.Store.Put(ctx, key, data)
}

// A backup has found its marker, and is then held up for minutes, while another is taken and the place is pruned.
func TestABackupWhoseManifestIsHeldUpDoesNotSucceedWithHoles(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		chunk := w.fill("/brief")
		_, _, err := w.take(beforeManifest{vault, func() {
			w.fill("/brief")
			Checkpoint()
			_, _, err := w.take(vault)
			w.must(err)
			_, err = w.prune(vault, 1)
			w.must(err)
		}})
		if missing := w.countMissing(vault, []string{chunk}); missing != 1 || !errors.Is(err, api.Code_CONFLICT) {
			w.t.Errorf("the backup lacks %d chunks, and gave %v", missing, err)
		}
	})
}

// The manifest lands after a whole prune. The backup does nothing more that could help, as if it had been killed.
func TestABackupThatAPruneHasOvertakenIsNotListedAsSound(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/brief")
		_, _, _ = w.take(beforeManifest{vault, func() {
			w.fill("/brief")
			Checkpoint()
			_, _, err := w.take(vault)
			w.must(err)
			_, err = w.prune(vault, 1)
			w.must(err)
		}})
		time.Sleep(time.Minute)
		listed, err := backup.List(w.t.Context(), vault)
		w.must(err)
		if len(listed) != 1 {
			w.t.Fatal("the backup that failed, and lacks a chunk, is listed as any other")
		}
		for object, err := range vault.List(w.t.Context(), "backups/", "") {
			w.must(err)
			id := strings.TrimPrefix(object.Key, "backups/")
			if _, err := backup.Open(w.t.Context(), vault, id); (err == nil) != (id == listed[0].ID) {
				w.t.Errorf("opening backup %s gave %v", id, err)
			}
		}
		_, err = w.prune(vault, 2)
		w.must(err)
		w.restore(vault, listed[0].ID).wantSound(w.Paths())
	})
}

// beforePruneBegins is a store that calls do before it stores the marker of a prune.
type beforePruneBegins struct {
	objstore.Store
	do func()
}

func (s beforePruneBegins) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "prunes-begun/") {
		s.do()
	}
	return s.Store.Put(ctx, key, data)
}

// While a slow prune checks what it keeps, a backup succeeds that needs an old file again. A second prune removes that backup's marker.
func TestASlowPruneKeepsABackupWhoseMarkerAnotherHasRemoved(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		old := w.Register.Root()
		w.fill("/7")
		Checkpoint()
		_, _, err := w.take(vault)
		w.must(err)

		var m *backup.Manifest
		_, err = w.prune(beforePruneBegins{vault, sync.OnceFunc(func() {
			taken, err := backup.NewCopier(w.Store, vault).Take(w.t.Context(), old, func(*api.Damage) {})
			w.must(err)
			m = taken
			_, err = w.prune(vault, 3)
			w.must(err)
		})}, 1)
		w.must(err)
		Pass(time.Minute)
		listed, err := backup.List(w.t.Context(), vault)
		w.must(err)
		_, err = vault.Head(w.t.Context(), "backups/"+m.ID)
		if err == nil && len(listed) == 1 {
			w.t.Error("a backup that had succeeded was given up as unfinished")
		}
		for _, m := range listed {
			w.restore(vault, m.ID).wantSound(w.Paths())
		}
	})
}
