package backup_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// world is one server on the hostile store.
type world struct {
	*Cluster
	*Node
	t *testing.T
}

func hostile() objstore.Store { return objstore.Retry(fakestore.NewInProcess(fakestore.Hostile(), 1)) }

func start(t *testing.T, store objstore.Store, root commitlog.Root) *world {
	c := At(t, store, root)
	return &world{c, c.Lead("a", commit.Options{}), t}
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) commit(_ context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
	write := WriteOf(ops...)
	write.Since = w.Replica.Current().Number
	outcome := w.SendRequest(&commit.Request{Write: write, Amendment: a}).Outcome()
	if err := outcome.GetError(); err != nil {
		return 0, err
	}
	return outcome.GetVersion(), nil
}

func (w *world) collect() {
	Checkpoint()
	collector := gc.New(gc.Config{
		Options: gc.Options{Miscounted: func(err error) { w.t.Error(err) }},
		History: time.Second, Trash: time.Second, Log: w.Log, Latest: w.Replica.Latest, Commit: w.commit,
		OnDuty: func(context.Context) bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
	w.must(collector.Switch(w.t.Context(), true))
	_, err := collector.Collect(w.t.Context(), gc.Request{})
	w.must(err)
}

// fill makes a directory of small files and one large one, and returns the key of its chunk.
func (w *world) fill(dir string) string {
	ops := "mkdir -p " + dir
	for i := range 20 {
		ops += fmt.Sprintf("; put %s/%03d %s -replace", dir, i, rand.Text()+rand.Text()+rand.Text())
	}
	w.Do("%s", ops)
	lease := &api.Lease{Nonce: commitlog.Nonce()}
	lease.Version = w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: lease.GetNonce(), Seconds: 600}}})
	data := []byte(rand.Text())
	hash := block.Sum(data)
	key := w.Register.Root().Tree.Chunk(namespace.WriteLeaseOf(lease), hash)
	w.must(w.Store.Put(w.t.Context(), key, data))
	upload := &api.Upload{WriteLease: lease, Chunks: []*api.Chunk{{Sha256: hash[:], Size: uint64(len(data))}}}
	w.DoOps(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: dir + "/large", Replace: true, SkipTrash: true, Content: &api.Put_Upload{Upload: upload}}}})
	return key
}

func (w *world) take(vault objstore.Store) (*backup.Manifest, *backup.Copier, error) {
	c := backup.NewCopier(w.Store, vault)
	m, err := c.Take(w.t.Context(), w.Register.Root(), func(d *api.Damage) { w.t.Log(d) })
	return m, c, err
}

func (w *world) damage() (found []*api.Damage) {
	cfg := fsck.Config{
		Layout: w.Register.Root().Tree, Store: w.Store, Replica: w.Replica, Rate: gc.DefaultRate, Catalog: w.Log.BlockStore.Source(w.t.Context()),
		Commit: func(ctx context.Context, ops ...*api.Op) (uint64, error) { return w.commit(ctx, nil, ops...) },
	}
	w.must(fsck.Check(w.t.Context(), cfg, &api.CheckRequest{Data: true}, func(r *api.CheckReport) {
		if r.GetDamage() != nil {
			found = append(found, r.GetDamage())
		}
	}))
	return found
}

func (w *world) wantSound(paths []string) {
	w.t.Helper()
	if got := w.Paths(); !slices.Equal(got, paths) {
		w.t.Errorf("the tree has %q, want %q", got, paths)
	}
	if found := w.damage(); len(found) > 0 {
		w.t.Errorf("damage: %v", found)
	}
}

func (w *world) restore(vault objstore.Store, id string) *world {
	m, err := backup.Open(w.t.Context(), vault, id)
	w.must(err)
	store := hostile()
	root, err := backup.NewCopier(vault, store).Restore(w.t.Context(), m)
	w.must(err)
	return start(w.t, store, root)
}

// repairAll repairs what checks find, as the command does.
func (w *world) repairAll(vault objstore.Store) {
	copier := backup.NewCopier(vault, w.Store)
	for repaired := true; repaired; Pass(time.Minute) {
		repaired = false
		blamed := map[string][]*api.Damage{}
		for _, d := range w.damage() {
			blamed[d.GetObject()] = append(blamed[d.GetObject()], d)
		}
		for key, findings := range blamed {
			wrote, err := copier.Repair(w.t.Context(), key, findings...)
			w.must(err)
			repaired = repaired || wrote
		}
	}
}

