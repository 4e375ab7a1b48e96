//go:build linux

package fusedev

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const fileNode = 2

var fileAttr = fuse.Attr{Ino: fileNode, Mode: unix.S_IFREG | 0o644, Size: 8 << 20, Nlink: 1}

// oneFile has a file of zeros, and a name whose lookup waits until it is interrupted.
type oneFile struct {
	fuse.RawFileSystem
	*Device
	path    string
	open    atomic.Int64
	mayRead chan struct{}
	stuck   chan struct{}
}

func mountOneFile(t *testing.T) *oneFile {
	if err := unix.Access("/dev/fuse", unix.W_OK); err != nil {
		t.Skip("no FUSE here:", err)
	}
	dir := t.TempDir()
	f := &oneFile{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), path: filepath.Join(dir, "file"),
		mayRead: make(chan struct{}), stuck: make(chan struct{}, 1),
	}
	var err error
	options := &fuse.MountOptions{FsName: "test", Name: "test"}
	f.Device, err = Mount(dir, f, options, func(_, _ uint64) { f.open.Add(-1) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := f.Unmount(); err != nil {
			t.Fatal(err)
		}
		f.Wait()
	})
	return f
}

func (f *oneFile) Lookup(cancel <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name != "file" {
		f.stuck <- struct{}{}
		<-cancel
		return fuse.EINTR
	}
	out.NodeId = fileNode
	out.Attr = fileAttr
	return fuse.OK
}

func (f *oneFile) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Attr = fileAttr
	if in.NodeId == fuse.FUSE_ROOT_ID {
		out.Attr = fuse.Attr{Ino: in.NodeId, Mode: unix.S_IFDIR | 0o755}
	}
	return fuse.OK
}

func (f *oneFile) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	f.open.Add(1)
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return fuse.OK
}

func (f *oneFile) Read(_ <-chan struct{}, _ *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	<-f.mayRead
	clear(buf)
	return fuse.ReadResultData(buf), fuse.OK
}

func (f *oneFile) openFile(t *testing.T) int {
	fd, err := unix.Open(f.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	check(t, err)
	return fd
}

func (f *oneFile) expectOpen(t *testing.T, want int64) {
	t.Helper()
	const forgotten = 99
	check(t, f.Drain(t.Context(), forgotten, fileNode))
	if got := f.open.Load(); got != want {
		t.Fatalf("after a drain %d handles seem open, not %d", got, want)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestADrainTellsWhetherAFileIsOpen(t *testing.T) {
	f := mountOneFile(t)
	for range 1000 {
		fd := f.openFile(t)
		mapping, err := unix.Mmap(fd, 0, 4096, unix.PROT_READ, unix.MAP_SHARED)
		check(t, err)
		check(t, unix.Close(fd))
		f.expectOpen(t, 1)
		check(t, unix.Munmap(mapping))
		f.expectOpen(t, 0)
	}
}

func TestADrainWaitsForReadAhead(t *testing.T) {
	f := mountOneFile(t)
	fd := f.openFile(t)
	check(t, unix.Fadvise(fd, 0, 1<<20, unix.FADV_WILLNEED))
	check(t, unix.Close(fd))

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := f.Drain(ctx, fileNode)
	close(f.mayRead)
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a READ unanswered, the drain returned %v", err)
	}
	f.expectOpen(t, 0)
}

func TestASignalCancelsAHandler(t *testing.T) {
	f := mountOneFile(t)
	stat := exec.CommandContext(t.Context(), "stat", f.path+"-stuck")
	check(t, stat.Start())
	<-f.stuck
	check(t, stat.Process.Kill())
	if stat.Wait() == nil { // The kernel lets it die only once the handler has answered.
		t.Error("the lookup succeeded")
	}
}

func TestAFileIsExtendedWithoutAChangeOfItsPages(t *testing.T) {
	f := mountOneFile(t)
	close(f.mayRead)
	fd := f.openFile(t)
	defer unix.Close(fd)
	for _, size := range []uint64{fileAttr.Size + 1, fileAttr.Size + 5000} {
		status := f.Extend(fileNode, size)
		var known unix.Statx_t
		check(t, unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &known))
		if !status.Ok() || known.Size != size {
			t.Fatalf("got %v and the size %d, not %d", status, known.Size, size)
		}
	}
	if status := f.InodeNotify(fileNode, 0, 0); !status.Ok() {
		t.Fatal(status)
	}
}

func TestTheHelperOfLibfuseMountsAndUnmounts(t *testing.T) {
	if _, err := exec.LookPath("fusermount3"); err != nil || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("no FUSE here")
	}
	dir := t.TempDir()
	options := &fuse.MountOptions{FsName: "a:1,b:2", Name: "test"}
	fd, err := mountByHelper(dir, options, []string{"ro", "max_read=1048576"})
	check(t, err)
	defer unix.Close(fd)
	first := new(buffer)
	_, err = unix.Read(fd, first[:])
	check(t, errors.Join(err, runHelper(nil, "-u", dir)))
	if got := as[fuse.InHeader](first[:]).Opcode; got != opInit {
		t.Errorf("the first request has number %d", got)
	}
}
