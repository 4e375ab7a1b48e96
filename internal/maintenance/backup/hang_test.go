package backup_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hanging never answers a read of an object, under any of its keys. A listing's object is its prefix.
type hanging struct {
	objstore.Store
	object string
	read   sync.Map // It has every object that has been read.
}

func (s *hanging) wait(ctx context.Context, key string) error {
	key = strings.TrimSuffix(key, "-spare")
	if key == s.object {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (s *hanging) note(key string, err error) {
	if err == nil {
		s.read.Store(strings.TrimSuffix(key, "-spare"), true)
	}
}

func (s *hanging) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if err := s.wait(ctx, key); err != nil {
		return nil, err
	}
	data, err := s.Store.Get(ctx, key, r)
	s.note(key, err)
	return data, err
}

func (s *hanging) Head(ctx context.Context, key string) (objstore.Object, error) {
	if err := s.wait(ctx, key); err != nil {
		return objstore.Object{}, err
	}
	object, err := s.Store.Head(ctx, key)
	s.note(key, err)
	return object, err
}

func (s *hanging) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	if err := s.wait(ctx, prefix+"*"); err != nil {
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, err) }
	}
	s.note(prefix+"*", nil)
	return s.Store.List(ctx, prefix, after)
}

// hangEach runs a command once for each object that it reads, while that one hangs.
// It must end by itself, either well or naming the object, and without taking anything for lost.
func hangEach(t *testing.T, store objstore.Store, run func(ctx context.Context, store objstore.Store, found func(*api.Damage)) error) {
	sound := &hanging{Store: store}
	if err := run(t.Context(), sound, func(d *api.Damage) { t.Error(d) }); err != nil {
		t.Fatal(err)
	}
	for _, object := range slices.SortedFunc(maps.Keys(maps.Collect(sound.read.Range)), func(a, b any) int { return strings.Compare(a.(string), b.(string)) }) {
		key := object.(string)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
		err := run(ctx, &hanging{Store: store, object: key}, func(d *api.Damage) { t.Errorf("%s hangs, and is reported as {%v}", key, d) })
		switch {
		case ctx.Err() != nil:
			t.Errorf("%s hangs, and the command does not end", key)
		case err != nil && (api.CodeOf(err) != api.Code_UNAVAILABLE || !strings.Contains(api.AsError(err).GetDetail(), path.Base(strings.TrimSuffix(key, "*")))):
			t.Errorf("%s hangs, and the command says: %v", key, err)
		}
		cancel()
	}
}

// withTail returns a tree that has a checkpoint, and a tail that changes it.
func withTail(t *testing.T) *world {
	w := start(t, hostile(), commitlog.NewRoot())
	w.fill("/a")
	Checkpoint()
	w.stopCheckpoints()
	w.Do("put /a/late")
	Pass(time.Minute)
	return w
}

func (w *world) check(ctx context.Context, store objstore.Store, found func(*api.Damage)) error {
	cfg := fsck.Config{
		Layout: w.Register.Root().Tree, Store: store, Replica: w.Replica, Rate: gc.DefaultRate, Catalog: w.Log.BlockStore.Source(ctx),
		Commit: func(context.Context, ...*api.Op) (uint64, error) { return 0, errors.New("no pin") },
	}
	return fsck.Check(ctx, cfg, &api.CheckRequest{Data: true}, func(r *api.CheckReport) {
		if r.GetDamage() != nil {
			found(r.GetDamage())
		}
	})
}

func TestAnObjectThatHangsEndsACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := withTail(t)
		hangEach(t, w.Store, w.check)
	})
}

func TestAnObjectThatHangsEndsABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := withTail(t)
		w.Kill()
		hangEach(t, w.Store, func(ctx context.Context, store objstore.Store, found func(*api.Damage)) error {
			_, err := backup.NewCopier(store, hostile()).Take(ctx, w.Register.Root(), found)
			return err
		})
	})
}

func TestAnObjectThatHangsEndsARestoreAndAPrune(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := withTail(t), hostile()
		w.Kill()
		_, _, err := w.take(vault)
		w.must(err)
		Pass(time.Minute)
		hangEach(t, vault, func(ctx context.Context, store objstore.Store, _ func(*api.Damage)) error {
			c := backup.NewCopier(store, hostile())
			m, err := c.Choose(ctx, "")
			if err != nil {
				return err
			}
			if _, err := c.Restore(ctx, m); err != nil {
				return err
			}
			_, err = backup.Prune(ctx, store, backup.PruneOptions{Keep: 1, Settle: time.Minute, DryRun: true})
			return err
		})
	})
}

