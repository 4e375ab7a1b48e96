package backup_test

import (
	"context"
	"errors"
	"iter"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A single backup takes an hour, in which the follower would prune four times. Or it is killed half-way.
func TestAFollowerPutsOffItsPruneForASingleBackup(t *testing.T) {
	for _, killed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, vault := start(t, hostile(), commitlog.NewRoot()), objstore.Retry(fakestore.NewInProcess(fakestore.Calm(), 1))
			w.fill("/a")
			ctx, stop := context.WithTimeout(t.Context(), 2*time.Hour)
			defer stop()
			life, kill := context.WithCancel(ctx)
			defer kill()
			if killed {
				time.AfterFunc(30*time.Minute, kill)
			}
			single := make(chan error, 1)
			time.AfterFunc(5*time.Minute, func() {
				_, err := backup.NewCopier(w.Store, slowList{vault}).Take(life, w.Register.Root(), func(d *api.Damage) { t.Error(d) })
				single <- err
			})
			follower := w.follower(likeMinIO{vault})
			follower.Pruned = func(_ *backup.Pruned, err error) {
				if err == nil && len(single) > 0 {
					stop()
				}
			}
			if err := follower.Run(ctx); !errors.Is(err, context.Canceled) {
				t.Errorf("killed %v: no prune followed the single backup: %v", killed, err)
			}
			if err := <-single; (err != nil) != killed {
				t.Errorf("killed %v: the single backup gave %v", killed, err)
			}
		})
	}
}

// likeMinIO does not list a key that lies beneath another.
type likeMinIO struct{ objstore.Store }

func (s likeMinIO) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		seen := map[string]bool{}
		for object, err := range s.Store.List(ctx, prefix, after) {
			seen[object.Key] = true
			if !seen[path.Dir(object.Key)] && !yield(object, err) {
				return
			}
		}
	}
}

// slowList holds a backup up for an hour, in steps that pass for progress, before it stores its list.
type slowList struct{ objstore.Store }

func (s slowList) Put(ctx context.Context, key string, data []byte) error {
	for i := int64(0); i < 60 && strings.HasSuffix(key, "/00000000"); i++ {
		if !retry.Sleep(ctx, time.Minute) {
			return ctx.Err()
		}
		objstore.Moved(ctx, i, i+1)
	}
	return s.Store.Put(ctx, key, data)
}

// A restore or a copy has chosen the newest backup, and takes an hour.
func TestAFollowerKeepsABackupWhileItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), objstore.Retry(fakestore.NewInProcess(fakestore.Calm(), 1))
		w.fill("/a")
		ctx, stop := context.WithCancel(t.Context())
		var following sync.WaitGroup
		defer following.Wait()
		defer stop()
		following.Go(func() { _ = w.follower(vault).Run(ctx) })
		Pass(10 * time.Minute)
		reading, done := context.WithCancel(ctx)
		defer done()
		m, err := backup.NewCopier(vault, nil).Choose(reading, "")
		w.must(err)
		Pass(time.Hour)
		restored := w.restore(vault, m.ID)
		restored.wantSound(restored.Paths())
		done()
		Pass(time.Hour)
		for _, key := range []string{"backups/" + m.ID, "backups-read/" + m.ID} {
			if has(t, vault, key) {
				t.Errorf("%s has outlasted its reader", key)
			}
		}
	})
}

func TestAFollowerKeepsABackupForAReaderThatMayNotWrite(t *testing.T) {
	known.Bug(t)
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), objstore.Retry(fakestore.NewInProcess(fakestore.Calm(), 1))
		w.fill("/a")
		ctx, stop := context.WithCancel(t.Context())
		var following sync.WaitGroup
		defer following.Wait()
		defer stop()
		following.Go(func() { _ = w.follower(vault).Run(ctx) })
		Pass(10 * time.Minute)
		copier := backup.NewCopier(heldReader{vault, func() {}}, nil)
		m, err := copier.Choose(ctx, "")
		w.must(err)
		Pass(time.Hour)
		w.must(copier.WantKept(ctx, m))
	})
}

// heldReader may not write, and calls hold before it gives a chunk.
type heldReader struct {
	objstore.Store
	hold func()
}

func (heldReader) Put(context.Context, string, []byte) error { return errors.New("denied") }

