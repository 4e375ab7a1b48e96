//go:build linux

package mount

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// closeACopy does to a file what a fork does.
func closeACopy(file *os.File) error {
	twin, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return syscall.Close(twin)
}

func TestANewFileThatIsGoneNeverComesBack(t *testing.T) {
	for name, end := range map[string]func(*rig, mounted){
		"unlinked": func(r *rig, m mounted) { r.ok(os.Remove(m.at("f"))) },
		"dropped":  func(_ *rig, m mounted) { m.fs.drop(m.fs.nodes.beingWritten()[0], client.ErrLockLost) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			for _, text := range []string{"", "scratch"} {
				for _, flags := range []int{0, os.O_TRUNC} {
					for _, successor := range []bool{false, true} {
						file := r.open(m.at("f"), os.O_CREATE|flags, text)
						end(r, m)
						if successor {
							r.committed(r.other.Put(t.Context(), "/f", []byte("months of results"), client.PutOptions{}))
						}
						_ = closeACopy(file) // It fails for a file that was dropped, as does all that follows.
						m.attend()
						_, _ = file.WriteString("more")
						_ = file.Close()
						r.awaitReleases(m)
						if successor {
							r.isWhole("/f", "months of results")
							r.committed(r.other.Remove(t.Context(), "/f", client.RemoveOptions{}))
						}
						r.lacks("/f")
					}
				}
			}
		})
	}
}

func TestOutputThatAnotherProcessRemovesReachesTheTrash(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	for _, script := range []string{`rm "$0"`, `exec 3< "$0"; rm "$0"`, `echo other > "$0.new"; mv "$0.new" "$0"`} {
		for _, flags := range []int{os.O_WRONLY, os.O_RDWR} {
			file, err := os.OpenFile(m.at("out"), os.O_CREATE|os.O_TRUNC|flags, 0o644)
			r.ok(err)
			defer file.Close()
			watcher, err := os.Open(m.at("out"))
			r.ok(err)
			defer watcher.Close()
			r.more(file, "before")
			r.ok(exec.Command("sh", "-c", script, m.at("out")).Run())
			r.more(file, script)
			r.fails(file.Close(), syscall.ESTALE)
			r.newestInTrash("before" + script)
		}
	}
}

// newestInTrash checks the last item that has gone to the trash.
func (r *rig) newestInTrash(want string) {
	r.Helper()
	for item, err := range r.other.ListTrash(r.Context(), client.TrashOptions{NewestFirst: true}) {
		r.ok(err)
		r.committed(r.other.RestoreTrash(r.Context(), item.Id, "/restored"))
		break
	}
	got, _, err := r.other.WithUnfinished().ReadFile(r.Context(), "/restored")
	r.same("the newest item", got, err, want)
	r.committed(r.other.Remove(r.Context(), "/restored", client.RemoveOptions{SkipTrash: true}))
}

func TestATemporaryFileIsSavedOnlyIfItIsSynced(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.ok(exec.Command("sh", "-c", `exec 3<> "$0"; rm "$0"; /bin/echo scratch >&3`, m.at("f")).Run())
	r.awaitReleases(m)
	for path, sizes := range r.trash() {
		if len(sizes) > 1 || sizes[0] != 0 {
			t.Fatal("the trash has", path, sizes)
		}
	}

	text := noise(2*chunkSize + 1)
	file := r.open(m.at("f"), os.O_CREATE, "")
	r.ok(os.Remove(m.at("f")))
	r.more(file, text)
	r.ok(file.Sync())
	r.newestInTrash(text)
	r.ok(file.Close())
	r.lacks("/f")
}

// The request is made directly, as the kernel would make it if its lookup had come just before the other's move.
func TestAFileThatWasMovedAwayIsNotTakenForTheVictim(t *testing.T) {
	root := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
	for name, request := range map[string]func(*fileSystem) fuse.Status{
		"unlink": func(f *fileSystem) fuse.Status { return f.Unlink(nil, &root, "out") },
		"rename": func(f *fileSystem) fuse.Status {
			return f.Rename(nil, &fuse.RenameIn{InHeader: root, Newdir: fuse.FUSE_ROOT_ID}, "next", "out")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.write(m.at("next"), "next")
			file := r.open(m.at("out"), os.O_CREATE|os.O_EXCL, "first")
			r.ok(file.Sync())
			r.committed(r.other.Begin().Move("/out", "/kept", client.MoveOptions{}).Put("/out", nil, client.PutOptions{}).Commit(t.Context()))
			if status := request(m.fs); !status.Ok() {
				t.Fatal(status)
			}
			r.more(file, "second")
			r.ok(file.Close())
			r.holds("/kept", "firstsecond")
		})
	}
}

// A rename may have found its source just before the source's close failed.
func TestAFileWhoseBytesWereGivenUpIsNotRenamed(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	file := r.open(m.at("d/f"), os.O_CREATE, "too long")
	n := m.fs.nodes.beingWritten()[0]
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: 1}))
	r.fails(file.Close(), syscall.EDQUOT)
	r.awaitReleases(m, n)
	r.fails(m.fs.move(0, n, m.fs.nodes.get(fuse.FUSE_ROOT_ID), "g", client.MoveOptions{}), syscall.ESTALE)
	r.lacks("/g")
	r.kept(m, "too long")
}

