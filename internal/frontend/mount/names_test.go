//go:build linux

package mount

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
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
	m := r.mount(Config{At: pin.Number()})
	r.lists(m.dir, "run")
	r.shows(m.at("run/f"), text)
	r.fails(os.Remove(m.at("run/f")), syscall.EROFS)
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

// A copy has all the attributes of the link, and its mark does not say which entry it was given to.
func TestACopyOfALinkCanBeWritten(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	r.write(m.at("run/f"), "old")
	r.ok(os.Link(m.at("run/f"), m.at("run/g")))
	r.committed(r.other.Copy(t.Context(), "/run", "/copy", client.CopyOptions{}))
	r.write(m.at("copy/g"), "new")
	r.holds("/copy/g", "new")
	r.committed(r.other.Copy(t.Context(), "/run/g", "/run/h", client.CopyOptions{}))
	r.write(m.at("run/h"), "newer")
	r.moves("/run", "/moved")
	r.moves("/moved/g", "/g")
	r.fails(os.WriteFile(m.at("g"), nil, 0o644), syscall.EPERM)
}

// The link's readers may have no right to see the directory of its source.
func TestALinkDoesNotTellThePathOfItsSource(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("patients"), 0o700))
	r.write(m.at("patients/f"), "text")
	r.ok(os.Link(m.at("patients/f"), m.at("public")))
	link, err := r.other.Stat(t.Context(), "/public")
	r.ok(err)
	move := &api.Op{Op: &api.Op_Move{Move: &api.Move{From: "/public", To: "/moved"}}}
	moved, err := r.other.Internal().Conn.Describe(t.Context(), move)
	r.ok(err)
	for _, seen := range []*api.Entry{link.Entry, moved.GetEntry()} {
		if got := string(seen.GetAttrs()[api.LinkAttr]); got != api.BareLinkMark || strings.Contains(seen.String(), "patients") {
			t.Errorf("its readers see %v", seen)
		}
	}
}

func TestTheConditionsOfAnXattrHoldBetweenMounts(t *testing.T) {
	r := newRig(t)
	r.replace("/job", "text")
	m := r.mount(Config{})
	first, second := int(r.openToRead(m.at("job")).Fd()), int(r.openToRead(r.mount(Config{}).at("job")).Fd())
	set := func(fd int, value string, flags int) error {
		return unix.Fsetxattr(fd, "user.taken", []byte(value), flags)
	}
	r.ok(set(first, "a", unix.XATTR_CREATE))
	r.fails(set(second, "b", unix.XATTR_CREATE), syscall.EEXIST)
	value := make([]byte, 1)
	_, err := unix.Fgetxattr(second, "user.taken", value)
	r.same("what the loser reads", value, err, "a")

	r.ok(unix.Fremovexattr(first, "user.taken"))
	r.fails(set(second, "b", unix.XATTR_REPLACE), syscall.ENODATA)
	r.ok(set(second, "", unix.XATTR_CREATE))
	r.ok(set(first, "c", unix.XATTR_REPLACE))
	r.ok(unix.Fremovexattr(first, "user.taken"))
	r.ok(set(second, "d", unix.XATTR_CREATE))
	r.hasXattrs(m.at("job"), "user.taken", "d")

	r.ok(os.Remove(m.at("job")))
	r.ok(set(first, "e", 0))
	r.fails(set(first, "f", unix.XATTR_CREATE), syscall.EEXIST)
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

func TestARecursiveRemovalCanBeUndoneWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	describe := func() (lines []string) {
		for e, err := range r.other.Walk(t.Context(), "/p") {
			r.ok(err)
			lines = append(lines, fmt.Sprint(e.GetName(), e.GetKind(), e.GetSize(), e.GetMode()))
		}
		return lines
	}
	// An earlier directory of the same name, and a file that was replaced, are no part of the removal.
	r.ok(os.MkdirAll(m.at("p/run"), 0o755))
	r.write(m.at("p/run/earlier"), "x")
	r.ok(os.RemoveAll(m.at("p/run")))
	r.ok(os.MkdirAll(m.at("p/run/a/b"), 0o750))
	r.ok(os.Mkdir(m.at("p/run/empty"), 0o700))
	r.write(m.at("p/run/tmp"), "first")
	r.write(m.at("p/run/tmp"), "the second")
	r.ok(os.Rename(m.at("p/run/tmp"), m.at("p/run/a/b/result")))
	r.ok(os.Symlink("a/b/result", m.at("p/run/link")))
	want := describe()

	r.ok(os.RemoveAll(m.at("p/run")))
	r.ok(os.Remove(m.at("p")))
	done, err := r.other.RestorePath(t.Context(), "/p/run", client.RestoreOptions{})
	r.ok(err)
	if got := describe(); !slices.Equal(got, want) || done.Items != 6 {
		t.Errorf("%d items came back, as %q; want %q", done.Items, got, want)
	}
}