func (s heldReader) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, "data/") {
		s.hold()
	}
	return s.Store.Get(ctx, key, r)
}

func TestARestoreWhoseBackupIsPrunedBlamesNoDamage(t *testing.T) {
	for _, moveOn := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, vault, store := start(t, hostile(), commitlog.NewRoot()), hostile(), hostile()
			w.fill("/a")
			first, _, err := w.take(vault)
			w.must(err)
			w.fill("/b")
			second, _, err := w.take(vault)
			w.must(err)
			held, pruned := make(chan struct{}), make(chan struct{})
			tell := sync.OnceFunc(func() { close(held) })
			go func() {
				defer close(pruned)
				<-held
				if _, err := backup.Prune(t.Context(), vault, backup.PruneOptions{Keep: 1, Settle: backup.DefaultSettle}); err != nil {
					t.Error(err)
				}
			}()
			copier := backup.NewCopier(heldReader{vault, func() { tell(); <-pruned }}, store)
			copier.Lost = func(err error) error { t.Error(err); return nil }
			m, root, err := copier.RestoreKept(t.Context(), first, moveOn)
			if !moveOn {
				if !errors.Is(err, api.Code_EXPIRED) {
					t.Errorf("the restore gives %v", err)
				}
				return
			}
			w.must(err)
			old, err := commitlog.DecodeRoot(first.Root)
			w.must(err)
			Pass(time.Minute)
			if m.ID != second.ID || has(t, store, backup.RestoredMarker(m.Tree, old.Head.Epoch.Nonce)) {
				t.Errorf("it has restored %s, or has left the marker of %s", m.ID, first.ID)
			}
			start(t, store, root).wantSound(w.Paths())
		})
	}
}

// A prune deletes the manifest first, but the store may still have shown that when the restore missed an object.
func TestARestoreWithLossesStartsNoServersIfItsBackupIsPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.fill("/a")
		first, _, err := w.take(vault)
		w.must(err)
		Pass(time.Minute)
		for object, err := range vault.List(t.Context(), "data/", "") {
			w.must(err)
			w.must(vault.Delete(t.Context(), object.Key))
		}
		Pass(time.Minute)
		store := beforeStopMarker{hostile(), first.Tree.StopMarker(0), func() {
			w.must(vault.Delete(t.Context(), "backups/"+first.ID))
			Pass(time.Minute)
		}}
		copier := backup.NewCopier(vault, store)
		copier.AcceptLoss, copier.Lost = true, func(error) error { return nil }
		copier.Start = func(context.Context, commitlog.Root) error {
			t.Error("the servers are given the tree")
			return nil
		}
		if _, _, err := copier.RestoreKept(t.Context(), first, false); !errors.Is(err, api.Code_EXPIRED) {
			t.Errorf("the restore gives %v", err)
		}
	})
}

// beforeStopMarker calls do once a restore has copied all.
type beforeStopMarker struct {
	objstore.Store
	marker string
	do     func()
}

func (s beforeStopMarker) Put(ctx context.Context, key string, data []byte) error {
	if key == s.marker {
		s.do()
	}
	return s.Store.Put(ctx, key, data)
}

// follower returns a follower that changes the tree before each backup.
func (w *world) follower(vault objstore.Store) backup.Follower {
	f := backup.Follower{Store: vault, Settle: 5 * time.Second, Pause: 3 * time.Minute, KeepDays: 1, Pruned: func(*backup.Pruned, error) {}}
	f.Take = func(ctx context.Context, to objstore.Store) error {
		w.Do("mkdir /%d", time.Now().Unix())
		copier := backup.NewCopier(w.Store, to)
		copier.Settle, copier.Followed = f.Settle, true
		_, err := copier.Take(ctx, w.Register.Root(), func(d *api.Damage) { w.t.Error(d) })
		return err
	}
	return f
}