// openAs opens a file in a directory with the rights of another user.
func (r *rig) openAs(uid int, dir, name string, flags int) *os.File {
	r.Helper()
	at, err := os.Open(dir)
	r.ok(err)
	defer at.Close()
	var fd int
	opened := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		err := errors.Join(syscall.Setfsgid(uid), syscall.Setfsuid(uid))
		if err == nil {
			fd, err = syscall.Openat(int(at.Fd()), name, flags|syscall.O_CLOEXEC, 0o666)
		}
		opened <- err
	}()
	r.ok(<-opened)
	file := os.NewFile(uintptr(fd), name)
	r.Cleanup(func() { file.Close() })
	return file
}

func TestAnOpenFileReachesOnlyASuccessorThatItsOpenerMayOpen(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	const intruder = 1001
	r := newRig(t)
	m := r.mount(Config{AllowOther: true})
	r.committed(r.other.Mkdir(t.Context(), "/shared", client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o1777))}}))
	put := func(text string, mode uint32) {
		owned := client.Metadata{Mode: &mode, Attrs: map[string][]byte{uidAttr: decimal(1002), gidAttr: decimal(1002)}}
		r.committed(r.other.Put(t.Context(), "/shared/f", []byte(text), client.PutOptions{Replace: true, Metadata: owned}))
	}
	for _, mode := range []uint32{0o600, 0o622, 0o666} {
		for _, flags := range []int{os.O_CREATE | os.O_APPEND, os.O_CREATE, os.O_CREATE | os.O_TRUNC, os.O_APPEND, 0} {
			if mode == 0o666 && flags&os.O_APPEND == 0 {
				continue
			}
			if flags&os.O_CREATE == 0 {
				put("", 0o666)
			}
			file := r.openAs(intruder, m.at("shared"), "f", os.O_RDWR|flags)
			put("secret", mode)
			r.more(file, "intruder")
			m.attend()
			r.ok(file.Sync())
			if mode == 0o666 {
				r.ok(file.Close())
				r.holds("/shared/f", "secretintruder")
			} else {
				got := make([]byte, 100)
				count, _ := file.ReadAt(got, 0)
				r.same("the descriptor", got[:count], nil, "intruder")
				r.fails(file.Close(), syscall.ESTALE)
				r.isWhole("/shared/f", "secret")
				r.newestInTrash("intruder")
			}
			info, err := r.other.Stat(t.Context(), "/shared/f")
			if err != nil || info.Mode != mode || string(info.Attrs[uidAttr]) != "1002" {
				t.Fatal("it has become", info, err)
			}
			r.ok(os.Remove(m.at("shared/f")))
		}
	}
}

func TestALockFileThatAnotherHasMadeMeanwhileNeedsNoRightToDelete(t *testing.T) {
	r := newRig(t, servertest.WithKeys(t))
	m := r.mountAs("writer", &client.Grant{Path: "/", Read: true, Write: true})
	file := r.open(m.at("lock"), os.O_CREATE|os.O_TRUNC, "")
	r.committed(r.other.Put(t.Context(), "/lock", nil, client.PutOptions{}))
	r.ok(errors.Join(flock(file, unix.LOCK_EX), file.Close()))
	r.holds("/lock", "")
}

func TestAFileThatWasOpenBeforeARestoreOfTheRootIsNotTheRestoredOne(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	paths := []string{"/out", "/run/out"}
	for _, path := range paths {
		r.write(m.at(path), "monday")
	}
	monday, err := r.other.Version(t.Context())
	r.ok(err)
	var files []*os.File
	for _, path := range paths {
		r.ok(r.open(m.at(path), 0, "aaaaaaaaaa").Close())
		files = append(files, r.open(m.at(path), 0, ""))
	}
	r.committed(r.other.Restore(t.Context(), r.other.At(monday), "/", client.Guarded{Force: true}))
	for i, path := range paths {
		r.shows(m.at(path), "monday")
		_, err := files[i].WriteAt([]byte("b"), 10)
		r.ok(err)
		r.fails(files[i].Close(), syscall.ESTALE)
		r.holds(path, "monday")
		r.newestInTrash("aaaaaaaaaab")
	}
}

// The test holds the file's mutex, as a save does while the store is out.
func TestALookupThatWaitsForASaveCanBeKilled(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.write(m.at("log"), "")
	r.awaitReleases(m)
	stat := exec.Command("sh", "-c", `echo; read go; exec stat "$0"`, m.at("log"))
	begin, err := stat.StdinPipe()
	r.ok(err)
	started, err := stat.StdoutPipe()
	r.ok(errors.Join(err, stat.Start()))
	_, err = started.Read(make([]byte, 1))
	r.ok(err)
	r.open(m.at("log"), os.O_APPEND, "from here")
	r.ok(appendTo(r.mount(Config{}).at("log"), []byte("from elsewhere")))
	n := m.fs.nodes.beingWritten()[0]
	n.mu.Lock()
	defer n.mu.Unlock()
	r.ok(begin.Close())
	stacks := make([]byte, 16<<20)
	r.await("the lookup waits", func() bool { return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(".recordLookup(")) })
	r.ok(stat.Process.Kill())
	ended := make(chan error, 1)
	go func() { ended <- stat.Wait() }()
	r.await("stat has ended", func() bool { return len(ended) > 0 })
}
