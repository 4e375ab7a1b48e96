package backup_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// slowDelete is a store that calls before when it is asked to delete one key, and then waits as a failing store would.
type slowDelete struct {
	objstore.Store
	key    string
	before func()
	wait   time.Duration
}

func (s *slowDelete) Delete(ctx context.Context, keys ...string) error {
	if slices.Contains(keys, s.key) && s.before != nil { // Other batches are deleted side by side.
		before := s.before
		s.before = nil
		before()
		select {
		case <-time.After(s.wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.Store.Delete(ctx, keys...)
}

// Only the oldest backup has a file. While a prune is deleting that, a backup begins that needs the file again, as after a restore from history.
func TestABackupThatBeginsDuringAPruneHasNoHoles(t *testing.T) {
	for _, wait := range []time.Duration{0, 20 * time.Second, 55 * time.Second, 5 * time.Minute} {
		t.Run(wait.String(), func(t *testing.T) {
			withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
				old := w.Register.Root()
				w.fill("/7")
				Checkpoint()
				_, _, err := w.take(vault)
				w.must(err)

				finished := make(chan *backup.Manifest)
				store := &slowDelete{Store: vault, key: chunks[7], wait: wait, before: func() {
					go func() {
						m, err := backup.NewCopier(w.Store, vault).Take(w.t.Context(), old, func(*api.Damage) {})
						if err != nil {
							w.t.Errorf("the backup gave %v", err)
						}
						finished <- m
					}()
				}}
				if _, err := w.prune(store, 1); !errors.Is(err, api.Code_CONFLICT) {
					w.must(err)
				}
				m := <-finished
				Pass(time.Minute)
				w.restore(vault, m.ID).wantSound(w.Paths())

				_, err = w.prune(vault, 1)
				w.must(err)
				Pass(time.Minute)
				for object := range vault.List(w.t.Context(), "prunes-begun/", "") {
					w.t.Errorf("%s is left, and would slow the next backup", object.Key)
				}
			})
		})
	}
}