func TestARestoreThatWasCutShortGoesOnWithANewerBackup(t *testing.T) {
	for _, c := range []struct {
		name                       string
		acceptedLoss, used, withID bool
	}{
		{name: "it goes on"},
		{name: "unless it may have copied flaws", acceptedLoss: true},
		{name: "unless servers have used the place", used: true},
		{name: "unless a backup is asked for", withID: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault, store := start(t, hostile(), commitlog.NewRoot()), hostile(), hostile()
				w.fill("/a")
				first, _, err := w.take(vault)
				w.must(err)
				earlier := backup.NewCopier(vault, store)
				earlier.AcceptLoss = c.acceptedLoss
				_, root, err := earlier.RestoreKept(t.Context(), first, true) // It is cut short before servers get the root.
				w.must(err)
				if c.used {
					start(t, store, root).Do("mkdir /used")
				}
				w.fill("/b")
				Checkpoint()
				second, _, err := w.take(vault)
				w.must(err)
				_, err = w.prune(vault, 1)
				w.must(err)

				copier := backup.NewCopier(vault, store)
				_, again, err := copier.RestoreKept(t.Context(), second, !c.withID)
				if c.acceptedLoss || c.used || c.withID {
					if !errors.Is(err, api.Code_EXISTS) {
						t.Errorf("the restore gives %v", err)
					}
					return
				}
				w.must(err)
				Pass(time.Minute)
				if copier.Skipped.Load() == 0 || has(t, store, root.Tree.Pack(root.Head.Pack())) {
					t.Errorf("it has skipped %d objects, or left the other's last commit", copier.Skipped.Load())
				}
				start(t, store, again).wantSound(w.Paths())
			})
		})
	}
}

// followUntilPruned runs a follower until a prune has ended, or for some hours.
func (w *world) followUntilPruned(f backup.Follower, after time.Duration) {
	ctx, stop := context.WithTimeout(w.t.Context(), after+2*time.Hour)
	defer stop()
	began := time.Now()
	f.Pruned = func(_ *backup.Pruned, err error) {
		w.t.Log("a prune gives", err)
		if err == nil && time.Since(began) > after {
			stop()
		}
	}
	if err := f.Run(ctx); !errors.Is(err, context.Canceled) {
		w.t.Fatalf("no prune has succeeded: %v", err)
	}
}

// full takes long to refuse a pack, so that the backup shows that it is alive.
type full struct{ objstore.Store }

func (s full) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "packs/") {
		retry.Sleep(ctx, 5*time.Minute)
	}
	return limited(s).Put(ctx, key, data)
}

func TestARestoreNeverHarmsOneThatWasOnlySlow(t *testing.T) {
	for name, firstHasEnded := range map[string]bool{"the first is copying": false, "the first has yet to start the servers": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault, store := start(t, hostile(), commitlog.NewRoot()), hostile(), hostile()
				w.fill("/a")
				first, _, err := w.take(vault)
				w.must(err)
				paths := w.Paths()
				w.fill("/b")
				Checkpoint()
				second, _, err := w.take(vault)
				w.must(err)

				// begin returns once a restore is copying. What it returns lets that end.
				begin := func(m *backup.Manifest) (end func() (commitlog.Root, error)) {
					held, resumed, ended := make(chan struct{}), make(chan struct{}), make(chan error)
					tell := sync.OnceFunc(func() { close(held) })
					var root commitlog.Root
					go func() {
						var err error
						_, root, err = backup.NewCopier(heldReader{vault, func() { tell(); <-resumed }}, store).RestoreKept(t.Context(), m, true)
						ended <- err
					}()
					<-held
					return func() (commitlog.Root, error) {
						Pass(time.Minute)
						close(resumed)
						err := <-ended
						return root, err
					}
				}
				endFirst := begin(first)
				if !firstHasEnded {
					endSecond := begin(second)
					if _, err := endFirst(); !errors.Is(err, api.Code_EXISTS) {
						t.Errorf("the restore that was taken over gives %v", err)
					}
					root, err := endSecond()
					w.must(err)
					start(t, store, root).wantSound(w.Paths())
					return
				}
				root, err := endFirst()
				w.must(err)
				endSecond := begin(second)
				live := start(t, store, root)
				live.wantSound(paths)
				if _, err := endSecond(); !errors.Is(err, api.Code_EXISTS) {
					t.Errorf("the restore into a live tree gives %v", err)
				}
				Pass(time.Minute)
				rival, err := commitlog.DecodeRoot(second.Root)
				w.must(err)
				if !has(t, store, root.Tree.Pack(root.Head.Pack())) || has(t, store, backup.RestoredMarker(root.Tree, rival.Head.Epoch.Nonce)) {
					t.Error("it has deleted the tree's first commit, or left a marker that stops a recovery")
				}
				live.wantSound(paths)
			})
		})
	}
}

