package syscalls

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// deep is where the file lies in its run.
const deep = "/a/b/c/d"

// look is one way in which a program can find out whether a path leads anywhere.
type look struct {
	name string
	at   func(path string) error
}

var looks = []look{
	{"stat", func(path string) error { return unix.Stat(path, new(unix.Stat_t)) }},
	{"access", func(path string) error { return unix.Access(path, unix.F_OK) }},
	{"open", func(path string) error { return openAndClose(unix.AT_FDCWD, path, unix.O_RDONLY) }},
	{"open with O_PATH", func(path string) error { return openAndClose(unix.AT_FDCWD, path, pathOnly) }},
	{"readlink", func(path string) error {
		_, err := unix.Readlink(path, make([]byte, 1))
		if err == unix.EINVAL {
			return nil // That is how realpath learns that it exists.
		}
		return err
	}},
}

func openAndClose(dir int, path string, flags int) error {
	fd, err := openAt(dir, path, flags)
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

func (r *race) freshness() error {
	return CheckFreshness(r.worker(""), r.analyst(""), r.random.IntN(Looks))
}

// Looks is the number of ways in which CheckFreshness can look first.
var Looks = len(looks)

// CheckFreshness is given one empty directory, as two mounts show it. Whatever the writer's has acknowledged, the very
// next call on the reader's must see: a file that was closed, a move and a delete. The reader has made that same
// call just before, on the same thread, so that anything that could be remembered is. It makes the call that way chooses.
func CheckFreshness(writer, reader string, way int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	l := looks[way]
	if err := os.MkdirAll(writer+"/run"+deep, 0o755); err != nil {
		return err
	}
	dir, file := "/run"+deep, "/run"+deep+"/f"
	for _, step := range []struct {
		what   string
		change func() error
		path   string
		there  bool
	}{
		{"a close", func() error { return writeFile(writer+file, "first") }, file, true},
		{"a move", func() error { return rename(writer+"/run", writer+"/moved") }, file, false},
		{"a move", func() error { return rename(writer+"/moved", writer+"/run") }, dir, true},
		{"a move", func() error { return rename(writer+"/run/a", writer+"/a") }, dir, false},
		{"a move", func() error { return rename(writer+"/a", writer+"/run/a") }, file, true},
		{"an unlink", func() error { return syscall.Unlink(writer + file) }, file, false},
		{"an rmdir", func() error { return syscall.Rmdir(writer + dir) }, dir, false},
		{"a mkdir", func() error { return syscall.Mkdir(writer+dir, 0o755) }, dir, true},
	} {
		path := reader + step.path
		lookThere := func() error { return l.at(path) }
		if err := expect(uninterrupted(lookThere), !step.there); err != nil {
			return fmt.Errorf("%s of %s before %s: %w", l.name, step.path, step.what, err)
		}
		if err := uninterrupted(step.change); err != nil {
			return err
		}
		if err := expect(uninterrupted(lookThere), step.there); err != nil {
			return fmt.Errorf("%s of %s after %s: %w", l.name, step.path, step.what, err)
		}
	}
	return checkHeldDirectory(writer, reader)
}

// checkHeldDirectory checks contents and listings, and that a descriptor follows a move which a path does not.
func checkHeldDirectory(writer, reader string) error {
	const dir = "/run" + deep
	held, err := openAt(unix.AT_FDCWD, reader+dir, pathOnly)
	if err != nil {
		return err
	}
	defer unix.Close(held)
	for i, text := range []string{"one", "two"} {
		if err := writeFile(writer+dir+"/f", text); err != nil {
			return err
		}
		if err := openAndClose(held, "f", pathOnly); err != nil {
			return fmt.Errorf("open beneath a descriptor, after close %d: %w", i+1, err)
		}
		got, err := os.ReadFile(reader + dir + "/f")
		if err != nil {
			return err
		}
		if string(got) != text {
			return fmt.Errorf("read %q after %q was closed", got, text)
		}
	}
	if err := writeFile(writer+dir+"/g", "three"); err != nil {
		return err
	}
	entries, err := os.ReadDir(reader + dir)
	if err != nil {
		return err
	}
	if len(entries) != 2 {
		return fmt.Errorf("listed %v after f and g were closed", entries)
	}
	if err := rename(writer+"/run", writer+"/done"); err != nil {
		return err
	}
	if err := expect(openAndClose(unix.AT_FDCWD, reader+dir+"/h", unix.O_WRONLY|unix.O_CREAT), false); err != nil {
		return fmt.Errorf("create at the old path of a run: %w", err)
	}
	if err := openAndClose(held, "g", unix.O_RDONLY); err != nil {
		return fmt.Errorf("open beneath a descriptor, after a move: %w", err)
	}
	return nil
}

// expect returns nil if a look that ended with err shows that the path is there, or is not, as it should.
func expect(err error, there bool) error {
	switch {
	case there:
		return err
	case err == nil:
		return errors.New("a stale success")
	case errors.Is(err, syscall.ENOENT):
		return nil
	}
	return err
}

func writeFile(path, text string) error {
	fd, err := openAt(unix.AT_FDCWD, path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = unix.Write(fd, []byte(text))
	return errors.Join(err, unix.Close(fd))
}
