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

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestLookupsAreNotStale(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for i := range 20 {
		_, err := os.Stat(m.at("x"))
		r.fails(err, syscall.ENOENT)
		r.committed(r.other.Put(t.Context(), "/x/f", []byte{byte(i)}, client.PutOptions{Parents: true}))
		r.shows(m.at("x/f"), string([]byte{byte(i)}))
		r.committed(r.other.Begin().RemoveAll("/x", client.Guarded{Force: true}).Put("/x", nil, client.PutOptions{}).Commit(t.Context()))
		r.ok(syscall.Unlink(m.at("x")))
	}
}

func TestMetadataReachesOtherMounts(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	when := time.Unix(1e9, 42)
	r.write(m.at("f"), "12345")
	r.ok(os.Truncate(m.at("f"), 3))
	r.ok(os.Chown(m.at("f"), 12, 34))
	r.ok(os.Chmod(m.at("f"), 0o640))
	r.ok(os.Chtimes(m.at("f"), when, when))
	r.ok(os.Symlink("f", m.at("link")))
	r.ok(syscall.Mkfifo(m.at("pipe"), 0o600))

	info, err := os.Stat(elsewhere.at("link"))
	r.ok(err)
	if s := info.Sys().(*syscall.Stat_t); info.Mode() != 0o640 || !info.ModTime().Equal(when) || s.Size != 3 || s.Uid != 12 || s.Gid != 34 {
		t.Fatalf("got %+v", s)
	}
	if info, err := os.Stat(elsewhere.at("pipe")); err != nil || info.Mode() != os.ModeNamedPipe|0o600 {
		t.Fatal(info, err)
	}
}

func TestStatfsGivesWhatIsLeftOfTheQuota(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 10 * blockSize, Entries: 5}))
	r.write(m.at("f"), noise(blockSize+1))
	var s syscall.Statfs_t
	r.ok(syscall.Statfs(m.dir, &s))
	if s.Blocks != 10 || s.Bavail != 8 || s.Files != 5 || s.Ffree != 4 {
		t.Fatalf("got %+v", s)
	}
}

func TestRefusals(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.MkdirAll(m.at("d/sub"), 0o755))
	r.write(m.at("f"), "f")
	r.write(m.at("g"), "g")
	rename := func(from, to string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, m.at(from), unix.AT_FDCWD, m.at(to), flags)
	}
	r.fails(rename("f", "g", unix.RENAME_NOREPLACE), syscall.EEXIST)
	r.fails(rename("f", "g", unix.RENAME_EXCHANGE), syscall.EINVAL)
	r.fails(syscall.Rmdir(m.at("d")), syscall.ENOTEMPTY)
	r.fails(os.Link(m.at("d"), m.at("h")), syscall.EPERM)
	r.fails(syscall.Setxattr(m.at("f"), "other.x", nil, 0), syscall.EOPNOTSUPP)
	r.fails(syscall.Access(m.at("f"), unix.X_OK), syscall.EACCES)
	r.fails(os.Mkdir(m.at(strings.Repeat("n", 256)), 0o755), syscall.ENAMETOOLONG)
	r.fails(os.Truncate(m.at("f"), api.MaxFile+1), syscall.EFBIG)
	r.ok(rename("f", "h", unix.RENAME_NOREPLACE))
	r.lists(m.dir, "d", "g", "h")
}

func TestAListingIsOfOneVersion(t *testing.T) {
	const entries = 9000
	r := newRig(t)
	m, tx := r.mount(Config{}), r.other.Begin().Mkdir("/d", client.MkdirOptions{})
	for i := range entries {
		tx.Put(fmt.Sprintf("/d/%05d", i), nil, client.PutOptions{})
	}
	r.committed(tx.Commit(t.Context()))
	dir, err := os.Open(m.at("d"))
	r.ok(err)
	defer dir.Close()
	names, err := dir.Readdirnames(10)
	r.ok(err)
	r.committed(r.other.Move(t.Context(), "/d/08999", "/d/0", client.MoveOptions{}))
	rest, err := dir.Readdirnames(-1)
	r.ok(err)
	if names = append(names, rest...); len(names) != entries {
		t.Fatalf("%d names", len(names))
	}
	for i, name := range names {
		if name != fmt.Sprintf("%05d", i) {
			t.Fatalf("name %d is %s", i, name)
		}
	}
	_, err = dir.Seek(0, io.SeekStart)
	r.ok(err)
	if names, err = dir.Readdirnames(1); err != nil || names[0] != "0" {
		t.Fatal("after a rewind:", names, err)
	}
}

func TestAPinnedVersionIsReadOnlyAndStays(t *testing.T) {
	r := newRig(t)
	text := noise(100_000)
	r.committed(r.other.Put(t.Context(), "/run/f", []byte(text), client.PutOptions{Parents: true}))
	pin, err := r.other.Pin(t.Context(), 0)
	r.ok(err)
	r.committed(r.other.RemoveAll(t.Context(), "/run", client.Guarded{Force: true}))
	m := r.mount(Config{Pin: pin})
	r.lists(m.dir, "run")
	r.shows(m.at("run/f"), text)
	r.fails(os.Remove(m.at("run/f")), syscall.EROFS)
}
