package backup_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// wantOnlySpared demands that a check blames just one object, and finds nothing lost.
func (w *world) wantOnlySpared(key string) {
	w.t.Helper()
	found := w.damage()
	if len(found) == 0 {
		w.t.Errorf("a check does not report %s", key)
	}
	for _, d := range found {
		if d.GetObject() != key || !d.GetSpared() {
			w.t.Errorf("a check reports {%v}, and %s was harmed", d, key)
		}
	}
}

func TestOneBadCopyIsReportedBackedUpAndRepaired(t *testing.T) {
	packs := map[string]func(*world) block.PackID{
		"commit":    func(w *world) block.PackID { return w.Register.Root().Head.Pack() },
		"catalog":   func(w *world) block.PackID { return w.Latest().Checkpoint.Catalog.Pack },
		"directory": func(w *world) block.PackID { return w.Latest().Checkpoint.Root.Children.Ref().Pack },
	}
	harms := map[string]func(*world, string){
		"missing": func(w *world, key string) { w.must(w.Store.Delete(w.t.Context(), key)) },
		"zeroed": func(w *world, key string) {
			object, err := w.Store.Head(w.t.Context(), key)
			w.must(err)
			w.must(w.Store.Put(w.t.Context(), key, make([]byte, object.Size)))
		},
	}
	for kind, pack := range packs {
		for name, harm := range harms {
			for i, which := range []string{"first", "spare"} {
				t.Run(kind+"/"+name+"/"+which, func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
						w.fill("/a")
						Checkpoint()
						w.stopCheckpoints()
						w.fill("/b")
						paths := w.Paths()
						key := w.Register.Root().Tree.Copies(pack(w))[i]
						Pass(time.Minute)
						harm(w, key)
						Pass(time.Minute)
						w.wantOnlySpared(key)

						m, _, err := w.take(vault)
						w.must(err)
						w.repairAll(hostile())
						w.wantSound(paths)
						w.Kill()

						restored := w.restore(vault, m.ID)
						Pass(2 * time.Minute) // The store hides what was restored for a while.
						restored.repairAll(hostile())
						restored.wantSound(paths)
					})
				})
			}
		}
	}
}

// stopCheckpoints keeps the newest checkpoint what it is.
func (w *world) stopCheckpoints() {
	w.Kill()
	w.Node = w.Lead("b", commit.Options{CheckpointEvery: 1000 * time.Hour})
	w.Latest()
}

// spareless is the store as a binary from before spares used it.
type spareless struct{ objstore.Store }

func (s spareless) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasSuffix(key, "-spare") {
		return nil
	}
	return s.Store.Put(ctx, key, data)
}

func TestATreeFromBeforeSparesIsSound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, vault := hostile(), hostile()
		old := start(t, spareless{store}, commitlog.NewRoot())
		old.fill("/a")
		_, err := old.commit(t.Context(), &commit.Amendment{Change: commit.RowsOf(catalog.Settings.Delete(catalog.CopiesFromKey))})
		old.must(err)
		Checkpoint()
		paths := old.Paths()
		old.wantSound(paths)
		m, _, err := old.take(vault)
		old.must(err)
		old.Kill()
		old.restore(vault, m.ID).wantSound(paths)

		w := start(t, store, old.Register.Root())
		w.wantSound(paths)
		w.Do("put /new")
		spare := w.Register.Root().Tree.Copies(w.Register.Root().Head.Pack())[1]
		Pass(time.Minute)
		w.must(store.Delete(t.Context(), spare))
		Pass(time.Minute)
		w.wantOnlySpared(spare)
	})
}

func TestARestoreTakesTheGoodCopy(t *testing.T) {
	harms := map[string]func(*world, objstore.Store, string){
		"missing": func(w *world, vault objstore.Store, key string) { w.must(vault.Delete(w.t.Context(), key)) },
		"rotten":  func(w *world, vault objstore.Store, key string) { FlipBit(w.t, vault, key, 20) },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
				w.fill("/a")
				Checkpoint()
				w.stopCheckpoints()
				w.fill("/b")
				paths := w.Paths()
				m, _, err := w.take(vault)
				w.must(err)
				root := w.Register.Root()
				pairs := [][]string{root.Tree.Copies(root.Head.Pack()), root.Tree.Copies(w.Latest().Checkpoint.Catalog.Pack)}
				w.Kill()
				Pass(2 * time.Minute)
				for _, keys := range pairs {
					good, err := vault.Get(t.Context(), keys[0], objstore.Range{})
					w.must(err)
					for _, key := range keys {
						harm(w, vault, key)
						Pass(2 * time.Minute)
						restored := w.restore(vault, m.ID)
						Pass(2 * time.Minute)
						restored.wantSound(paths)
						restored.Kill()
						w.must(vault.Put(t.Context(), key, good))
						Pass(2 * time.Minute)
					}

					for _, key := range keys {
						harm(w, vault, key)
					}
					Pass(2 * time.Minute)
					if _, err := backup.NewCopier(vault, hostile()).Restore(t.Context(), m); !errors.Is(err, api.Code_CORRUPT) {
						t.Errorf("with no good copy of %s, a restore gave %v", keys[0], err)
					}
					for _, key := range keys {
						w.must(vault.Put(t.Context(), key, good))
					}
					Pass(2 * time.Minute)
				}
			})
		})
	}
}

// The spare was flawed in the tree already, so what the backup has of the spare cannot stand in for the first.
func TestARestoreDoesNotTakeAFlawedCopyForAGoodOne(t *testing.T) {
	for name, both := range map[string]bool{"the spare": false, "both": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
				w.fill("/a")
				Checkpoint()
				w.stopCheckpoints()
				w.fill("/b")
				top := w.Latest().Checkpoint.Catalog
				keys := w.Register.Root().Tree.Copies(top.Pack)
				Pass(time.Minute)
				FlipBit(t, w.Store, keys[1], int(top.Offset))
				if both {
					Pass(time.Minute)
					for _, key := range keys { // A pack of the wrong size is set aside too.
						pack, err := w.Store.Get(t.Context(), key, objstore.Range{})
						w.must(err)
						w.must(w.Store.Put(t.Context(), key, append(pack, 0)))
					}
				}
				Pass(time.Minute)
				m, _, err := w.take(vault)
				w.must(err)
				w.Kill()
				Pass(2 * time.Minute)
				for object, err := range vault.List(t.Context(), "", "") {
					w.must(err)
					if strings.HasSuffix(object.Key, keys[0]) {
						w.must(vault.Delete(t.Context(), object.Key))
					}
				}
				Pass(2 * time.Minute)
				if _, err := backup.NewCopier(vault, hostile()).Restore(t.Context(), m); !errors.Is(err, api.Code_CORRUPT) {
					t.Errorf("with no good copy of %s, a restore gave %v", keys[0], err)
				}
			})
		})
	}
}
