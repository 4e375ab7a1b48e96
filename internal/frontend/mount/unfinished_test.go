//go:build linux

package mount

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// attend runs the timers of a mount's open files now.
func (m mounted) attend() {
	for _, n := range m.fs.nodes.beingWritten() {
		m.fs.attend(n)
	}
}

// awaitReleases waits until the mount has dealt with the end of every handle for writing.
func (r *rig) awaitReleases(m mounted, open ...*node) {
	r.Helper()
	r.await("all is released", func() bool { return len(m.fs.nodes.beingWritten()) == 0 })
	for _, n := range open {
		n.mu.Lock()
		timer := n.timer
		n.mu.Unlock()
		if timer != nil {
			r.Fatal("a file is still attended to")
		}
	}
}

// isWhole checks a file without the moment's wait of a reader.
func (r *rig) isWhole(path, want string) {
	r.Helper()
	info, err := r.other.Stat(r.Context(), path)
	r.ok(err)
	got, _, err := r.other.At(info.Version).ReadFile(r.Context(), path)
	r.same(path, got, err, want)
}

// neverWhole checks that no version since one has left a whole file at path.
func (r *rig) neverWhole(path string, since uint64) {
	r.Helper()
	now, err := r.other.Version(r.Context())
	r.ok(err)
	for version := since + 1; version <= now; version++ {
		if info, err := r.other.At(version).Stat(r.Context(), path); err == nil && info.Changed > since && !info.Unfinished {
			r.Fatalf("version %d has %d bytes of %s as a whole file", version, info.Size, path)
		}
	}
}

// startWith runs a script that has a file as its descriptor 3, until the returned function ends its input and waits for its output to end.
func (r *rig) startWith(file *os.File, script string) (end func()) {
	cmd := exec.Command("sh", "-c", script)
	cmd.ExtraFiles = []*os.File{file}
	input, feed, err := os.Pipe()
	r.ok(err)
	output, drain, err := os.Pipe()
	r.ok(err)
	cmd.Stdin, cmd.Stdout = input, drain
	r.ok(errors.Join(cmd.Start(), input.Close(), drain.Close()))
	r.Cleanup(func() { feed.Close() })
	return func() {
		feed.Close()
		_, err := io.ReadAll(output)
		r.ok(errors.Join(err, cmd.Wait(), output.Close()))
	}
}

// No timer runs here. Each story makes a commit for an open file, and returns what lets go of the file.
func TestNoVersionHasAnOpenFileAsWhole(t *testing.T) {
	closing := func(r *rig, file *os.File) func() { return func() { r.ok(file.Close()) } }
	stories := []struct {
		name  string
		flags int
		saved string
		act   func(r *rig, m mounted, file *os.File) (letGo func())
	}{
		{"created exclusively", os.O_EXCL, "", func(r *rig, _ mounted, file *os.File) func() { return closing(r, file) }},
		{"synced", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			r.ok(file.Sync())
			return closing(r, file)
		}},
		{"renamed", 0, "header", func(r *rig, m mounted, file *os.File) func() {
			r.ok(errors.Join(os.Rename(m.at("f"), m.at("g")), os.Rename(m.at("g"), m.at("f"))))
			return closing(r, file)
		}},
		{"unlocked", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			r.ok(errors.Join(flock(file, unix.LOCK_EX), flock(file, unix.LOCK_UN)))
			return closing(r, file)
		}},
		{"forked", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			r.ok(exec.Command("true").Run())
			return closing(r, file)
		}},
		{"with a high descriptor", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			for range 300 {
				other, err := os.Open(os.DevNull)
				r.ok(err)
				r.Cleanup(func() { other.Close() })
			}
			high, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 600)
			r.ok(errors.Join(err, file.Close()))
			return func() { r.ok(syscall.Close(high)) }
		}},
		{"mapped", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			mapping, err := syscall.Mmap(int(file.Fd()), 0, 4, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
			r.ok(errors.Join(err, file.Close()))
			return func() { r.ok(syscall.Munmap(mapping)) }
		}},
		{"left to a grandchild", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			end := r.startWith(file, `exec 4<&0; (read x <&4 &) ; exit`)
			r.ok(file.Close())
			return end
		}},
		{"on its way through a socket", 0, "header", func(r *rig, _ mounted, file *os.File) func() {
			ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			r.ok(err)
			r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
			r.ok(file.Close())
			return func() { r.ok(errors.Join(unix.Close(ends[0]), unix.Close(ends[1]))) }
		}},
	}
	r := newQuietRig(t)
	m := r.mount(Config{})
	for _, story := range stories {
		t.Log(story.name)
		since, err := r.other.Version(t.Context())
		r.ok(err)
		file := r.open(m.at("f"), os.O_CREATE|story.flags, "header")
		letGo := story.act(r, m, file)
		r.holdsUnfinished("/f", story.saved)
		r.neverWhole("/f", since)
		_, err = r.other.Remove(t.Context(), "/f", client.RemoveOptions{})
		r.fails(err, client.ErrBusy)
		letGo()
		r.await("it is whole", func() bool { info, _ := r.other.Stat(t.Context(), "/f"); return !info.GetUnfinished() })
		r.holds("/f", "header")
		r.ok(os.Remove(m.at("f")))
	}
}

