//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
)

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
					b := newBench(t)
					m := b.mount(Config{})
					b.ok(os.MkdirAll(m.at("run/task"), 0o755))
					file, tx := b.open(m.at("run/task/f"), flags, "result"), b.other.Begin()
					story.analyst(tx)
					b.committed(tx.Commit(t.Context()))
					if err := file.Close(); story.want == "" {
						b.fails(err, syscall.ESTALE)
						b.kept(m, "result")
					} else {
						b.ok(err)
						b.holds(story.want, "result")
						b.shows(m.at(story.want), "result")
					}
					if data, _, _ := b.other.ReadFile(t.Context(), "/run/task/f"); len(data) > 0 {
						t.Fatal("it was put back at the old path")
					}
				})
			}
		})
	}
}

func TestAnOpenFileFollowsRenamesOnItsOwnMount(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	b.ok(os.Mkdir(m.at("run"), 0o755))
	file := b.open(m.at("run/f.tmp"), os.O_CREATE, "1")
	b.ok(os.Rename(m.at("run/f.tmp"), m.at("run/f")))
	b.holds("/run/f", "1")
	b.ok(os.Rename(m.at("run"), m.at("done")))
	_, err := file.WriteString("2")
	b.ok(errors.Join(err, file.Close()))
	b.holds("/done/f", "12")
	b.lists(m.dir, "done")
}

func TestTheLastCloseWinsAndTheOtherIsInTheTrash(t *testing.T) {
	b := newBench(t)
	m, elsewhere := b.mount(Config{}), b.mount(Config{})
	file := b.open(m.at("f"), os.O_CREATE|os.O_EXCL, "last")
	b.write(elsewhere.at("f"), "earlier")
	b.shows(m.at("f"), "earlier")
	b.ok(file.Close())
	b.shows(m.at("f"), "last")
	b.shows(elsewhere.at("f"), "last")
	if got := b.trash()["/f"]; len(got) != 1 || got[0] != uint64(len("earlier")) {
		t.Fatal("the trash has", got)
	}
}

// races runs many rounds at once, each in a directory of its own.
func (b *bench) races(round func(dir string) error) {
	var rounds sync.WaitGroup
	for track := range 8 {
		rounds.Go(func() {
			for i := range 12 {
				if err := round(fmt.Sprintf("/%d-%d", track, i)); err != nil {
					b.Error(err)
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
func TestRemoveAllRacingAMoveLosesNothing(t *testing.T) {
	const files = 4
	b := newBench(t)
	m, elsewhere := b.mount(Config{}), b.mount(Config{})
	b.races(func(dir string) error {
		tx := b.other.Begin().Put(dir+"/run/sub/old", nil, client.PutOptions{Parents: true})
		for i := range files {
			tx.Put(fmt.Sprint(dir, "/", i), []byte("precious"), client.PutOptions{})
		}
		if _, err := tx.Commit(t.Context()); err != nil {
			return err
		}
		moved := 0
		removing, moving := together(func() error { return os.RemoveAll(m.at(dir + "/run")) }, func() error {
			for ; moved < files; moved++ {
				if err := syscall.Rename(elsewhere.at(fmt.Sprint(dir, "/", moved)), elsewhere.at(fmt.Sprint(dir, "/run/sub/", moved))); err != nil {
					return err
				}
			}
			return nil
		})
		if removing != nil && !errors.Is(removing, syscall.ENOTEMPTY) || moving != nil && moving != syscall.ENOENT {
			return errors.Join(removing, moving)
		}
		trash := b.trash()
		for i := range files {
			path := fmt.Sprint(dir, "/", i)
			if i < moved {
				path = fmt.Sprint(dir, "/run/sub/", i)
			}
			if _, err := b.other.Stat(t.Context(), path); (err == nil) == (len(trash[path]) == 1) {
				return fmt.Errorf("%s: in the tree: %v; in the trash: %v", path, err, trash[path])
			}
		}
		return nil
	})
}

func TestCrossingRenamesFormNoCycle(t *testing.T) {
	b := newBench(t)
	m, elsewhere := b.mount(Config{}), b.mount(Config{})
	b.races(func(dir string) error {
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
		if _, err := b.other.Stat(t.Context(), winner); err != nil || lost != syscall.ENOENT && lost != syscall.EINVAL {
			return fmt.Errorf("%s: the renames gave %v and %v; then %v", dir, err1, err2, err)
		}
		return nil
	})
}

// With both directories open, neither kernel can see the cycle.
func TestACycleThatNoKernelSeesIsRefused(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	b.ok(errors.Join(os.Mkdir(m.at("a"), 0o755), os.Mkdir(m.at("b"), 0o755)))
	dir, err := os.Open(m.at("a"))
	b.ok(err)
	defer dir.Close()
	b.committed(b.other.Move(t.Context(), "/a", "/b/a", client.MoveOptions{}))
	b.fails(syscall.Renameat(0, m.at("b"), int(dir.Fd()), "b"), syscall.EINVAL)
	b.lists(m.at("b"), "a")
}
