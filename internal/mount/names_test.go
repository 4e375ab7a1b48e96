//go:build linux

package mount

import (
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

func TestLookupsAreNotStale(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	for i := range 20 {
		_, err := os.Stat(m.at("x"))
		b.fails(err, syscall.ENOENT)
		b.committed(b.other.Put(t.Context(), "/x/f", []byte{byte(i)}, client.PutOptions{Parents: true}))
		b.shows(m.at("x/f"), string([]byte{byte(i)}))
		b.committed(b.other.Begin().RemoveAll("/x", client.Guarded{Force: true}).Put("/x", nil, client.PutOptions{}).Commit(t.Context()))
		b.ok(syscall.Unlink(m.at("x")))
	}
}

func TestMetadataReachesOtherMounts(t *testing.T) {
	b := newBench(t)
	m, elsewhere := b.mount(Config{}), b.mount(Config{})
	when := time.Unix(1e9, 42)
	b.write(m.at("f"), "12345")
	b.ok(os.Truncate(m.at("f"), 3))
	b.ok(os.Chown(m.at("f"), 12, 34))
	b.ok(os.Chmod(m.at("f"), 0o640))
	b.ok(os.Chtimes(m.at("f"), when, when))
	b.ok(os.Symlink("f", m.at("link")))
	b.ok(syscall.Mkfifo(m.at("pipe"), 0o600))

	info, err := os.Stat(elsewhere.at("link"))
	b.ok(err)
	if s := info.Sys().(*syscall.Stat_t); info.Mode() != 0o640 || !info.ModTime().Equal(when) || s.Size != 3 || s.Uid != 12 || s.Gid != 34 {
		t.Fatalf("got %+v", s)
	}
	if info, err := os.Stat(elsewhere.at("pipe")); err != nil || info.Mode() != os.ModeNamedPipe|0o600 {
		t.Fatal(info, err)
	}
}

func TestRefusals(t *testing.T) {
	b := newBench(t)
	m := b.mount(Config{})
	b.ok(os.MkdirAll(m.at("d/sub"), 0o755))
	b.write(m.at("f"), "f")
	b.write(m.at("g"), "g")
	rename := func(from, to string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, m.at(from), unix.AT_FDCWD, m.at(to), flags)
	}
	b.fails(rename("f", "g", unix.RENAME_NOREPLACE), syscall.EEXIST)
	b.fails(rename("f", "g", unix.RENAME_EXCHANGE), syscall.EINVAL)
	b.fails(syscall.Rmdir(m.at("d")), syscall.ENOTEMPTY)
	b.fails(os.Link(m.at("f"), m.at("h")), syscall.EPERM)
	b.fails(syscall.Setxattr(m.at("f"), "user.x", nil, 0), syscall.EOPNOTSUPP)
	b.fails(syscall.Access(m.at("f"), unix.X_OK), syscall.EACCES)
	b.fails(os.Mkdir(m.at(strings.Repeat("n", 256)), 0o755), syscall.ENAMETOOLONG)
	b.fails(os.Truncate(m.at("f"), maxFile+1), syscall.EFBIG)
	b.ok(rename("f", "h", unix.RENAME_NOREPLACE))
	b.lists(m.dir, "d", "g", "h")
}

func TestAListingIsOfOneVersion(t *testing.T) {
	const entries = 9000
	b := newBench(t)
	m, tx := b.mount(Config{}), b.other.Begin().Mkdir("/d", client.MkdirOptions{})
	for i := range entries {
		tx.Put(fmt.Sprintf("/d/%05d", i), nil, client.PutOptions{})
	}
	b.committed(tx.Commit(t.Context()))
	dir, err := os.Open(m.at("d"))
	b.ok(err)
	defer dir.Close()
	names, err := dir.Readdirnames(10)
	b.ok(err)
	b.committed(b.other.Move(t.Context(), "/d/08999", "/d/0", client.MoveOptions{}))
	rest, err := dir.Readdirnames(-1)
	b.ok(err)
	if names = append(names, rest...); len(names) != entries {
		t.Fatalf("%d names", len(names))
	}
	for i, name := range names {
		if name != fmt.Sprintf("%05d", i) {
			t.Fatalf("name %d is %s", i, name)
		}
	}
	_, err = dir.Seek(0, io.SeekStart)
	b.ok(err)
	if names, err = dir.Readdirnames(1); err != nil || names[0] != "0" {
		t.Fatal("after a rewind:", names, err)
	}
}

func TestAPinnedVersionIsReadOnlyAndStays(t *testing.T) {
	b := newBench(t)
	text := noise(100_000)
	b.committed(b.other.Put(t.Context(), "/run/f", []byte(text), client.PutOptions{Parents: true}))
	pin, err := b.other.Pin(t.Context(), 0)
	b.ok(err)
	b.committed(b.other.RemoveAll(t.Context(), "/run", client.Guarded{Force: true}))
	m := b.mount(Config{Pin: pin})
	b.lists(m.dir, "run")
	b.shows(m.at("run/f"), text)
	b.fails(os.Remove(m.at("run/f")), syscall.EROFS)
}