func TestAnOrdinaryLastCloseFinishesItsFileBeforeItReturns(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	for _, script := range []string{
		`{ /bin/echo one; /bin/echo two; } > "$0"`,
		`exec 3<> "$0"; /bin/echo one >&3; echo two >&3`,
		`printf 'one\ntwo\n' | dd conv=excl,fsync status=none of="$0"`,
	} {
		r.ok(exec.Command("sh", "-c", script, m.at("f")).Run())
		r.isWhole("/f", "one\ntwo\n")
		r.ok(os.Remove(m.at("f")))
	}
}

func TestAFileWithNoRoomForAClaimIsUnfinishedAllTheSame(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	c := m.fs.Client
	r.write(m.at("other"), "")
	const batch = 128
	for i := uint64(0); i < api.MaxClaims; i += batch {
		tx := c.Begin()
		for claim := range uint64(batch - 1) {
			tx.Add(&api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Claim: 1<<32 + i + claim, Path: "/other"}}})
		}
		r.committed(tx.Mark(c.NewMark(), "/other", false).Commit(t.Context()))
	}
	for _, flags := range []int{0, os.O_EXCL} {
		since, err := r.other.Version(t.Context())
		r.ok(err)
		file := r.open(m.at("f"), os.O_CREATE|flags, "one")
		m.attend()
		r.more(file, "two")
		r.ok(file.Sync())
		r.holdsUnfinished("/f", "onetwo")
		r.neverWhole("/f", since)
		r.ok(file.Close())
		r.holds("/f", "onetwo")
		r.ok(os.Remove(m.at("f")))
	}
}

func TestASyncThatTakesTheNameBackLeavesTheFileUnfinished(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for _, text := range []string{"small", noise(100_000)} {
		file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, text)
		m.attend()
		replaced, err := r.other.Put(t.Context(), "/f", []byte("other"), client.PutOptions{Replace: true, Force: true})
		r.ok(err)
		r.more(file, "more")
		r.ok(file.Sync())
		r.holdsUnfinished("/f", text+"more")
		r.neverWhole("/f", replaced)
		r.ok(file.Close())
		r.holds("/f", text+"more")
	}
}

func TestAWinnerDoesNotInheritTheMarksOfItsBase(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(100_000)
	r.write(m.at("f"), text)
	_, _, err := r.other.Mark(t.Context(), "/f", client.MarkOptions{})
	r.ok(err)
	editor := r.open(m.at("f"), 0, "edited")
	r.committed(r.other.Put(t.Context(), "/f", []byte("replacement"), client.PutOptions{Replace: true}))
	r.ok(editor.Close())
	r.holds("/f", "edited"+text[6:])
}

