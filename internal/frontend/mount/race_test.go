//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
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
	grant := &client.Grant{Path: "/lab/mine", Read: true, Write: true, Delete: true}
	credential, err := r.other.CreateToken(t.Context(), "worker", client.TokenOptions{Grants: []*client.Grant{grant}})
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

func TestTheLastCloseWinsAndTheOtherIsInTheTrash(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_EXCL, "last")
	r.write(elsewhere.at("f"), "earlier")
	r.shows(m.at("f"), "earlier")
	r.ok(file.Close())
	r.shows(m.at("f"), "last")
	r.shows(elsewhere.at("f"), "last")
	if got := r.trash()["/f"]; !slices.Equal(got, []uint64{0, uint64(len("earlier"))}) {
		t.Fatal("the trash has", got)
	}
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
func TestRemoveAllRacingAMoveLosesNothing(t *testing.T) {
	const files = 4
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	r.races(func(dir string) error {
		tx := r.other.Begin().Put(dir+"/run/sub/old", nil, client.PutOptions{Parents: true})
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
		trash := r.trash()
		for i := range files {
			path := fmt.Sprint(dir, "/", i)
			if i < moved {
				path = fmt.Sprint(dir, "/run/sub/", i)
			}
			if _, err := r.other.Stat(t.Context(), path); (err == nil) == (len(trash[path]) == 1) {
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