// placeOf returns the key of the pack that holds a block now, and the offset of the block's last byte.
func (w *world) placeOf(ref *block.Ref) (string, int) {
	pack, offset, err := w.Log.Catalog(w.t.Context(), w.Latest()).Locate(ref)
	w.must(err)
	return w.Register.Root().Tree.Pack(pack), int(offset + ref.Length - 1)
}

// thin removes some of the files that fill made, and collects until compaction has moved the rest.
func (w *world) thin(dir string, from, to int, kept *block.Ref) {
	before, _ := w.placeOf(kept)
	for i := from; i < to; i++ {
		w.Do("rm %s/%03d", dir, i)
	}
	for i := range 3 {
		w.Do("mkdir %s/tick-%d-%d", dir, from, i)
		w.collect()
	}
	if after, _ := w.placeOf(kept); after == before {
		w.t.Fatal("compaction has not moved the block")
	}
	Pass(time.Minute)
}

// hiding is a store that does not show one object for now.
type hiding struct {
	objstore.Store
	key string
}

func (s hiding) Head(ctx context.Context, key string) (objstore.Object, error) {
	if key == s.key {
		return objstore.Object{}, objstore.ErrMissing
	}
	return s.Store.Head(ctx, key)
}

func has(t *testing.T, store objstore.Store, key string) bool {
	_, err := store.Head(t.Context(), key)
	return err == nil
}

func TestABackupOutlivesItsSourceAndAPrune(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		named := w.fill("/a")
		w.DoOps(&api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "first"}}})
		replaced := w.fill("/a")
		w.collect()
		first, _, err := w.take(vault)
		w.must(err)
		firstPaths := w.Paths()

		w.fill("/a")
		w.collect()
		w.collect()
		w.fill("/in-the-tail")
		_, copier, err := w.take(vault)
		w.must(err)
		if copier.Skipped.Load() == 0 {
			t.Error("the second backup copied everything again")
		}
		paths := w.Paths()
		w.Kill()
		w.restore(vault, first.ID).wantSound(firstPaths)

		for _, dryRun := range []bool{true, false} {
			pruned, err := backup.Prune(t.Context(), vault, backup.PruneOptions{Keep: 1, Settle: time.Minute, DryRun: dryRun})
			w.must(err)
			if len(pruned.Backups) != 1 || has(t, vault, replaced) != dryRun {
				t.Errorf("dry run %v: %d backups went, and the old chunk is there: %v", dryRun, len(pruned.Backups), has(t, vault, replaced))
			}
		}
		restored := w.restore(vault, "")
		restored.wantSound(paths)
		restored.collect()
		restored.wantSound(paths)
		if !has(t, restored.Store, named) {
			t.Error("the named version's chunk is gone")
		}
	})
}

// limited refuses to store packs.
type limited struct{ objstore.Store }

func (s limited) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "packs/") {
		return objstore.ErrRefused
	}
	return s.Store.Put(ctx, key, data)
}

func TestABackupThatFailedIsNotListedAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		Checkpoint()
		_, failed, err := w.take(limited{vault})
		if !errors.Is(err, objstore.ErrRefused) {
			t.Fatal(err)
		}
		Pass(time.Minute)
		if _, err := backup.Open(t.Context(), vault, ""); !errors.Is(err, api.Code_NOT_FOUND) {
			t.Errorf("opening it gave %v", err)
		}
		m, resumed, err := w.take(vault)
		w.must(err)
		// Each run has a closing commit of its own, in two copies.
		if got, want := resumed.Skipped.Load(), failed.Objects.Load()-2; got != want || got == 0 {
			t.Errorf("it skipped %d objects, want %d", got, want)
		}
		w.restore(vault, m.ID).wantSound(w.Paths())
	})
}

func TestDamageIsReportedByABackupAndIsRepaired(t *testing.T) {
	for _, of := range []string{"chunk", "directory"} {
		synctest.Test(t, func(t *testing.T) {
			w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
			chunk := w.fill("/a")
			w.collect()
			_, _, err := w.take(vault)
			w.must(err)
			Pass(time.Minute)
			if of == "chunk" {
				FlipBit(t, w.Store, chunk, 0)
			} else {
				w.Flip(w.Latest().Checkpoint.Root.Children.Ref())
			}
			Pass(time.Minute)
			if _, _, err := w.take(hostile()); !errors.Is(err, api.Code_CORRUPT) {
				t.Errorf("a backup of a damaged %s gave %v", of, err)
			}
			found := w.damage()
			if len(found) == 0 {
				t.Fatalf("the damaged %s was not found", of)
			}
			w.repairAll(vault)
			w.wantSound(w.Paths())
		})
	}
}