func TestAWriterWhoseLeaseEndedDoesNotFinishForOneWhoDied(t *testing.T) {
	r := newRig(t)
	c, line := r.cluster.ClientOnLine()
	m := r.mount(Config{Client: c})
	r.write(m.at("log"), "half a li")
	dead, _, err := r.other.Mark(t.Context(), "/log", client.MarkOptions{})
	r.ok(err)
	dead.Abandon(t.Context())
	file := r.open(m.at("log"), os.O_APPEND, "one")
	m.attend()
	line.Cut()
	r.await("its lease has ended", func() bool { info, _ := r.other.Stat(t.Context(), "/log"); return info.Progress() == "unfinished" })
	line.Mend()
	r.more(file, "two")
	r.ok(file.Close())
	r.holdsUnfinished("/log", "half a lionetwo")
}

// deafConn drops all that it receives while deaf is set. It is of no use after that.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if c.deaf.Load() {
		return 0, errors.New("the answer is lost")
	}
	return n, err
}

// impatientMount hears nothing while deaf is set, and gives up after a time that a busy machine does not reach by chance.
func (r *rig) impatientMount(deaf *atomic.Bool) mounted {
	config := r.cluster.Config("")
	config.Timeout = 5 * time.Second
	config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return deafConn{conn, deaf}, err
	})}
	c, err := client.Dial(r.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })
	return r.mount(Config{Client: c})
}

func TestAMarkThatTimedOutIsFinishedByTheClose(t *testing.T) {
	for name, flags := range map[string]int{"new": os.O_CREATE, "appended": os.O_APPEND, "rewritten": os.O_TRUNC} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var deaf atomic.Bool
			m := r.impatientMount(&deaf)
			r.committed(r.other.Put(t.Context(), "/other", nil, client.PutOptions{}))
			_, _, err := m.fs.Client.Mark(t.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
			r.ok(err)
			if flags != os.O_CREATE {
				r.committed(r.other.Put(t.Context(), "/f", nil, client.PutOptions{}))
			}
			file := r.open(m.at("f"), flags, "first")
			deaf.Store(true)
			m.attend()
			deaf.Store(false)
			r.await("the mount is back in touch", func() bool { _, err := m.fs.Client.Version(t.Context()); return err == nil })
			m.attend()
			r.more(file, "last")
			r.ok(file.Close())
			r.holds("/f", "firstlast")
		})
	}
}

func TestAPartInTheTrashIsUnfinished(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	file, err := os.OpenFile(m.at("run/out"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	r.ok(err)
	defer file.Close()
	r.more(file, "first")
	r.ok(os.RemoveAll(m.at("run")))
	r.more(file, "second")
	r.ok(file.Sync())
	for item, err := range r.other.ListTrash(t.Context(), client.TrashOptions{Path: "/run/out"}) {
		if err != nil || !item.Entry.Unfinished {
			t.Fatal("the trash has", item, err)
		}
	}
	r.fails(file.Close(), syscall.ESTALE)
	_, err = r.other.RestorePath(t.Context(), "/run", client.RestoreOptions{})
	r.ok(err)
	r.holds("/run/out", "firstsecond")
}

func TestASynchronousWriteIsSavedWhenItReturns(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for name, flags := range map[string]int{
		"/written": os.O_WRONLY | syscall.O_SYNC, "/appended": os.O_RDWR | os.O_APPEND | syscall.O_DSYNC, "/cached": os.O_RDWR | syscall.O_SYNC,
	} {
		file, err := os.OpenFile(m.at(name), os.O_CREATE|flags, 0o644)
		r.ok(err)
		defer file.Close()
		for i := range 2 {
			r.more(file, "line")
			r.holdsUnfinished(name, strings.Repeat("line", i+1))
		}
	}
}

func TestATruncationCutsNothingThatIsWrittenAfterIt(t *testing.T) {
	for name, truncate := range map[string]func(r *rig, m mounted) *os.File{
		"by open": func(r *rig, m mounted) *os.File {
			r.write(m.at("log"), "yesterday")
			return r.open(m.at("log"), os.O_TRUNC|os.O_APPEND, "")
		},
		"of an empty file": func(r *rig, m mounted) *os.File {
			r.write(m.at("log"), "")
			return r.open(m.at("log"), os.O_TRUNC|os.O_APPEND, "")
		},
		"of a new file": func(r *rig, m mounted) *os.File { return r.open(m.at("log"), os.O_CREATE|os.O_TRUNC|os.O_APPEND, "") },
		"by ftruncate": func(r *rig, m mounted) *os.File {
			file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "yesterday")
			r.ok(errors.Join(file.Sync(), file.Truncate(0)))
			return file
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, elsewhere := r.mount(Config{}), r.mount(Config{})
			file := truncate(r, m)
			r.ok(appendTo(elsewhere.at("log"), []byte("later")))
			r.ok(os.Chmod(elsewhere.at("log"), 0o600))
			r.more(file, "last")
			r.ok(file.Close())
			r.holds("/log", "laterlast")
			if mode := r.stat(elsewhere.at("log")).Mode(); mode != 0o600 {
				t.Fatal("its mode is", mode)
			}
		})
	}
}

