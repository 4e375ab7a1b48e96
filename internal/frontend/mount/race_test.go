//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Two jobs publish one name in the same batch, and write on. Whichever wins, the file is all of one job's output.
func TestTwoJobsThatPublishOneNameDoNotMixTheirFiles(t *testing.T) {
	for _, first := range []string{"renames", "creates"} {
		t.Run(first, func(t *testing.T) {
			r := newRig(t, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Cadence = 100 * time.Millisecond })
			a, b := r.mount(Config{}), r.mount(Config{})
			var races sync.WaitGroup
			for i := range 8 {
				races.Go(func() {
					dir := fmt.Sprint("d", i)
					if _, err := r.other.Mkdir(t.Context(), "/"+dir, client.MkdirOptions{}); err != nil {
						t.Error(err)
						return
					}
					raceToPublish(t, a.at(dir), b.at(dir), first == "creates", i%2 == 0)
					got, _, err := r.other.ReadFile(t.Context(), "/"+dir+"/out")
					if out := string(got); err != nil || out != strings.Repeat("A", 20) && out != strings.Repeat("B", 20) {
						t.Errorf("/%s/out holds %q (%v)", dir, got, err)
					}
				})
			}
			races.Wait()
		})
	}
}

// raceToPublish has two jobs give their open files the name "out" at once. Then each writes its second half, and closes.
func raceToPublish(t *testing.T, dirA, dirB string, aCreates, aClosesLast bool) {
	begin := func(path, letter string) *os.File {
		f, err := os.Create(path)
		if err == nil {
			_, err = f.WriteString(strings.Repeat(letter, 10))
		}
		if err == nil {
			err = f.Sync()
		}
		if err != nil {
			t.Error(err)
		}
		return f
	}
	rename := func(dir, name string) {
		if err := os.Rename(dir+"/"+name, dir+"/out"); err != nil {
			t.Error(err)
		}
	}
	var a *os.File
	if !aCreates {
		a = begin(dirA+"/a.tmp", "A")
	}
	b := begin(dirB+"/b.tmp", "B")

	restOfA := 10
	if aCreates {
		restOfA = 20
	}
	var both sync.WaitGroup
	both.Go(func() {
		if aCreates {
			// The rename looks its file up first, so this gives it a start. The create is refused if it comes second.
			time.Sleep(10 * time.Millisecond)
			a, _ = os.OpenFile(dirA+"/out", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			return
		}
		rename(dirA, "a.tmp")
	})
	both.Go(func() { rename(dirB, "b.tmp") })
	both.Wait()

	// The loser may be told that its file has gone.
	finish := func(f *os.File, letter string, n int) {
		_, _ = f.WriteString(strings.Repeat(letter, n))
		_ = f.Close()
	}
	if aClosesLast {
		finish(b, "B", 10)
		finish(a, "A", restOfA)
		return
	}
	finish(a, "A", restOfA)
	finish(b, "B", 10)
}

// Each story is told of a new file and of an old one. The analyst acts while /run/task/f is open.
func TestAnOpenFileFollowsItsRun(t *testing.T) {
	move, parents := client.MoveOptions{}, client.MkdirOptions{Parents: true}
	force := client.Guarded{Force: true}
	stories := []struct {
		name    string
		analyst func(*client.Tx)
		want    string // where the file ends up; nowhere if its close must fail
	}{
		{"moved", func(tx *client.Tx) { tx.Move("/run", "/done", move) }, "/done/task/f"},
		{"moved and made again", func(tx *client.Tx) { tx.Move("/run", "/done", move).Mkdir("/run/task", parents) }, "/done/task/f"},
		{"moved twice in one version, with a decoy", func(tx *client.Tx) {
			tx.Move("/run", "/b", move).Move("/b", "/c", move).Mkdir("/b/task", parents)
		}, "/c/task/f"},
		{"swapped with a copy", func(tx *client.Tx) {
			tx.Copy("/run", "/copy", client.CopyOptions{}).Move("/run", "/done", move).Move("/copy", "/run", move)
		}, "/done/task/f"},
		{"rescued from a delete", func(tx *client.Tx) { tx.Move("/run/task", "/task", move).RemoveAll("/run", force) }, "/task/f"},
		{"deleted", func(tx *client.Tx) { tx.RemoveAll("/run", force) }, ""},
		{"deleted and made again", func(tx *client.Tx) { tx.RemoveAll("/run", force).Mkdir("/run/task", parents) }, ""},
	}
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			for _, flags := range []int{os.O_CREATE, os.O_CREATE | os.O_EXCL} {
				t.Run(fmt.Sprint("exclusive=", flags&os.O_EXCL != 0), func(t *testing.T) {
					r := newRig(t)
					m := r.mount(Config{})
					r.ok(os.MkdirAll(m.at("run/task"), 0o755))
					file, tx := r.open(m.at("run/task/f"), flags, "result"), r.other.Begin()
					story.analyst(tx)
					r.committed(tx.Commit(t.Context()))
					if err := file.Close(); story.want == "" {
						r.fails(err, syscall.ESTALE)
						r.trashed("/run/task/f", "result")
					} else {
						r.ok(err)
						r.holds(story.want, "result")
						r.shows(m.at(story.want), "result")
					}
					if data, _, _ := r.other.ReadFile(t.Context(), "/run/task/f"); len(data) > 0 {
						t.Fatal("it was put back at the old path")
					}
				})
			}
		})
	}
}

