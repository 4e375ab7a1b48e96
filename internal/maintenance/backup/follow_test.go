package backup_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Only backups that the follower is pruning have a chunk. It comes back from history before its delete, or during it.
func TestAFollowersPruneSparesWhatItsNextBackupNeeds(t *testing.T) {
	for _, when := range []string{"before", "during"} {
		t.Run(when, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { reviveBesideAPrune(t, when) })
		})
	}
}

func reviveBesideAPrune(t *testing.T, when string) {
	w, vault := start(t, hostile(), commitlog.NewRoot()), objstore.Retry(fakestore.NewInProcess(fakestore.Calm(), 1))
	var version uint64
	revive := func() {
		if err := w.bringBack(version, "/a", "/a"); err != nil {
			t.Error(err)
		}
	}
	deleting := &slowDelete{Store: vault, wait: 55 * time.Second, before: revive}
	var place objstore.Store = deleting
	if when == "before" {
		place = beforePruneBegins{vault, func() {
			revive()
			Pass(3 * time.Minute)
		}}
	}
	ctx, stop := context.WithCancel(t.Context())
	taken := 0
	follower := backup.Follower{Store: place, Settle: 5 * time.Second, Pause: 15 * time.Second, KeepDays: 1}
	follower.Take = func(ctx context.Context, to objstore.Store) error {
		taken++
		switch taken {
		case 3:
			deleting.key = w.fill("/a")
			version = w.Latest().Number
		case 5:
			w.Do("rm /a/large")
		default:
			w.Do("mkdir /%d", taken)
		}
		copier := backup.NewCopier(w.Store, to)
		copier.Settle, copier.Followed = follower.Settle, true
		_, err := copier.Take(ctx, w.Register.Root(), func(d *api.Damage) { t.Error(d) })
		if copier.Vanished.Load() > 0 {
			t.Error("a backup has lost an object")
		}
		return err
	}
	follower.Pruned = func(_ *backup.Pruned, err error) {
		if err != nil {
			t.Error(err)
		}
		time.AfterFunc(3*time.Minute, stop)
	}
	if err := follower.Run(ctx); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	m, err := backup.Open(t.Context(), vault, "")
	w.must(err)
	restored := w.restore(vault, m.ID)
	_, err = restored.Reader().Lookup(restored.Latest().Root, "/a/large")
	w.must(err)
	restored.wantSound(restored.Paths())
}

// The walk passes over a block that the last backup has, also once compaction has moved it into a pack that is new.
func TestABackupChecksTheBlocksThatCompactionHasMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		w.collect()
		_, _, err := w.take(vault)
		w.must(err)
		body := w.bodyOf("/a/019")
		w.thin("/a", 0, 14, body)
		key, offset := w.placeOf(body)
		FlipBit(t, w.Store, key, offset)
		Pass(time.Minute)
		if m, _, err := w.take(vault); !errors.Is(err, api.Code_CORRUPT) || m == nil {
			t.Errorf("the backup gave %v", err)
		}
		Pass(time.Minute)
		if has(t, vault, key) {
			t.Error("the damaged pack was copied under its own key")
		}
	})
}

func TestWithinAMonthBackupsAskAboutEveryChunk(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		for i := range 200 {
			chunks = append(chunks, w.fill(fmt.Sprint("/more/", i)))
		}
		w.endUploads(vault)
		w.must(vault.Delete(w.t.Context(), chunks[200]))
		for week := 1; week <= 5; week++ {
			Pass(time.Minute)
			ahead := time.Duration(week) * 6 * 24 * time.Hour
			w.Node = w.Lead(fmt.Sprint("week", week), commit.Options{Now: func() time.Time { return time.Now().Add(ahead) }})
			w.fill(fmt.Sprint("/week", week))
			_, _, err := w.take(vault)
			w.must(err)
		}
		Pass(time.Minute)
		w.restore(vault, "").wantSound(w.Paths())
	})
}