func TestALinkToAnOpenFileIsWholeOnlyIfItHasAllOfIt(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	source := r.open(m.at("f"), os.O_CREATE|os.O_EXCL, "one")
	r.ok(os.Link(m.at("f"), m.at("part")))
	r.more(source, "two")
	r.ok(errors.Join(os.Link(m.at("f"), m.at("g")), os.Rename(m.at("g"), m.at("all"))))
	r.holdsUnfinished("/all", "onetwo")
	r.ok(errors.Join(os.Remove(m.at("f")), source.Close()))
	r.holds("/all", "onetwo")
	r.holdsUnfinished("/part", "one")
	r.fails(os.Link(m.at("part"), m.at("h")), syscall.EPERM)
}

// After the move, the mount has two nodes for the file, and a rewrite leaves a client's own marks in place.
func TestARewriteOnTheWritersOwnMountEndsUpWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	first := r.open(m.at("f"), os.O_CREATE, "first")
	r.ok(first.Sync())
	r.committed(r.other.Move(t.Context(), "/f", "/g", client.MoveOptions{}))
	r.write(m.at("g"), "second")
	r.ok(first.Close())
	r.holds("/g", "second")
}

func TestAResavedFileIsWholeJustIfItHadBeenClosed(t *testing.T) {
	r := newRig(t)
	r.committed(r.other.Mkdir(t.Context(), "/d", client.MkdirOptions{}))
	for _, closed := range []bool{true, false} {
		for _, flags := range []int{0, os.O_EXCL} {
			m := r.mount(Config{})
			file := r.open(m.at("d/f"), os.O_CREATE|flags, "text")
			n := m.fs.nodes.beingWritten()[0]
			r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: 1}))
			want := syscall.EDQUOT
			if !closed {
				m.fs.drop(n, client.ErrLockLost)
				want = syscall.EIO
			}
			r.fails(file.Close(), want)
			r.awaitReleases(m, n)
			r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
			kept, _ := filepath.Glob(filepath.Join(m.spool, "kept", "*"))
			r.await("the mount has let go of it", func() bool {
				_, err := r.other.Resave(t.Context(), kept[0], "")
				return !errors.Is(err, syscall.EWOULDBLOCK)
			})
			if closed {
				r.isWhole("/d/f", "text")
			} else {
				r.holdsUnfinished("/d/f", "text")
			}
			r.committed(r.other.Remove(t.Context(), "/d/f", client.RemoveOptions{}))
		}
	}
}

