//go:build linux

package mount

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func (r *rig) stat(path string) os.FileInfo {
	r.Helper()
	info, err := os.Lstat(path)
	r.ok(err)
	return info
}

func TestALinkIsACloneThatCannotBeWrittenInPlace(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	text := noise(100_000)
	r.write(m.at("f"), text)
	r.ok(os.Link(m.at("f"), m.at("g")))
	r.fails(os.Link(m.at("f"), m.at("g")), syscall.EEXIST)
	r.ok(r.open(m.at("f"), os.O_APPEND, "more").Close())
	r.ok(os.Rename(m.at("g"), m.at("h")))
	for _, on := range []mounted{m, elsewhere} {
		r.shows(on.at("h"), text)
		for _, flags := range []int{os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_WRONLY | os.O_TRUNC} {
			_, err := os.OpenFile(on.at("h"), flags, 0)
			r.fails(err, syscall.EPERM)
		}
		r.fails(os.Truncate(on.at("h"), 1), syscall.EPERM)
		if os.SameFile(r.stat(on.at("f")), r.stat(on.at("h"))) {
			t.Fatal("the clone has the inode number of its source")
		}
	}
	r.ok(os.Chmod(m.at("h"), 0o600))
	r.ok(os.Link(m.at("h"), m.at("i")))
	r.ok(os.Rename(m.at("f"), m.at("h")))
	r.write(m.at("h"), "replaced")
	r.holds("/i", text)
	r.ok(os.Remove(m.at("i")))

	r.ok(os.Symlink("h", m.at("s")))
	r.ok(os.Link(m.at("s"), m.at("t")))
	r.shows(elsewhere.at("t"), "replaced")
	r.ok(os.MkdirAll(m.at(".git/objects/4f"), 0o755))
	r.fails(os.Link(m.at("h"), m.at(".git/objects/4f/00")), syscall.EPERM)
}

func (r *rig) hasXattrs(path string, namesAndValues ...string) {
	r.Helper()
	buffer := make([]byte, 100)
	var names string
	for i := 0; i < len(namesAndValues); i += 2 {
		size, err := unix.Getxattr(path, namesAndValues[i], buffer)
		r.same(namesAndValues[i], buffer[:max(size, 0)], err, namesAndValues[i+1])
		names += namesAndValues[i] + "\x00"
	}
	size, err := unix.Listxattr(path, nil)
	r.ok(err)
	_, err = unix.Listxattr(path, buffer)
	r.same("the names", buffer[:size], err, names)
}

func TestExtendedAttributesReachOtherMounts(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	r.write(m.at("f"), "f")
	r.ok(os.Mkdir(m.at("d"), 0o755))
	for _, name := range []string{"f", "d", "."} {
		here, there := m.at(name), elsewhere.at(name)
		r.hasXattrs(there)
		r.ok(unix.Setxattr(here, "user.a", []byte("one"), unix.XATTR_CREATE))
		r.ok(unix.Setxattr(here, "user.empty", nil, 0))
		r.hasXattrs(there, "user.a", "one", "user.empty", "")
		r.fails(unix.Setxattr(there, "user.a", nil, unix.XATTR_CREATE), syscall.EEXIST)
		r.fails(unix.Setxattr(there, "user.b", nil, unix.XATTR_REPLACE), syscall.ENODATA)
		r.fails(unix.Setxattr(there, "user.b", []byte(strings.Repeat("b", maxXattrs)), 0), syscall.ENOSPC)
		_, err := unix.Getxattr(there, "user.a", make([]byte, 1))
		r.fails(err, syscall.ERANGE)
		r.ok(unix.Removexattr(there, "user.empty"))
		r.hasXattrs(here, "user.a", "one")
		r.fails(unix.Removexattr(here, "user.empty"), syscall.ENODATA)
	}
}

