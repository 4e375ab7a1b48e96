//go:build linux

package kernelnames

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// walkerName is the first argument of a walker, which is this program again, whichever that is.
const walkerName = "coppice-walker"

// refreshMark comes before a path whose attributes the kernel is to ask for, through any link.
const refreshMark = "!"

// writeBackMark comes before a directory whose file system is to write its changed pages back.
const writeBackMark = ">"

// During init the program runs on its first thread, whose id is that of the process.
func init() {
	if len(os.Args) == 1 && os.Args[0] == walkerName {
		signal.Ignore(syscall.SIGINT, syscall.SIGHUP, syscall.SIGTERM) // It ends with its input.
		walk(os.Stdin, os.Stdout)
		os.Exit(0)
	}
}

// walk looks up paths that end in NUL. It answers an empty one with a byte.
func walk(in io.Reader, out io.Writer) {
	for paths := bufio.NewReader(in); ; {
		path, err := paths.ReadString(0)
		if err != nil {
			return
		}
		if len(path) == 1 {
			_, _ = out.Write([]byte{0}) // If the mount has gone, the input ends too.
			continue
		}
		if link, marked := strings.CutPrefix(path[:len(path)-1], refreshMark); marked {
			if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, new(unix.Statx_t)) != nil {
				return
			}
			continue
		}
		if dir, marked := strings.CutPrefix(path[:len(path)-1], writeBackMark); marked {
			fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY, 0)
			if err != nil {
				return
			}
			_ = unix.Syncfs(fd) // The programs that own the pages hear of a failure.
			_ = unix.Close(fd)
			continue
		}
		const justLookUp = unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT | unix.AT_STATX_DONT_SYNC
		_ = unix.Statx(unix.AT_FDCWD, path[:len(path)-1], justLookUp, 0, new(unix.Statx_t)) // It may well be absent.
	}
}

// walker is the mount's end of one.
type walker struct {
	cmd     *exec.Cmd
	paths   io.Writer
	reports io.Reader
}

// startWalker returns one that is killed when ctx ends.
func startWalker(ctx context.Context) (w walker, err error) {
	w.cmd = exec.CommandContext(ctx, "/proc/self/exe")
	w.cmd.Args = []string{walkerName}
	w.cmd.Env = []string{"GOMAXPROCS=1"}
	w.cmd.Dir = "/"
	w.paths, err = w.cmd.StdinPipe()
	if err != nil {
		return w, err
	}
	w.reports, err = w.cmd.StdoutPipe()
	if err != nil {
		return w, err
	}
	return w, w.cmd.Start()
}

// walk returns once the walker has looked all the paths up.
func (w walker) walk(paths []string) error {
	var message []byte
	for _, path := range paths {
		message = append(append(message, path...), 0)
	}
	if _, err := w.paths.Write(append(message, 0)); err != nil {
		return err
	}
	_, err := io.ReadFull(w.reports, make([]byte, 1))
	return err
}

// Refresh is LookUp, but has the kernel ask for the size of the file that an absolute path leads to.
func Refresh(ctx context.Context, path string) error { return LookUp(ctx, refreshMark+path) }

// WriteBack is LookUp, but has the kernel write back all that mappings have changed in the mount at an absolute path.
func WriteBack(ctx context.Context, dir string) error { return LookUp(ctx, writeBackMark+dir) }

// LookUp has a walker of its own look one path up.
func LookUp(ctx context.Context, path string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w, err := startWalker(ctx)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() {
		done <- w.walk([]string{path})
		_ = w.cmd.Wait() // It is killed.
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