func TestANewFileWhoseSaveTimedOutDoesNotTakeOverItsSuccessor(t *testing.T) {
	r := newRig(t)
	var deaf atomic.Bool
	m := r.impatientMount(&deaf)
	r.open(m.at("other"), os.O_CREATE|os.O_EXCL, "") // That gives the mount its lease.
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, "line")
	deaf.Store(true)
	_ = file.Sync() // It times out.
	deaf.Store(false)
	if _, err := r.other.Stat(t.Context(), "/f"); err != nil {
		t.Skip("the connection broke before the save was sent:", err)
	}
	r.await("the mount is back in touch", func() bool { _, err := m.fs.Client.Version(t.Context()); return err == nil })
	private := client.Metadata{Mode: new(uint32(0o600))}
	r.committed(r.other.Put(t.Context(), "/f", []byte("secret"), client.PutOptions{Replace: true, Force: true, Metadata: private}))
	r.ok(file.Close())
	r.holds("/f", "secret")
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Mode != 0o600 {
		t.Fatal("it has become", info, err)
	}
}

// The descriptor waits in a socket that only an older process has, so nothing leads the mount to it.
func TestAFileThatWasSentThroughASocketThatHasGoneStaysUnfinished(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	r.ok(err)
	theirs := os.NewFile(uintptr(ends[1]), "socket")
	defer r.startWith(theirs, "read x; exit 0")()
	file := r.open(m.at("f"), os.O_CREATE, "header")
	r.ok(unix.Sendmsg(ends[0], []byte{0}, unix.UnixRights(int(file.Fd())), nil, 0))
	r.ok(errors.Join(unix.Close(ends[0]), theirs.Close(), file.Close()))
	r.holdsUnfinished("/f", "header")
}

// The second finds the file empty, since the first has only just truncated it.
func TestTwoJobsThatRewriteOneFileDoNotMix(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	r.write(a.at("f"), "old")
	first, second := r.open(a.at("f"), os.O_TRUNC, ""), r.open(b.at("f"), os.O_TRUNC, "")
	a.attend()
	b.attend()
	r.more(second, "bbbbbbbb")
	r.more(first, "aaaa")
	r.ok(errors.Join(second.Close(), first.Close()))
	r.holds("/f", "aaaa")
	r.newestInTrash("bbbbbbbb")
}

func TestTruncatingADeadWritersEmptyFileStartsItAfresh(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	dead := r.other.NewMark()
	r.committed(r.other.Begin().Put("/f", nil, client.PutOptions{}).Mark(dead, "/f", false).Commit(t.Context()))
	dead.Abandon(t.Context())
	r.write(m.at("f"), "")
	r.holds("/f", "")
}

// movedAfterMarkInDoubt opens /f, whose first commit makes it empty and is not answered. It is then moved to /moved.
func (r *rig) movedAfterMarkInDoubt() (mounted, *os.File) {
	var deaf atomic.Bool
	m := r.impatientMount(&deaf)
	r.committed(r.other.Put(r.Context(), "/other", nil, client.PutOptions{}))
	_, _, err := m.fs.Client.Mark(r.Context(), "/other", client.MarkOptions{}) // That gives the mount its lease.
	r.ok(err)
	file := r.open(m.at("f"), os.O_CREATE|os.O_TRUNC, "output")
	deaf.Store(true)
	m.attend()
	deaf.Store(false)
	if _, err := r.other.Move(r.Context(), "/f", "/moved", client.MoveOptions{}); err != nil {
		r.Skip("the connection broke before the mark was sent:", err)
	}
	r.await("the mount is back in touch", func() bool { _, err := m.fs.Client.Version(r.Context()); return err == nil })
	return m, file
}

func TestACloseFollowsTheFileThatATimedOutMarkMade(t *testing.T) {
	r := newRig(t)
	_, file := r.movedAfterMarkInDoubt()
	r.holdsUnfinished("/moved", "")
	r.ok(file.Close())
	r.holds("/moved", "output")
	r.lacks("/f")
}

// The mount does not know that its first commit made the file, so it cannot follow the move, and saves under the old name.
func TestACloseDoesNotFinishWhatATimedOutMarkLeftElsewhere(t *testing.T) {
	r := newRig(t)
	m, file := r.movedAfterMarkInDoubt()
	n := m.fs.nodes.beingWritten()[0]
	n.mu.Lock()
	n.astray = false // It does not look, which is as if that commit had left the history.
	n.mu.Unlock()
	r.ok(file.Close())
	r.holds("/f", "output")
	r.holdsUnfinished("/moved", "")
}

