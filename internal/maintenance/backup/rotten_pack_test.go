package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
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

func TestABackupThatReadsAllBackReplacesWhatHasRotted(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		key, offset := w.placeOf(w.bodyOf("/7/019"))
		FlipBit(w.t, vault, key, offset)
		FlipBit(w.t, vault, chunks[17], 5)
		Pass(time.Minute)
		copier := backup.NewCopier(w.Store, vault)
		copier.Full, copier.ReadBack = true, true
		m, err := copier.Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) { w.t.Error(d) })
		w.must(err)
		Pass(time.Minute)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

func TestAPruneDeletesNothingIfWhatItKeepsHasRotted(t *testing.T) {
	for _, of := range []string{"chunk", "pack", "chunk, and the older backup has lost its list"} {
		withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
			older, err := backup.Open(w.t.Context(), vault, "")
			w.must(err)
			key, offset := w.fill("/new"), 0
			Checkpoint()
			if of == "pack" {
				key, offset = w.placeOf(w.bodyOf("/new/019"))
			}
			_, _, err = w.take(vault)
			w.must(err)
			Pass(time.Minute)
			FlipBit(w.t, vault, key, offset)
			if strings.HasSuffix(of, "list") {
				w.must(vault.Delete(w.t.Context(), "backup-lists/"+older.ID+"/00000000"))
			}
			if _, err := w.prune(vault, 1); !errors.Is(err, api.Code_CORRUPT) || !strings.Contains(err.Error(), key) {
				w.t.Errorf("with a rotten %s, the prune gave %v", of, err)
			}
			if !has(w.t, vault, "backups/"+older.ID) {
				w.t.Errorf("with a rotten %s, the older backup has gone", of)
			}
		})
	}
}

// Later backups would take the object for sound by its size, if they had not been told.
func TestNoBackupIsCompleteWhileAnObjectIsBadInTheTreeAndThePlace(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		FlipBit(w.t, vault, chunks[17], 5)
		FlipBit(w.t, w.Store, chunks[17], 5)
		for i := range 3 {
			Pass(time.Minute)
			w.Do("mkdir /later%d", i)
			copier := backup.NewCopier(w.Store, vault)
			copier.ReadBack = i == 0
			m, err := copier.Take(w.t.Context(), w.Register.Root(), func(*api.Damage) {})
			if !errors.Is(err, api.Code_CORRUPT) || m == nil || m.Damaged != 1 {
				w.t.Fatalf("backup %d gave %+v and %v", i, m, err)
			}
		}
		FlipBit(w.t, w.Store, chunks[17], 5)
		Pass(time.Minute)
		w.Do("mkdir /mended")
		m, _, err := w.take(vault)
		w.must(err)
		Pass(time.Minute)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

func TestAPackThatThePlaceHasLostIsNotReplacedByADamagedOne(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		key, offset := w.placeOf(w.bodyOf("/7/019"))
		FlipBit(w.t, w.Store, key, offset)
		w.must(vault.Delete(w.t.Context(), key))
		Pass(time.Minute)
		if _, _, err := w.take(vault); !errors.Is(err, api.Code_CORRUPT) {
			w.t.Errorf("the backup gave %v", err)
		}
		Pass(time.Minute)
		if has(w.t, vault, key) {
			w.t.Error("the damaged pack is in the place, under its own key")
		}
	})
}

func TestABackupThatHasLostItsIndexIsRestoredWhole(t *testing.T) {
	for _, lost := range []string{"backup-lists/", "backup-index/"} {
		withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
			w.DoOps(&api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "kept"}}})
			w.fill("/3")
			w.Do("rm /4/large")
			m, _, err := w.take(vault)
			w.must(err)
			Pass(time.Minute)
			for object, err := range vault.List(w.t.Context(), lost, "") {
				w.must(err)
				w.must(vault.Delete(w.t.Context(), object.Key))
			}
			Pass(time.Minute)
			w.restore(vault, m.ID).wantSound(w.Paths())
		})
	}
}

func TestABackupOutlastsARottedManifest(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		m, err := backup.Open(w.t.Context(), vault, "")
		w.must(err)
		FlipBit(w.t, vault, "backups/"+m.ID, 30)
		Pass(time.Minute)
		w.restore(vault, "").wantSound(w.Paths())

		w.must(vault.Delete(w.t.Context(), "backups/"+m.ID)) // A prune begins so.
		Pass(time.Minute)
		if _, err := backup.Open(w.t.Context(), vault, m.ID); err == nil {
			w.t.Error("the spare has brought back a backup that was deleted")
		}
	})
}

func TestAPruneNeedsOneSoundCopyOfAnObject(t *testing.T) {
	for rotted, want := range map[int]error{1: nil, 2: api.Code_CORRUPT} {
		withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
			w.fill("/new")
			m, _, err := w.take(vault)
			w.must(err)
			root, err := commitlog.DecodeRoot(m.Root)
			w.must(err)
			Pass(time.Minute)
			for _, key := range m.Tree.Copies(root.Head.Pack())[:rotted] {
				FlipBit(w.t, vault, key, 40)
			}
			Pass(time.Minute)
			if _, err := w.prune(vault, 1); !errors.Is(err, want) {
				w.t.Errorf("with %d rotted copies the prune gave %v", rotted, err)
			}
			if want == nil {
				w.restore(vault, "").wantSound(w.Paths())
			}
		})
	}
}

// headless is a store that answers no HEAD of one object, though it answers a GET.
type headless struct {
	objstore.Store
	key string
}

func (s headless) Head(ctx context.Context, key string) (objstore.Object, error) {
	if key == s.key {
		return objstore.Object{}, objstore.ErrMissing
	}
	return s.Store.Head(ctx, key)
}

func TestABackupNeverDropsACompactedPackInSilence(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/a")
		w.collect()
		_, _, err := w.take(vault)
		w.must(err)
		body := w.bodyOf("/a/019")
		w.thin("/a", 0, 14, body)
		key, _ := w.placeOf(body)
		Pass(time.Minute)
		_, err = backup.NewCopier(headless{w.Store, key}, vault).Take(w.t.Context(), w.Register.Root(), func(*api.Damage) {})
		Pass(time.Minute)
		if err == nil && !has(w.t, vault, key) {
			w.t.Error("the backup has succeeded without the pack")
		}
	})
}
