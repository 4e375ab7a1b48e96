//go:build linux

package mount

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// checkingMount returns a mount for all users, on which nothing that spares a request ends with time.
func (r *rig) checkingMount() mounted {
	if os.Geteuid() != 0 {
		r.Skip("it takes root")
	}
	return r.mount(Config{AllowOther: true, timing: timing{directory: time.Hour, step: time.Hour}})
}

func TestChecksOfPermissionsOnANewPathCostNoRequest(t *testing.T) {
	const depth = 6
	r := newRig(t)
	m := r.checkingMount()
	// A try takes more if the root is not yet held, or if a busy machine hides a call from /proc.
	tried := 0
	r.await("each element takes one request", func() bool {
		tried++
		path := strings.Repeat(fmt.Sprint("/", tried), depth)
		r.replace(path, "")
		return r.countReads(func() { r.stat(m.at(path)) }) == depth
	})
}

// An open with O_PATH ends at its lookup, so the thread's next request looks like a check of permissions.
func TestALookupDescribesADirectoryOnlyToItsOwnCall(t *testing.T) {
	r := newRig(t)
	m := r.checkingMount()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r.replace("/d/f", "")
	fd, err := unix.Open(m.at("d"), unix.O_PATH|unix.O_CLOEXEC, 0)
	r.ok(err)
	defer unix.Close(fd)
	r.chmod("/d", 0o700)
	var status unix.Stat_t
	r.ok(unix.Fstat(fd, &status))
	if status.Mode != syscall.S_IFDIR|0o700 {
		t.Errorf("the mode is %o", status.Mode)
	}
}

func TestALookupDescribesADirectoryOnlyOnce(t *testing.T) {
	r := newRig(t)
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	sameRegisters := func(uint32) string { return "stat" }
	m := r.mount(Config{AllowOther: true, SystemCall: sameRegisters, timing: timing{step: time.Hour}})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r.replace("/d/f", "")
	dir := r.openToRead(m.at("d"))
	r.chmod("/d", 0o700)
	info, err := dir.Stat()
	r.ok(err)
	if info.Mode().Perm() != 0o700 {
		t.Errorf("the mode is %v", info.Mode())
	}
}

func TestTheReaderOfTheDeviceDescribesOnlyADirectoryThatIsHeld(t *testing.T) {
	const thread = 1
	r := newRig(t)
	m := r.checkingMount()
	table := m.fs.table
	r.replace("/d/f", "")
	var dir, file *node
	var out fuse.AttrOut
	atOnce := func(n *node) bool {
		return m.fs.GetAttrAtOnce(&fuse.InHeader{NodeId: n.number, Caller: fuse.Caller{Pid: thread}}, &out)
	}
	for _, mode := range []uint32{0o750, 0o700} {
		r.chmod("/d", mode)
		if dir != nil && atOnce(dir) && out.Mode != syscall.S_IFDIR|mode {
			t.Errorf("the mode is still %o", out.Mode)
		}
		r.await("the directory is held", func() bool {
			open := r.openToRead(m.at("d/f")) // The kernel forgets neither node meanwhile.
			defer open.Close()
			table.locked(func() {
				dir = table.child(table.nodes[fuse.FUSE_ROOT_ID], "d")
				file = table.child(dir, "f")
			})
			return atOnce(dir)
		})
		if out.Mode != syscall.S_IFDIR|mode || out.Timeout() != 0 {
			t.Errorf("the answer is %+v", out)
		}
		if got := r.stat(m.at("d")).Sys().(*syscall.Stat_t); got.Mode != out.Mode || got.Ino != out.Ino {
			t.Errorf("the kernel has %+v, and not %+v", got, out)
		}
	}
	if atOnce(file) {
		t.Error("a file was described")
	}
	table.locked(func() { table.steps[thread] = lastStep{dir: dir} })
	if atOnce(dir) {
		t.Error("a lookup was left to describe the directory to a later call")
	}
}

func TestAMountsOwnChangesShowInADirectorysTimes(t *testing.T) {
	r := newRig(t)
	m := r.checkingMount()
	r.replace("/d/sub/f", "")
	long := time.Unix(1, 0)
	for _, c := range []struct {
		name   string
		change func() error
		free   bool // The answer to the write has the times.
	}{
		{"mkdir", func() error { return os.Mkdir(m.at("d/x"), 0o755) }, true},
		{"create", func() error { return os.WriteFile(m.at("d/x"), nil, 0o644) }, true},
		{"symlink", func() error { return os.Symlink("sub", m.at("d/x")) }, true},
		{"rename into it", func() error { return os.Rename(m.at("d/sub/f"), m.at("d/x")) }, true},
		{"rename out of it", func() error { return os.Rename(m.at("d/old"), m.at("d/sub/x")) }, true},
		{"unlink", func() error { return os.Remove(m.at("d/old")) }, false},
		{"utimes after mkdir", func() error {
			r.ok(os.Mkdir(m.at("d/x"), 0o755))
			return os.Chtimes(m.at("d"), long, long)
		}, false},
	} {
		r.await("the times are free after "+c.name, func() bool {
			r.settle()
			_, _ = r.other.Remove(t.Context(), "/d/x", client.RemoveOptions{}) // It is absent at first.
			r.replace("/d/old", "")
			r.replace("/d/sub/f", "")
			r.ok(os.Chtimes(m.at("d"), long, long))
			r.stat(m.at("d/sub"))
			r.ok(c.change())
			var got *syscall.Stat_t
			reads := r.countReads(func() { got = r.stat(m.at("d")).Sys().(*syscall.Stat_t) })
			want, err := r.other.Stat(t.Context(), "/d")
			r.ok(err)
			if got.Mtim.Nano() != want.GetMtimeNs() || got.Ctim.Nano() != want.GetCtimeNs() {
				t.Fatalf("after %s the times are %v and %v, where the tree has %v", c.name, got.Mtim, got.Ctim, want)
			}
			return reads == 0 || !c.free
		})
	}
}