func TestAFileThatWasPublishedByLinkAndUnlinkCanBeWritten(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	r.write(m.at("draft"), "one")
	r.ok(os.Link(m.at("draft"), m.at("f")))
	r.ok(os.Rename(m.at("draft"), m.at("moved")))
	r.refusesToOpen(elsewhere.at("f"), os.O_WRONLY, syscall.EPERM)
	r.ok(os.Remove(m.at("moved")))
	r.ok(appendTo(elsewhere.at("f"), []byte("two")))
	r.ok(os.Truncate(m.at("f"), 5))
	r.holds("/f", "onetw")
}

// The kernel has found the name free, and another client takes it before the create.
func TestACreateThatLosesARaceOpensTheWinner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	r := newRig(t)
	m := r.mount(Config{AllowOther: true})
	for name, mode := range map[string]uint32{"/shared": 0o666, "/private": 0o600} {
		r.committed(r.other.Put(t.Context(), name, []byte("theirs"), client.PutOptions{Metadata: client.Metadata{Mode: &mode}}))
	}
	r.committed(r.other.Begin().Mkdir("/dir", client.MkdirOptions{}).Symlink("x", "/link", client.PutOptions{}).Commit(t.Context()))
	in := fuse.CreateIn{Flags: syscall.O_CREAT | syscall.O_WRONLY | syscall.O_TRUNC, Mode: 0o644}
	in.NodeId, in.Uid = fuse.FUSE_ROOT_ID, 1001
	walkAgain := fuse.Status(syscall.ESTALE)
	// The first to lose in a directory hears of it by its open's GETATTR. Those that follow, as its second walk does,
	// are settled by the CREATE.
	var promised fuse.CreateOut
	r.answers(m.fs.Create(nil, &in, "shared", &promised), fuse.OK)
	check := fuse.GetAttrIn{InHeader: fuse.InHeader{NodeId: promised.NodeId}}
	r.answers(m.fs.GetAttr(nil, &check, new(fuse.AttrOut)), walkAgain)
	m.fs.files.released(promised.NodeId, promised.Fh)
	r.holds("/shared", "theirs")
	for name, want := range map[string]fuse.Status{"shared": fuse.OK, "private": walkAgain, "dir": fuse.EISDIR, "link": walkAgain} {
		var out fuse.CreateOut
		r.answers(m.fs.Create(nil, &in, name, &out), want)
		m.fs.files.released(out.NodeId, out.Fh)
	}
	r.holds("/shared", "")
	r.holds("/private", "theirs")
}

// The kernel has checked the names as they were. Another user's file may come there before the commit.
func TestAStickyDirectoryKeepsAFileThatHasJustCome(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{AllowOther: os.Getuid() == 0})
	if !m.fs.AllowOther {
		t.Skip("only root can let others in")
	}
	of := func(uid string) client.PutOptions {
		return client.PutOptions{Metadata: client.Metadata{Attrs: map[string][]byte{api.UIDAttr: []byte(uid)}}}
	}
	sticky := client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o1777))}}
	r.committed(r.other.Begin().Mkdir("/tmp", sticky).Put("/tmp/draft", nil, of("24001")).Commit(t.Context()))
	r.stat(m.at("tmp/draft"))
	r.committed(r.other.Begin().Put("/tmp/theirs", nil, of("24002")).Put("/tmp/own", nil, of("24001")).Commit(t.Context()))

	dir := m.node("tmp").number
	in := &fuse.RenameIn{InHeader: fuse.InHeader{NodeId: dir, Caller: fuse.Caller{Owner: fuse.Owner{Uid: 24001}}}, Newdir: dir}
	r.answers(m.fs.Rename(nil, in, "draft", "theirs"), fuse.EPERM)
	r.answers(m.fs.Rename(nil, in, "theirs", "taken"), fuse.EPERM)
	r.answers(m.fs.Unlink(nil, &in.InHeader, "theirs"), fuse.EPERM)
	r.answers(m.fs.Rename(nil, in, "draft", "own"), fuse.OK)
	r.answers(m.fs.Rename(nil, in, "own", "free"), fuse.OK)
}

// It looks at all goroutines, so it does not run in parallel.
func TestListingsThatAreHalfReadKeepNoStreamsOpen(t *testing.T) {
	const files = maxBatch + 100
	r := newLoneRig(t)
	m, tx := r.mount(Config{}), r.other.Begin().Mkdir("/big", client.MkdirOptions{})
	for i := range files {
		tx.Put(fmt.Sprintf("/big/%0200d", i), nil, client.PutOptions{})
	}
	r.committed(tx.Commit(t.Context()))
	var dirs []*os.File
	for range 8 {
		dirs = append(dirs, r.openToRead(m.at("big")))
		_, err := dirs[len(dirs)-1].Readdirnames(1)
		r.ok(err)
	}
	if isRunning("(*Conn).Pages") {
		t.Fatal("a stream is open")
	}
	r.replace("/big/later", "")
	for _, dir := range dirs {
		if rest, err := dir.Readdirnames(0); err != nil || len(rest) != files-1 {
			t.Fatalf("%d names are left: %v", len(rest), err)
		}
	}
}