func TestAnObjectThatHangsEndsARecoveryAndAMove(t *testing.T) {
	for _, checkFor := range []time.Duration{time.Minute, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w := withTail(t)
			w.Kill()
			root := w.Register.Root()
			hangEach(t, w.Store, func(ctx context.Context, store objstore.Store, found func(*api.Damage)) error {
				_, err := recovery.CheckCopy(ctx, recovery.Config{Store: store, CheckFor: checkFor, Damage: found}, root)
				return err
			})
			hangEach(t, w.Store, func(ctx context.Context, store objstore.Store, found func(*api.Damage)) error {
				plan, err := recovery.Survey(ctx, recovery.Config{Store: store, CheckFor: checkFor, AcceptLoss: true, Damage: found})
				if err == nil && plan.Head != root.Head {
					return fmt.Errorf("it goes on from version %d, and not %d", plan.Head.Number, root.Head.Number)
				}
				return err
			})
		})
	}
}

// hangingKey never answers a read of one key.
type hangingKey struct {
	objstore.Store
	key string
}

func (s hangingKey) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if key == s.key {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.Get(ctx, key, r)
}

func (s hangingKey) Head(ctx context.Context, key string) (objstore.Object, error) {
	if key == s.key {
		<-ctx.Done()
		return objstore.Object{}, ctx.Err()
	}
	return s.Store.Head(ctx, key)
}

func TestARecoveryTakesTheOtherCopyOfACommitThatHangs(t *testing.T) {
	for which := range 2 {
		for _, otherLost := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				w := withTail(t)
				paths := w.Paths()
				w.Kill()
				head := w.Register.Root().Head
				keys := w.Register.Root().Tree.Copies(head.Pack())
				if otherLost {
					w.must(w.Store.Delete(t.Context(), keys[1-which]))
					Pass(time.Minute)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
				defer cancel()
				store := hangingKey{w.Store, keys[which]}
				plan, err := recovery.Survey(ctx, recovery.Config{Store: store, AcceptLoss: true})
				if otherLost {
					if !errors.Is(err, api.Code_UNAVAILABLE) {
						t.Errorf("the only copy hangs, and a recovery gives %v, %v", plan, err)
					}
					return
				}
				w.must(err)
				root, err := plan.Root(ctx, store)
				w.must(err)
				start(t, w.Store, root).wantSound(paths)
			})
		}
	}
}

// The block is where only the backup's catalog can say. A repair that went on without it would give it up.
func TestARepairDoesNotTakeABackupThatHangsForOneThatLacksTheBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		Checkpoint()
		kept := w.bodyOf("/a/019")
		w.thin("/a", 0, 15, kept)
		_, _, err := w.take(vault)
		w.must(err)
		w.thin("/a", 15, 19, kept)
		key, offset := w.placeOf(kept)
		FlipBit(t, w.Store, key, offset)
		Pass(time.Minute)
		findings := w.damage()
		w.Kill()
		hangEach(t, vault, func(ctx context.Context, store objstore.Store, _ func(*api.Damage)) error {
			repaired, err := backup.NewCopier(store, readOnly{w.Store}).Repair(ctx, key, findings...)
			if err == nil && !repaired {
				return errors.New("no backup has it")
			}
			return err
		})
	})
}

// readOnly drops what it is given.
type readOnly struct{ objstore.Store }

func (readOnly) Put(context.Context, string, []byte) error { return nil }

// trickling takes an hour over each GET of a commit, whose bytes move all the while.
type trickling struct{ objstore.Store }

func (s trickling) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, "log/") && !strings.HasSuffix(key, "-record") && !strings.Contains(key, "/stop-") {
		for i := range int64(360) {
			if !retry.Sleep(ctx, 10*time.Second) {
				return nil, ctx.Err()
			}
			objstore.Moved(ctx, i, i+1)
		}
	}
	return s.Store.Get(ctx, key, r)
}

func TestASlowReadThatMovesEndsNoCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := withTail(t)
		w.Kill()
		store, found := trickling{w.Store}, func(d *api.Damage) { t.Error(d) }
		if _, err := backup.NewCopier(store, hostile()).Take(t.Context(), w.Register.Root(), found); err != nil {
			t.Error("backup:", err)
		}
		if _, err := recovery.Survey(t.Context(), recovery.Config{Store: store, Damage: found}); err != nil {
			t.Error("recovery:", err)
		}
	})
}

// moving says that each body has moved, as a real store does.
type moving struct{ objstore.Store }

func (s moving) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	objstore.Moved(ctx, 0, int64(len(data)))
	return data, err
}

func TestABackupDoesNotReadADamagedSpareForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := withTail(t)
		w.Kill()
		root := w.Register.Root()
		keys := root.Tree.Copies(root.Head.Pack())
		w.must(w.Store.Delete(t.Context(), keys[0]))
		FlipBit(t, w.Store, keys[1], 20)
		Pass(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := backup.NewCopier(moving{w.Store}, hostile()).Take(ctx, root, func(*api.Damage) {}); err == nil || ctx.Err() != nil {
			t.Errorf("the backup gives %v, and its context %v", err, ctx.Err())
		}
	})
}
