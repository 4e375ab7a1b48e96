package backup_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestARestoreStopsAtARottenPackAndCanKeepTheRestOfIt(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		key, offset := w.placeOf(w.bodyOf("/7/019"))
		FlipBit(w.t, vault, key, offset)
		Pass(time.Minute)
		m, err := backup.Open(w.t.Context(), vault, "")
		w.must(err)
		place := hostile()
		if _, err := backup.NewCopier(vault, place).Restore(w.t.Context(), m); !errors.Is(err, api.Code_CORRUPT) {
			w.t.Errorf("the first restore gave %v", err)
		}
		copier := backup.NewCopier(vault, place)
		copier.Lost = func(error) error { return nil }
		root, err := copier.Restore(w.t.Context(), m)
		w.must(err)
		Pass(time.Minute)
		if found := start(w.t, place, root).damage(); len(found) != 1 || found[0].GetPath() != "/7/019" {
			w.t.Errorf("the restored tree has the damage %v", found)
		}
	})
}

func TestWithinAMonthABackupReplacesWhatHasRotted(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		key, offset := w.placeOf(w.bodyOf("/7/019"))
		FlipBit(w.t, vault, key, offset)
		FlipBit(w.t, vault, chunks[3], 5)
		var rotten uint64
		for week := 1; week <= 5; week++ {
			Pass(time.Minute)
			ahead := time.Duration(week) * 7 * 24 * time.Hour
			w.Node = w.Lead(fmt.Sprint("week", week), commit.Options{Now: func() time.Time { return time.Now().Add(ahead) }})
			w.fill(fmt.Sprint("/week", week))
			m, copier, err := w.take(vault)
			w.must(err)
			if copier.Reread.Load() == m.Objects {
				w.t.Errorf("one backup has read all %d objects again", m.Objects)
			}
			rotten += copier.Rotten.Load()
		}
		Pass(time.Minute)
		m, err := backup.Open(w.t.Context(), vault, "")
		w.must(err)
		if _, err := backup.NewCopier(vault, hostile()).Restore(w.t.Context(), m); err != nil || rotten != 2 {
			w.t.Errorf("%d objects were replaced, and the restore gave %v", rotten, err)
		}
	})
}
