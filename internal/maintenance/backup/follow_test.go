package backup_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
// Or the follower's own last backup has it, and two of another follower have come after that.
func TestAFollowersPruneSparesWhatItsNextBackupNeeds(t *testing.T) {
	for _, when := range []string{"before", "during", "overtaken"} {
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
	if when != "during" {
		place = beforePruneBegins{vault, func() {
			revive()
			Pass(map[string]time.Duration{"before": 3 * time.Minute, "overtaken": 20 * time.Second}[when])
		}}
	}
	for i := 0; when == "overtaken" && i < 300; i++ { // In a smaller tree the scrub claims every chunk.
		w.fill(fmt.Sprint("/more/", i))
	}
	ctx, stop := context.WithCancel(t.Context())
	taken, began := 0, time.Now()
	follower := backup.Follower{Store: place, Settle: 5 * time.Second, Pause: 15 * time.Second, KeepDays: 1}
	take := func(ctx context.Context, to objstore.Store) error {
		copier := backup.NewCopier(w.Store, to)
		copier.Settle, copier.Followed = follower.Settle, true
		_, err := copier.Take(ctx, w.Register.Root(), func(d *api.Damage) { t.Error(d) })
		if copier.Vanished.Load() > 0 {
			t.Error("a backup has lost an object")
		}
		return err
	}
	overtake := sync.OnceValue(func() error {
		w.Do("rm /a/large")
		Pass(time.Minute) // No checkpoint that a backup needs has the file after this.
		first := take(ctx, vault)
		w.Do("mkdir /later")
		return errors.Join(first, take(ctx, vault))
	})
	follower.Take = func(ctx context.Context, to objstore.Store) error {
		taken++
		switch {
		case taken == 3:
			deleting.key = w.fill("/a")
			version = w.Latest().Number
		case taken == 5 && when != "overtaken":
			w.Do("rm /a/large")
		default:
			w.Do("mkdir /%d", taken)
		}
		err := take(ctx, to)
		if when == "overtaken" && time.Since(began) >= 15*time.Minute { // The prune is due.
			err = errors.Join(err, overtake())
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
		Pass(time.Minute)
		w.must(vault.Delete(w.t.Context(), chunks[0], chunks[100])) // The oldest is missed at once, and then all are.
		Pass(time.Minute)
		_, _, err := w.take(vault)
		if missing := w.countMissing(vault, chunks); err != nil || missing > 0 {
			w.t.Errorf("the backup gave %v, and lacks %d chunks", err, missing)
		}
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

func TestTheNextBackupCopiesAgainAnyOneObjectThatItsPlaceHasLost(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		for i := range 200 {
			chunks = append(chunks, w.fill(fmt.Sprint("/more/", i)))
		}
		w.endUploads(vault)
		pack := w.Register.Root().Tree.Pack(w.bodyOf("/more/100/019").Pack)
		for _, key := range []string{chunks[150], pack, chunks[len(chunks)-1]} {
			for _, lose := range []func() error{
				func() error { return vault.Delete(w.t.Context(), key) },
				func() error { return vault.Put(w.t.Context(), key, []byte("cut short")) },
			} {
				Pass(2 * time.Minute)
				w.must(lose())
				Pass(2 * time.Minute)
				m, err := w.takeReleasing(w.Store, vault, func() {})
				w.must(err)
				w.restore(vault, m.ID).wantSound(w.Paths())
			}
		}
	})
}

func TestQuickBackupsListThePlaceAShareAtATime(t *testing.T) {
	defer backup.ListAtOnce(50)()
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		for i := range 200 {
			chunks = append(chunks, w.fill(fmt.Sprint("/more/", i)))
		}
		w.endUploads(vault)
		w.must(vault.Delete(w.t.Context(), chunks[120], chunks[210]))
		for i, want := range []int{2, 2, 0} { // Once it has missed one, it lists all.
			w.Do("mkdir /tick%d", i) // Backups sort by the time of their version, which the command's lease moves on.
			Pass(time.Minute)
			c := backup.NewCopier(w.Store, vault)
			c.Quick = true
			_, err := c.Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) { w.t.Error(d) })
			Pass(time.Minute) // The store hides what has just been copied.
			if missing := w.countMissing(vault, chunks); err != nil || missing != want {
				w.t.Errorf("the backup gave %v, and lacks %d chunks, want %d", err, missing, want)
			}
		}
	})
}

// A backup has each commit under its own key, and a reader of such an epoch first looks for a segment.
func TestBackupsCanBeReadUnderTheRuleReplicated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := commitlog.NewRoot()
		root.Replicated = true
		w, vault := start(t, hostile(), root), hostile()
		w.fill("/a")
		w.collect()
		body := w.bodyOf("/a/019")
		var m *backup.Manifest
		for _, full := range []bool{true, false} {
			w.fill("/in-the-tail")
			taken, copier, err := w.take(vault)
			w.must(err)
			if copier.Full != full {
				t.Errorf("the backup was full: %v", copier.Full)
			}
			m = taken
			Pass(time.Minute)
		}
		if _, err := m.Files(t.Context(), vault, ""); err != nil {
			t.Errorf("its files cannot be read: %v", err)
		}

		w.thin("/a", 0, 14, body) // Only a backup's catalog can now say where that has the block.
		key, offset := w.placeOf(body)
		FlipBit(t, w.Store, key, offset)
		Pass(time.Minute)
		w.repairAll(vault)
		w.wantSound(w.Paths())
	})
}
