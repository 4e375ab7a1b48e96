package backup_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func (w *world) bodyOf(path string) *block.Ref {
	found, err := w.Reader().Lookup(w.Latest().Checkpoint.Root, path)
	w.must(err)
	return found.Body
}

func (w *world) prune(vault objstore.Store, keep int) (*backup.Pruned, error) {
	return backup.Prune(w.t.Context(), vault, backup.PruneOptions{Keep: keep, Settle: time.Minute})
}

// The rest of a damaged pack is saved too, and must not stand in for the pack once that has been put back.
func TestABackupOfADamagedTreeHasTheRestAndSpoilsNoOther(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/new")
		Checkpoint()
		Pass(time.Minute)
		body := w.bodyOf("/new/019")
		w.Flip(body)
		Pass(time.Minute)
		damaged, _, err := w.take(vault)
		if !errors.Is(err, api.Code_CORRUPT) || damaged == nil || damaged.Damaged != 1 {
			w.t.Fatalf("the backup gave %+v and %v", damaged, err)
		}
		pruned, err := w.prune(vault, 1)
		w.must(err)
		if len(pruned.Backups) > 0 {
			w.t.Error("the only backup of a sound tree was pruned")
		}
		restored := w.restore(vault, damaged.ID)
		Pass(time.Minute)
		found := restored.damage()
		if len(found) != 1 || found[0].GetPath() != "/new/019" {
			w.t.Errorf("the restored tree has the damage %v", found)
		}

		w.Flip(body)
		Pass(time.Minute)
		w.Do("mkdir /later")
		_, _, err = w.take(vault)
		w.must(err)
		pruned, err = w.prune(vault, 1)
		w.must(err)
		if len(pruned.Backups) != 2 {
			w.t.Errorf("%d backups were pruned", len(pruned.Backups))
		}
		w.restore(vault, "").wantSound(w.Paths())
	})
}

func TestACatalogBlockWithAGoodSpareCostsABackupNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		Checkpoint()
		Pass(time.Minute)
		w.Flip(w.Latest().Checkpoint.Catalog)
		Pass(time.Minute)
		if found := w.damage(); len(found) != 1 || !found[0].GetSpared() {
			t.Errorf("a check found %v", found)
		}
		m, _, err := w.take(vault)
		w.must(err)
		if got := w.restore(vault, m.ID).Paths(); len(got) != len(w.Paths()) {
			t.Errorf("the restored tree has %q", got)
		}
	})
}

func TestAPruneDeletesNothingIfWhatItKeepsLacksAnObject(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		chunk := w.fill("/new")
		_, _, err := w.take(vault)
		w.must(err)
		w.must(vault.Delete(w.t.Context(), chunk))
		if _, err := w.prune(vault, 1); !errors.Is(err, api.Code_CORRUPT) || !strings.Contains(err.Error(), chunk) {
			w.t.Errorf("the prune gave %v", err)
		}
		Pass(time.Minute)
		if all, err := backup.List(w.t.Context(), vault); err != nil || len(all) != 2 {
			w.t.Errorf("%d backups are left: %v", len(all), err)
		}
	})
}

// Two trees take their first backups together, so that neither sees the other's.
func TestAPruneRefusesAPlaceThatTwoTreesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vault := hostile()
		var w *world
		for range 2 {
			w = start(t, hostile(), commitlog.NewRoot())
			w.fill("/a")
			_, _, err := w.take(unlisted{vault})
			w.must(err)
		}
		if _, err := w.prune(vault, 1); !errors.Is(err, api.Code_CONFLICT) {
			t.Errorf("the prune gave %v", err)
		}
	})
}

// unlisted is a store whose listings show nothing yet.
type unlisted struct{ objstore.Store }

func (unlisted) List(context.Context, string, string) iter.Seq2[objstore.Object, error] {
	return func(func(objstore.Object, error) bool) {}
}

func TestARestoreCanGoOnPastARottenObject(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		FlipBit(w.t, vault, chunks[7], 0)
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
		if found := start(w.t, place, root).damage(); len(found) != 1 || found[0].GetPath() != "/7/large" {
			w.t.Errorf("the restored tree has the damage %v", found)
		}
	})
}

func TestABackupWhoseLeaseHasLapsedWritesNoManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		copier := backup.NewCopier(w.Store, vault)
		copier.Confirm = func() error { return api.Code_EXPIRED }
		_, err := copier.Take(t.Context(), w.Register.Root(), func(*api.Damage) {})
		Pass(time.Minute)
		if all, _ := backup.List(t.Context(), vault); !errors.Is(err, api.Code_EXPIRED) || len(all) > 0 {
			t.Errorf("it gave %v, and %d backups are listed", err, len(all))
		}
	})
}

// counting counts the requests about single chunks.
type counting struct {
	objstore.Store
	asked *atomic.Int64
}

func (s counting) Head(ctx context.Context, key string) (objstore.Object, error) {
	if strings.HasPrefix(key, "data/") {
		s.asked.Add(1)
	}
	return s.Store.Head(ctx, key)
}

// If a backup's time grows with the tree, daily backups come to overlap, and leave no time for a prune.
func TestABackupsWorkFollowsWhatHasChanged(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		w.fill(fmt.Sprint("/", len(chunks)))
		var asked atomic.Int64
		_, err := backup.NewCopier(counting{w.Store, &asked}, counting{vault, &asked}).Take(w.t.Context(), w.Register.Root(), func(*api.Damage) {})
		w.must(err)
		if asked.Load() >= int64(len(chunks)) {
			w.t.Errorf("one chunk is new, and the backup asked about chunks %d times", asked.Load())
		}
	})
}

// The damaged directory keeps the first backup from seeing that a file in it is damaged too. Then both packs are put back.
func TestDamageBeneathDamageSpoilsNoLaterBackup(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, _ []string) {
		w.fill("/new")
		Checkpoint()
		Pass(time.Minute)
		body := w.bodyOf("/new/019")
		top := w.Latest().Checkpoint.Root.Children.Ref()
		flipBoth := func() {
			w.Flip(body)
			w.Flip(top)
			Pass(time.Minute)
		}
		flipBoth()
		if _, _, err := w.take(vault); !errors.Is(err, api.Code_CORRUPT) {
			w.t.Fatalf("the backup of the damaged tree gave %v", err)
		}
		flipBoth()
		w.Do("mkdir /later")
		m, _, err := w.take(vault)
		w.must(err)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

func TestARottenManifestHidesNoOtherBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/first")
		rotten, _, err := w.take(vault)
		w.must(err)
		Pass(time.Minute)
		FlipBit(t, vault, "backups/"+rotten.ID, 0)
		FlipBit(t, vault, "backup-lists/"+rotten.ID+"/manifest", 0)

		w.collect()
		w.fill("/a")
		w.collect()
		body := w.bodyOf("/a/019")
		w.thin("/a", 0, 14, body)
		sound, _, err := w.take(vault)
		w.must(err)
		w.thin("/a", 14, 19, body)
		all, err := backup.List(t.Context(), vault)
		if len(all) != 1 || all[0].ID != sound.ID || !errors.Is(err, api.Code_CORRUPT) {
			t.Errorf("the list has %d backups, and the error %v", len(all), err)
		}
		if _, err := w.prune(vault, 1); !errors.Is(err, api.Code_CORRUPT) {
			t.Errorf("the prune gave %v", err)
		}

		key, offset := w.placeOf(body)
		FlipBit(t, w.Store, key, offset)
		Pass(time.Minute)
		w.repairAll(vault)
		w.wantSound(w.Paths())
	})
}
