package backup_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// endUploads ends the write leases that fill has left, and backs the tree up. After that all its chunks are old.
func (w *world) endUploads(vault objstore.Store) {
	Pass(11 * time.Minute)
	w.collect()
	_, _, err := w.take(vault)
	w.must(err)
	Pass(time.Minute)
}

// takeReleasing takes a backup, which calls release when it lets collection go on.
func (w *world) takeReleasing(from, vault objstore.Store, release func()) (*backup.Manifest, error) {
	c := backup.NewCopier(from, vault)
	c.Release = release
	return c.Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) { w.t.Log(d) })
}

// collectEverything removes all large files, and collects until a chunk of theirs has gone.
func (w *world) collectEverything(chunk string) {
	for _, path := range w.Paths() {
		if strings.HasSuffix(path, "/large") {
			w.Do("rm %s", path)
		}
	}
	Pass(11 * time.Minute)
	for i := range 3 {
		w.Do("mkdir /tick%d", i)
		w.collect()
	}
	if w.countMissing(w.Store, []string{chunk}) == 0 {
		w.t.Fatal("the chunk has not been collected")
	}
}

func TestCollectionGoesOnWhileABackupAsksAboutOldChunks(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		w.endUploads(vault)
		fresh := w.fill("/new")
		paths := w.Paths()
		Pass(time.Minute)
		var asked atomic.Int64
		held := int64(len(chunks))
		m, err := w.takeReleasing(counting{w.Store, &asked}, counting{vault, &asked}, func() {
			held = asked.Load()
			w.collectEverything(fresh)
		})
		w.must(err)
		if held != 2 {
			w.t.Errorf("one chunk is new, and the backup asked about chunks %d times while collection was off", held)
		}
		w.restore(vault, m.ID).wantSound(paths)
	})
}

func TestABackupCopiesAgainAnOldChunkThatItsPlaceHasLost(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		w.endUploads(vault)
		w.must(vault.Delete(w.t.Context(), chunks...))
		m, err := w.takeReleasing(w.Store, vault, func() {})
		w.must(err)
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

func TestABackupWritesNoManifestIfAChunkThatItLacksIsCollected(t *testing.T) {
	withFirstBackup(t, func(w *world, vault objstore.Store, chunks []string) {
		w.endUploads(vault)
		w.must(vault.Delete(w.t.Context(), chunks[7]))
		_, err := w.takeReleasing(w.Store, vault, func() { w.collectEverything(chunks[7]) })
		Pass(time.Minute)
		if all, _ := backup.List(w.t.Context(), vault); !errors.Is(err, backup.ErrReleasedTooSoon) || len(all) != 2 {
			w.t.Errorf("it gave %v, and %d backups are listed", err, len(all))
		}
	})
}

func TestAnUploadThatSpansABackupIsNotOldToTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		lease := &api.Lease{Nonce: commitlog.Nonce()}
		lease.Version = w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: lease.GetNonce(), Seconds: 600}}})
		w.Do("mkdir /a")
		_, _, err := w.take(vault)
		w.must(err)
		Pass(time.Minute)

		data := []byte("ACGT")
		hash := block.Sum(data)
		key := w.Register.Root().Tree.Chunk(namespace.WriteLeaseOf(lease), hash)
		w.must(w.Store.Put(t.Context(), key, data))
		upload := &api.Upload{WriteLease: lease, Chunks: []*api.Chunk{{Sha256: hash[:], Size: uint64(len(data))}}}
		w.DoOps(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/a/large", Content: &api.Put_Upload{Upload: upload}}}})
		paths := w.Paths()
		m, err := w.takeReleasing(w.Store, vault, func() { w.collectEverything(key) })
		w.must(err)
		w.restore(vault, m.ID).wantSound(paths)
	})
}