func TestExtendedAttributesOutlastWrites(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "new")
	r.ok(unix.Setxattr(m.at("f"), "user.a", []byte("1"), 0))
	r.lacks("/f")
	r.ok(file.Close())
	r.hasXattrs(elsewhere.at("f"), "user.a", "1")

	file = r.open(m.at("f"), os.O_TRUNC, "replaced")
	r.ok(unix.Setxattr(m.at("f"), "user.b", []byte("2"), 0))
	r.ok(file.Close())
	r.ok(r.open(elsewhere.at("f"), os.O_APPEND, " and more").Close())
	r.ok(os.Link(m.at("f"), m.at("g")))
	r.hasXattrs(elsewhere.at("g"), "user.a", "1", "user.b", "2")
	r.holds("/g", "replaced and more")
}

// The requests are made by hand, since the kernel spares the set-id bits when root truncates.
func TestChownAndTruncateTakeTheSetIDBitsOff(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "program")
	for name, change := range map[string]func(id uint64){
		"chown": func(uint64) { r.ok(os.Chown(m.at("f"), os.Getuid(), os.Getgid())) },
		"truncate": func(id uint64) {
			var in fuse.SetAttrIn
			in.NodeId = id
			in.Valid = fuse.FATTR_SIZE | fuse.FATTR_KILL_SUIDGID
			m.fs.SetAttr(nil, &in, new(fuse.AttrOut))
		},
	} {
		r.ok(syscall.Chmod(m.at("f"), 0o6755))
		r.stat(m.at("f"))
		change(m.fs.nodes.child(m.fs.nodes.get(fuse.FUSE_ROOT_ID), "f").id)
		info, err := r.other.Stat(t.Context(), "/f")
		if err != nil || info.Mode != 0o755 {
			t.Fatalf("after %s: mode %o, %v", name, info.GetMode(), err)
		}
	}
}

// follows polls as tail -f does, and then reads what has been added.
func (r *rig) follows(file *os.File, want string) {
	r.Helper()
	offset, err := file.Seek(0, io.SeekCurrent)
	r.ok(err)
	r.poll(file, func(size int64) bool { return size == offset+int64(len(want)) })
	got, err := io.ReadAll(file)
	r.same("what was appended", got, err, want)
}

func (r *rig) poll(file *os.File, done func(size int64) bool) {
	r.Helper()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		info, err := file.Stat()
		r.ok(err)
		if done(info.Size()) {
			return
		}
	}
	r.Fatal("gave up polling", file.Name())
}

func TestAReaderSeesAppendsFromElsewhereAndNoOtherChange(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	elsewhere := r.mount(Config{timing: timing{mark: time.Hour, release: time.Hour, save: time.Hour, tail: time.Nanosecond}})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	r.write(m.at("run/log"), "first")
	reader, err := os.Open(elsewhere.at("run/log"))
	r.ok(err)
	defer reader.Close()
	n := elsewhere.fs.nodes.child(elsewhere.fs.nodes.child(elsewhere.fs.nodes.get(fuse.FUSE_ROOT_ID), "run"), "log")
	r.follows(reader, "first")
	r.ok(r.open(m.at("run/log"), os.O_APPEND, " second").Close())
	r.follows(reader, " second")

	large := noise(100_000)
	r.ok(r.open(m.at("run/log"), os.O_APPEND, " third").Close())
	r.ok(os.Rename(m.at("run"), m.at("moved")))
	r.ok(r.open(m.at("moved/log"), os.O_APPEND, large).Close())
	r.follows(reader, " third"+large)

	r.ok(r.open(m.at("moved/log"), 0, "FIRST").Close())
	r.ok(r.open(m.at("moved/log"), os.O_APPEND, "unseen").Close())
	r.poll(reader, func(int64) (diverged bool) {
		elsewhere.fs.nodes.locked(func() { diverged = n.tailing.diverged })
		return diverged
	})
	got, err := io.ReadAll(io.NewSectionReader(reader, 0, 1<<20))
	r.same("the file that stayed open", got, err, "first second third"+large)
}