func TestAMarkedFileThatIsMovedTooDeepForAClaimIsStillSaved(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_EXCL, "one")
	dir := strings.Repeat("/d", api.MaxClaimDepth)
	r.committed(r.other.Begin().Mkdir(dir, client.MkdirOptions{Parents: true}).Move("/f", dir+"/f", client.MoveOptions{}).Commit(t.Context()))
	r.ok(file.Sync())
	r.holdsUnfinished(dir+"/f", "one")
	r.ok(file.Close())
	r.holds(dir+"/f", "one")
}

// leaveUnfinished makes a file whose writer has died.
func (r *rig) leaveUnfinished(path, content string) {
	r.Helper()
	r.replace(path, content)
	dead, _, err := r.other.Mark(r.Context(), path, client.MarkOptions{})
	r.ok(err)
	dead.Abandon(r.Context())
}

// copyRange copies as cp does since coreutils 9.
func (r *rig) copyRange(from, to string) {
	r.Helper()
	source, err := os.Open(from)
	r.ok(err)
	defer source.Close()
	target := r.open(to, os.O_CREATE|os.O_TRUNC, "")
	_, err = io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
}

func TestACopyOnAMountOfADeadWritersFileIsNotWhole(t *testing.T) {
	if version, _ := exec.Command("cp", "--version").Output(); !regexp.MustCompile(`GNU coreutils\) (9|\d\d)\.`).Match(version) {
		t.Skip("this cp may only read and write")
	}
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	r.ok(exec.Command("cp", m.at("f"), m.at("copy")).Run())
	r.awaitReleases(m)
	r.holdsUnfinished("/copy", "half a li")
}

func TestNoVersionHasTheCopyOfAPartAsWholeUntilItIsRewritten(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	for _, part := range []string{"half a li", noise(3 << 20)} {
		r.leaveUnfinished("/f", part)
		since, err := r.other.Version(t.Context())
		r.ok(err)
		r.copyRange(m.at("f"), m.at("copy"))
		r.awaitReleases(m)
		r.holdsUnfinished("/copy", part)
		r.neverWhole("/copy", since)
		r.shows(m.at("copy"), part)

		r.committed(r.other.DeclareWhole(t.Context(), "/f"))
		r.copyRange(m.at("f"), m.at("copy"))
		r.holds("/copy", part)
	}
}

func TestACopyOfAnOpenFileIsWholeOnlyIfItsWriterMakesIt(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE, "header")
	r.copyRange(m.at("f"), m.at("own"))
	r.holds("/own", "header")

	end := r.startWith(file, "read x; exit 0")
	defer end()
	r.ok(file.Close())
	r.copyRange(m.at("f"), m.at("copy"))
	r.holdsUnfinished("/copy", "header")
}

func TestACopyOfADeadWritersFileIsNotWholeThoughTheCopierMayWriteThat(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	r.open(m.at("f"), 0, "")
	r.copyRange(m.at("f"), m.at("copy"))
	r.holdsUnfinished("/copy", "half a li")
}

// The source was opened while it was unfinished, as it may be straight after a close that was in doubt.
func TestACopyOfAFileThatHasBeenFinishedSinceIsWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "all of it")
	source, target := r.openToRead(m.at("f")), r.open(m.at("copy"), os.O_CREATE, "")
	r.committed(r.other.DeclareWhole(t.Context(), "/f"))
	_, err := io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holds("/copy", "all of it")
}

func TestAnEditOfADeadWritersFileThatWinsOverAReplacementIsNotWhole(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	file := r.open(m.at("f"), 0, "H")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished("/f", "Half a li")
}

func TestARewriteOfADeadWritersFileThatWinsOverAReplacementIsWhole(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	for _, flags := range []int{0, os.O_TRUNC} {
		r.leaveUnfinished("/f", "half a li")
		file := r.open(m.at("f"), flags, "")
		if flags == 0 {
			r.ok(file.Truncate(0))
		}
		r.more(file, "all of it")
		r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true, Force: true}))
		r.ok(file.Close())
		r.holds("/f", "all of it")
	}
}