func TestAnOpenFileFollowsRenamesOnItsOwnMount(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	file := r.open(m.at("run/f.tmp"), os.O_CREATE, "1")
	r.ok(os.Rename(m.at("run/f.tmp"), m.at("run/f")))
	r.holdsUnfinished("/run/f", "1")
	r.ok(os.Rename(m.at("run"), m.at("done")))
	_, err := file.WriteString("2")
	r.ok(errors.Join(err, file.Close()))
	r.holds("/done/f", "12")
	r.lists(m.dir, "done")
}

func TestATokenForOneProjectFollowsMovesInIt(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	r.committed(r.other.Mkdir(t.Context(), "/lab/mine/run", client.MkdirOptions{Parents: true}))
	grant := &admin.Grant{Path: "/lab/mine", Read: true, Write: true, Delete: true}
	credential, err := admin.Of(r.other).CreateToken(t.Context(), "worker", admin.TokenOptions{Grants: []*admin.Grant{grant}})
	r.ok(err)
	c, err := client.Dial(t.Context(), r.cluster.Config(credential.Bearer()))
	r.ok(err)
	defer c.Close()
	m := r.mount(Config{Client: c})
	r.fails(os.Mkdir(m.at("lab/theirs"), 0o755), syscall.EACCES)
	file := r.open(m.at("lab/mine/run/f"), os.O_CREATE, "result")
	r.committed(r.other.Move(t.Context(), "/lab/mine/run", "/lab/mine/done", client.MoveOptions{}))
	r.ok(file.Close())
	r.holds("/lab/mine/done/f", "result")
}

// races runs many rounds at once, each in a directory of its own.
func (r *rig) races(round func(dir string) error) {
	var rounds sync.WaitGroup
	for track := range 8 {
		rounds.Go(func() {
			for i := range 12 {
				if err := round(fmt.Sprintf("/%d-%d", track, i)); err != nil {
					r.Error(err)
				}
			}
		})
	}
	rounds.Wait()
}

func together(first, second func() error) (err1, err2 error) {
	var both sync.WaitGroup
	both.Go(func() { err1 = first() })
	both.Go(func() { err2 = second() })
	both.Wait()
	return err1, err2
}

// Files move in one after another for as long as the rm -rf takes, so some come before its listing and some after.
// Only the former may go to the trash.
func TestRemoveAllRacingAMoveLosesNothing(t *testing.T) {
	const files = 4
	r := newRig(t)
	var listed sync.Map
	m := r.mount(Config{Listing: func(path string) { listed.Store(path, true) }})
	elsewhere := r.mount(Config{})
	r.races(func(dir string) error {
		tx := r.other.Begin().Put(dir+"/run/sub/old", nil, client.PutOptions{Parents: true})
		for i := range files {
			tx.Put(fmt.Sprint(dir, "/", i), []byte("precious"), client.PutOptions{})
		}
		if _, err := tx.Commit(t.Context()); err != nil {
			return err
		}
		moved, early := 0, 0 // So many of the moves may have come before the first listing.
		removing, moving := together(func() error { return os.RemoveAll(m.at(dir + "/run")) }, func() error {
			for ; moved < files; moved++ {
				_, old := r.other.Stat(t.Context(), dir+"/run/sub/old")
				if _, begun := listed.Load(dir + "/run/sub"); old == nil && !begun {
					early = moved + 1
				}
				if err := syscall.Rename(elsewhere.at(fmt.Sprint(dir, "/", moved)), elsewhere.at(fmt.Sprint(dir, "/run/sub/", moved))); err != nil {
					return err
				}
			}
			return nil
		})
		refused := errors.Is(removing, syscall.ENOTEMPTY) || errors.Is(removing, syscall.EBUSY) && moved > 0
		if removing != nil && !refused || moving != nil && moving != syscall.ENOENT {
			return errors.Join(removing, moving)
		}
		trash := r.trash()
		for i := range files {
			path := fmt.Sprint(dir, "/", i)
			if i < moved {
				path = fmt.Sprint(dir, "/run/sub/", i)
			}
			if _, err := r.other.Stat(t.Context(), path); (err == nil) == (len(trash[path]) == 1) || err != nil && i >= early {
				return fmt.Errorf("%s: in the tree: %v; in the trash: %v", path, err, trash[path])
			}
		}
		return nil
	})
}

func TestCrossingRenamesFormNoCycle(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	r.races(func(dir string) error {
		if err := errors.Join(os.MkdirAll(m.at(dir+"/a"), 0o755), os.Mkdir(m.at(dir+"/b"), 0o755)); err != nil {
			return err
		}
		err1, err2 := together(
			func() error { return syscall.Rename(m.at(dir+"/a"), m.at(dir+"/b/a")) },
			func() error { return syscall.Rename(elsewhere.at(dir+"/b"), elsewhere.at(dir+"/a/b")) })
		winner, lost := dir+"/b/a", err2
		if err1 != nil {
			winner, lost = dir+"/a/b", err1
		}
		if _, err := r.other.Stat(t.Context(), winner); err != nil || lost != syscall.ENOENT && lost != syscall.EINVAL {
			return fmt.Errorf("%s: the renames gave %v and %v; then %v", dir, err1, err2, err)
		}
		return nil
	})
}

// With both directories open, neither kernel can see the cycle.
func TestACycleThatNoKernelSeesIsRefused(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(errors.Join(os.Mkdir(m.at("a"), 0o755), os.Mkdir(m.at("b"), 0o755)))
	dir, err := os.Open(m.at("a"))
	r.ok(err)
	defer dir.Close()
	r.committed(r.other.Move(t.Context(), "/a", "/b/a", client.MoveOptions{}))
	r.fails(syscall.Renameat(0, m.at("b"), int(dir.Fd()), "b"), syscall.EINVAL)
	r.lists(m.at("b"), "a")
}