// The first is paused after its last look at the store, and the second has made its own when one of them reaches the servers.
func TestTheServersDecideBetweenTwoRestores(t *testing.T) {
	for _, story := range []string{"the first wins", "the first wins with the same backup", "the second is cut short, and run again"} {
		t.Run(story, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, vault, store := start(t, hostile(), commitlog.NewRoot()), hostile(), hostile()
				w.fill("/a")
				m, _, err := w.take(vault)
				w.must(err)
				paths := w.Paths()
				_, first, err := backup.NewCopier(vault, store).RestoreKept(t.Context(), m, true)
				w.must(err)
				sameBackup := story == "the first wins with the same backup"
				if !sameBackup {
					w.fill("/b")
					Checkpoint()
					m, _, err = w.take(vault)
					w.must(err)
				}
				Pass(time.Minute)

				var second commitlog.Root
				copier, answer := backup.NewCopier(vault, store), api.Code_EXISTS
				if story == "the second is cut short, and run again" {
					answer = api.Code_UNKNOWN
				}
				copier.Start = func(_ context.Context, root commitlog.Root) error {
					second = root
					return api.Errorf(answer, "", "so say the servers")
				}
				if _, _, err := copier.RestoreKept(t.Context(), m, true); !errors.Is(err, answer) {
					t.Fatalf("the second restore gives %v", err)
				}
				winner, loser := first, second
				if answer == api.Code_UNKNOWN {
					again := backup.NewCopier(vault, store)
					again.Begun = true
					_, _, err := again.RestoreKept(t.Context(), m, false)
					w.must(err)
					winner, loser, paths = second, first, w.Paths()
				}
				Pass(time.Minute)
				marker := func(root commitlog.Root) string {
					return backup.RestoredMarker(root.Tree, root.Head.Epoch.Nonce^root.Head.Number)
				}
				if !has(t, store, winner.Tree.Pack(winner.Head.Pack())) || !has(t, store, marker(winner)) {
					t.Fatal("the tree's first commit or its marker is gone")
				}
				if !sameBackup && has(t, store, marker(loser)) {
					t.Error("the loser's marker is left")
				}
				start(t, store, winner).wantSound(paths)
			})
		})
	}
}

func TestAFollowerThatStartsInAFullPlacePrunesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		f := w.follower(vault)
		f.Settle = backup.DefaultSettle
		for range 6 {
			w.must(f.Take(t.Context(), vault))
		}
		take := f.Take
		w.fill("/more")
		Checkpoint()
		if take(t.Context(), full{vault}) == nil { // This was an earlier follower's last.
			t.Error("a backup has found room")
		}
		f.Take = func(ctx context.Context, to objstore.Store) error {
			if take(ctx, full{to}) == nil {
				t.Error("a backup has found room")
			}
			return nil
		}
		w.followUntilPruned(f, 0)
		left, err := backup.List(t.Context(), vault)
		w.must(err)
		if len(left) > 3 {
			t.Errorf("%d backups are left", len(left))
		}
		restored := w.restore(vault, "")
		restored.wantSound(restored.Paths())
	})
}

func TestAFollowerKeepsHourlyBackupsOfADamagedTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, vault := start(t, hostile(), commitlog.NewRoot()), hostile()
		w.must(w.Store.Delete(t.Context(), w.fill("/a")))
		f := w.follower(vault)
		f.Pause, f.Settle = 10*time.Minute, backup.DefaultSettle
		f.Take = func(ctx context.Context, to objstore.Store) error {
			w.Do("mkdir /%d", time.Now().Unix())
			copier := backup.NewCopier(w.Store, to)
			copier.Settle, copier.Followed = f.Settle, true
			if _, err := copier.Take(ctx, w.Register.Root(), func(*api.Damage) {}); ctx.Err() == nil && !errors.Is(err, api.Code_CORRUPT) {
				t.Errorf("a backup gives %v", err)
			}
			return nil
		}
		w.followUntilPruned(f, 5*time.Hour)
		left, err := backup.List(t.Context(), vault)
		w.must(err)
		hours := map[int64]bool{}
		for _, m := range left {
			hours[m.TimeMs/time.Hour.Milliseconds()] = true
		}
		if len(hours) < 5 || len(left) > 15 {
			t.Errorf("%d backups are left, of %d hours", len(left), len(hours))
		}
	})
}