func TestAnEditOfADeadWritersFileThatIsRemovedIsNotWholeInTheTrash(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	file := r.open(m.at("f"), 0, "H")
	r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{Force: true}))
	r.fails(file.Close(), syscall.ESTALE)
	_, err := r.other.RestorePath(t.Context(), "/f", client.RestoreOptions{})
	r.ok(err)
	r.holdsUnfinished("/f", "Half a li")
}

func TestAnEditThatWinsIsNotWholeIfALiveWriterHidADeadOne(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	_, _, err := r.other.Mark(t.Context(), "/f", client.MarkOptions{})
	r.ok(err)
	file := r.open(m.at("f"), 0, "H")
	r.committed(r.other.Put(t.Context(), "/f", []byte("another"), client.PutOptions{Replace: true}))
	r.ok(file.Close())
	r.awaitReleases(m)
	r.holdsUnfinished("/f", "Half a li")
}

// The mount has made the first copy itself, and so has never looked it up as unfinished.
func TestACopyOfTheCopyOfAPartIsNotWhole(t *testing.T) {
	r := newQuietRig(t)
	r.leaveUnfinished("/f", "half a li")
	for name, config := range map[string]Config{"plain": {}, "cached": {Cache: time.Hour}} {
		m := r.mount(config)
		r.copyRange(m.at("f"), m.at(name))
		r.awaitReleases(m)
		r.copyRange(m.at(name), m.at(name+" again"))
		r.holdsUnfinished("/"+name+" again", "half a li")
	}
}

func TestACopyOfAPartIsNotWholeThroughADescriptorFromBeforeItsClose(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.leaveUnfinished("/f", "half a li")
	first := r.open(m.at("first"), os.O_CREATE, "")
	source := r.openToRead(m.at("first"))
	_, err := io.Copy(first, r.openToRead(m.at("f")))
	r.ok(errors.Join(err, first.Close()))
	r.awaitReleases(m)
	second := r.open(m.at("second"), os.O_CREATE, "")
	_, err = io.Copy(second, source)
	r.ok(errors.Join(err, second.Close()))
	r.holdsUnfinished("/second", "half a li")
}

func TestACopyOfAFileThatWasLongOpenIsWholeThoughThatIsRemovedMeanwhile(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, n := r.openMarked(m, "f", "all ")
	m.fs.keepTrack(n)
	r.more(file, "of it")
	r.ok(file.Close())
	r.awaitReleases(m)
	source, target := r.openToRead(m.at("f")), r.open(m.at("copy"), os.O_CREATE, "")
	r.ok(os.Remove(m.at("f")))
	_, err := io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holds("/copy", "all of it")
}

func TestACopyThroughADescriptorFromBeforeTheLastCloseIsWholeThoughItsSourceIsRemoved(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, _ := r.openMarked(m, "f", "all of it")
	source := r.openToRead(m.at("f"))
	r.ok(file.Close())
	r.awaitReleases(m)
	target := r.open(m.at("copy"), os.O_CREATE, "")
	r.ok(os.Remove(m.at("f")))
	_, err := io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holds("/copy", "all of it")
}

func TestACopyOfAFileThatWasOpenedWholeIsNotWholeOnceItShowsHalfAnAppend(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	r.replace("/log", "a line\n")
	source := r.openToRead(a.at("log"))
	r.ok(r.open(b.at("log"), os.O_APPEND, "half a li").Sync())
	a.fs.followGrowth(a.fs.nodes.child(a.fs.nodes.get(fuse.FUSE_ROOT_ID), "log"))
	_, err := source.Stat()
	r.ok(err)
	target := r.open(a.at("copy"), os.O_CREATE, "")
	_, err = io.Copy(target, source)
	r.ok(errors.Join(err, target.Close()))
	r.holdsUnfinished("/copy", "a line\nhalf a li")
}
