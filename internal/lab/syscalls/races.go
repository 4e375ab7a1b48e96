package syscalls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// race is one round, in a directory of its own.
type race struct {
	*Load
	ctx    context.Context
	random *rand.Rand
	dir    string

	failures []Failure
}

func (r *race) worker(name string) string  { return r.Worker.at(r.dir + "/" + name) }
func (r *race) analyst(name string) string { return r.Analyst.at(r.dir + "/" + name) }

// tree returns all that is beneath the race's directory, at one version.
func (r *race) tree() (names []string, err error) {
	for info, err := range r.Client.Walk(r.ctx, r.dir) {
		if err != nil {
			return nil, err
		}
		names = append(names, info.Name)
	}
	return names, nil
}

// closeAgainstMove closes a file while its run is moved, and a new one made under the old name.
func (r *race) closeAgainstMove() error {
	name, body := strings.ReplaceAll(r.dir, "/", "-"), make([]byte, []int{10, 100, 1000, api.MaxInline + 1}[r.random.IntN(4)])
	for i := range body {
		body[i] = byte(r.random.Uint32())
	}
	if err := os.Mkdir(r.worker("run"), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(r.worker("run/"+name), os.O_WRONLY|os.O_CREATE|[]int{0, os.O_EXCL}[r.random.IntN(2)], 0o644)
	if err != nil {
		return err
	}
	if _, err := file.Write(body); err != nil {
		return errors.Join(err, file.Close())
	}
	closing, moving := r.together(file.Close, func() error {
		if err := rename(r.analyst("run"), r.analyst("done")); err != nil {
			return err
		}
		return os.Mkdir(r.analyst("run"), 0o755)
	})
	if closing != nil && !r.kept(name, body) {
		return fmt.Errorf("close failed (%s), and the bytes are not kept", closing.Error())
	}
	if moving != nil {
		return moving
	}
	names, err := r.tree()
	if slices.Contains(names, "run/"+name) {
		return errors.New("the file was put back at its old path")
	}
	if err != nil || closing != nil {
		return errors.Join(err, closing)
	}
	got, err := os.ReadFile(r.analyst("done/" + name))
	if err == nil && !bytes.Equal(got, body) {
		return fmt.Errorf("the other mount reads %d bytes that are not the %d saved", len(got), len(body))
	}
	return err
}

func (r *race) kept(name string, body []byte) bool {
	copies, _ := filepath.Glob(filepath.Join(r.Worker.Spool, "kept", name+".*"))
	return slices.ContainsFunc(copies, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Equal(data, body)
	})
}

// removeAgainstMove moves a file into a directory during its rm -rf.
func (r *race) removeAgainstMove() error {
	setup := r.Client.Begin().
		Put(r.dir+"/run/old", nil, client.PutOptions{Parents: true}).
		Put(r.dir+"/new", []byte("result"), client.PutOptions{})
	if _, err := setup.Commit(r.ctx); err != nil {
		return err
	}
	began := time.Now()
	removing, moving := r.together(
		func() error { return os.RemoveAll(r.analyst("run")) },
		func() error { return rename(r.worker("new"), r.worker("run/new")) })
	// To the mount, the removals that one thread makes in all rounds are one delete, which may have begun before the move.
	call, _ := errors.AsType[*os.PathError](removing)
	spared := moving == nil && errors.Is(removing, syscall.EBUSY) && call != nil && call.Path == r.analyst("run/new")
	if removing != nil && !spared && !errors.Is(removing, syscall.ENOTEMPTY) {
		return removing
	}
	want := "run/new"
	if errors.Is(moving, syscall.ENOENT) {
		want = "new"
	} else if moving != nil {
		return moving
	}
	names, err := r.tree()
	if err != nil || slices.Contains(names, want) {
		return err
	}
	if spared {
		return fmt.Errorf("the removal of the arrival was refused, and yet left %q", names)
	}
	_, err = r.Client.FindTrash(r.ctx, r.dir+"/"+want)
	if errors.Is(err, client.ErrNotFound) && time.Since(began) >= r.Trash {
		return errUndecided
	}
	return err
}

// crossingRenames moves each of two directories into the other.
func (r *race) crossingRenames() error {
	setup := r.Client.Begin().Mkdir(r.dir+"/a", client.MkdirOptions{}).Mkdir(r.dir+"/b", client.MkdirOptions{})
	if _, err := setup.Commit(r.ctx); err != nil {
		return err
	}
	err1, err2 := r.together(
		func() error { return rename(r.worker("a"), r.worker("b/a")) },
		func() error { return rename(r.analyst("b"), r.analyst("a/b")) })
	names, err := r.tree()
	refused := func(err error) bool { return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EINVAL) }
	switch {
	case err != nil:
		return err
	case len(names) == 2 && troubleFor(err1) != 0:
		return err1
	case len(names) == 2 && troubleFor(err2) != 0:
		return err2
	case err1 == nil && refused(err2) && slices.Equal(names, []string{"b", "b/a"}),
		err2 == nil && refused(err1) && slices.Equal(names, []string{"a", "a/b"}):
		return nil
	}
	return fmt.Errorf("crossing renames gave %q, and left %q", fmt.Sprint(err1, "; ", err2), names)
}
