//go:build linux

package mount

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/client"
)

// replace rewrites a file from elsewhere.
func (r *rig) replace(path, text string) {
	r.Helper()
	r.committed(r.other.Put(r.Context(), path, []byte(text), client.PutOptions{Replace: true, Parents: true}))
}

// restore puts back what a version had at a path.
func (r *rig) restore(version uint64, path string) {
	r.Helper()
	r.committed(r.other.Restore(r.Context(), r.other.At(version), path, client.Guarded{Force: true}))
}

func (r *rig) version() uint64 {
	r.Helper()
	version, err := r.other.Version(r.Context())
	r.ok(err)
	return version
}

func TestALockDoesNotTakeUpAStrangerAtTheOldPath(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.Mkdir(m.at("job"), 0o755))
	r.write(m.at("job/mine"), "1")
	early := r.openToRead(m.at("job/mine"))
	r.ok(os.Rename(m.at("job/mine"), m.at("job/key")))
	r.replace("/job/key", "2")
	r.ok(os.RemoveAll(m.at("job")))
	r.replace("/job/key", "secret")

	r.ok(flock(early, unix.LOCK_EX))
	r.reads(early, "1")
	r.ok(flock(r.openToRead(m.at("job/key")), unix.LOCK_EX|unix.LOCK_NB))
}

func TestALockDoesNotOpenARewrittenFileToThoseItShutsOut(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	r := newRig(t)
	m := r.mount(Config{AllowOther: true})
	r.write(m.at("f"), "public")
	early := r.openAs(1001, m.dir, "f", os.O_RDONLY)
	r.committed(r.other.Put(t.Context(), "/f", []byte("secret"), client.PutOptions{Replace: true, Metadata: client.Metadata{Mode: new(uint32(0o600))}}))
	r.fails(flock(early, unix.LOCK_SH), syscall.EACCES)
	r.reads(early, "public")
}

func TestAnEarlyDescriptorMeetsTheLockOfItsFile(t *testing.T) {
	for name, story := range map[string]func(r *rig, b mounted){
		"rewritten and moved": func(r *rig, b mounted) {
			r.write(b.at("d/f"), "new")
			r.ok(os.Rename(b.at("d/f"), b.at("d/done")))
			r.write(b.at("d/f"), "a stranger")
		},
		"restored": func(r *rig, b mounted) {
			r.write(b.at("d/f"), "new")
			good := r.version()
			r.write(b.at("d/f"), "bad")
			r.restore(good, "/d/f")
		},
		"restored with its directory": func(r *rig, b mounted) {
			r.write(b.at("d/f"), "new")
			good := r.version()
			r.write(b.at("d/f"), "bad")
			r.restore(good, "/d")
		},
		"rewritten often, and moved with its directory": func(r *rig, b mounted) {
			for i := range maxMoves + 1 {
				r.replace("/d/f", fmt.Sprint(i))
			}
			r.ok(os.Rename(b.at("d"), b.at("e")))
			r.replace("/e/f", "new")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			a, b := r.mount(Config{}), r.mount(Config{})
			r.replace("/d/tmp", "old")
			r.ok(os.Rename(b.at("d/tmp"), b.at("d/f")))
			early, holder := r.openToRead(a.at("d/f")), r.openToRead(b.at("d/f"))
			r.ok(flock(holder, unix.LOCK_EX))
			story(r, b)

			r.fails(flock(early, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			r.reads(early, "old")
			r.ok(flock(holder, unix.LOCK_UN))
			r.ok(flock(early, unix.LOCK_EX|unix.LOCK_NB))
			r.reads(early, "new")
			r.fails(flock(holder, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
		})
	}
}

func TestALockFollowsItsFileThroughTheRestoreOfADirectory(t *testing.T) {
	for _, dir := range []string{"/", "/run", "/run/sample"} {
		t.Run(dir, func(t *testing.T) {
			r := newRig(t)
			m, rival := r.mount(Config{}), r.other.NewLock(client.Flock)
			r.replace("/run/sample/out", "good")
			r.replace("/run/sample/log", "good")
			monday := r.version()
			r.replace("/run/sample/out", "poor")
			r.replace("/run/sample/extra", "mine")
			out, extra := r.open(m.at("run/sample/out"), 0, ""), r.openToRead(m.at("run/sample/extra"))
			r.reads(out, "poor")
			log := r.open(m.at("run/sample/log"), 0, "late")
			r.restore(monday, dir)
			r.replace("/run/sample/extra", "a stranger")

			r.ok(rival.Acquire(t.Context(), "/run/sample/out", client.LockOptions{}))
			r.fails(flock(out, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
			r.ok(rival.Close(t.Context()))
			r.ok(flock(out, unix.LOCK_EX|unix.LOCK_NB))
			r.fails(rival.Acquire(t.Context(), "/run/sample/out", client.LockOptions{}), client.ErrBusy)
			r.reads(out, "good")
			_, err := out.WriteAt([]byte("w"), 0)
			r.ok(err)
			r.ok(out.Close())
			r.holds("/run/sample/out", "wood")

			r.ok(flock(extra, unix.LOCK_EX|unix.LOCK_NB))
			r.reads(extra, "mine")

			r.fails(flock(log, unix.LOCK_EX|unix.LOCK_NB), syscall.ESTALE)
			r.fails(log.Close(), syscall.ESTALE)
			r.holds("/run/sample/log", "good")
			r.ok(rival.Acquire(t.Context(), "/run/sample/log", client.LockOptions{}))
		})
	}
}

func TestALockCoversWritesThroughAnotherDescriptor(t *testing.T) {
	for _, reopen := range []bool{true, false} {
		t.Run(fmt.Sprint("reopen=", reopen), func(t *testing.T) {
			r := newRig(t)
			mounts := []mounted{r.mount(Config{}), r.mount(Config{})}
			r.replace("/counter", "")
			locks := []*os.File{r.openToRead(mounts[0].at("counter")), r.openToRead(mounts[1].at("counter"))}
			r.replace("/counter", "0")
			var files [2]*os.File
			for turn := range 6 {
				i := turn % 2
				r.ok(flock(locks[i], unix.LOCK_EX))
				if files[i] == nil || reopen {
					files[i] = r.open(mounts[i].at("counter"), 0, "")
				}
				r.reads(files[i], strconv.Itoa(turn))
				_, err := files[i].WriteAt([]byte(strconv.Itoa(turn+1)), 0)
				r.ok(err)
				r.ok(flock(locks[i], unix.LOCK_UN))
			}
		})
	}
}

func TestAProcessIsOneOwnerThroughAllItsDescriptors(t *testing.T) {
	for path, change := range map[string]func(r *rig){
		"f":     func(r *rig) { r.replace("/f", "new") },
		"moved": func(r *rig) { r.committed(r.other.Move(r.Context(), "/f", "/moved", client.MoveOptions{})) },
	} {
		t.Run(path, func(t *testing.T) {
			r := newRig(t)
			m, rival := r.mount(Config{}), r.other.NewLock(client.Fcntl)
			r.replace("/f", "old")
			first := r.open(m.at("f"), 0, "")
			r.ok(setLk(first, unix.F_SETLK, unix.F_WRLCK, 0, 0))
			change(r)
			second := r.open(m.at(path), 0, "")
			r.ok(setLk(second, unix.F_SETLK, unix.F_WRLCK, 0, 0))
			r.fails(rival.Acquire(t.Context(), "/"+path, client.LockOptions{}), client.ErrBusy)
			r.ok(second.Close())
			r.ok(rival.Acquire(t.Context(), "/"+path, client.LockOptions{}))
		})
	}
}

func TestARestoredTreeHasInodeNumbersOfItsOwn(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/run/sample/out", "good")
	monday := r.version()
	old := r.open(m.at("run/sample/out"), 0, "")
	r.ok(os.Rename(m.at("run"), m.at("run.old")))
	r.restore(monday, "/run")
	for _, path := range []string{"/sample", "/sample/out"} {
		if os.SameFile(r.stat(m.at("run"+path)), r.stat(m.at("run.old"+path))) {
			t.Errorf("%s has one inode number in both trees", path)
		}
	}
	r.ok(setLk(old, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	r.ok(setLk(r.open(m.at("run/sample/out"), 0, ""), unix.F_SETLK, unix.F_WRLCK, 0, 0))
	r.fails(r.other.NewLock(client.Fcntl).Acquire(t.Context(), "/run/sample/out", client.LockOptions{}), client.ErrBusy)
}

func TestALockLeavesAChangedMappingAlone(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	r.replace("/table", strings.Repeat("old", 100))
	file := r.open(m.at("table"), 0, "")
	mapping, err := unix.Mmap(int(file.Fd()), 0, 300, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	r.ok(err)
	defer func() { r.ok(unix.Munmap(mapping)) }()
	r.committed(r.other.Begin().Update("/table", client.Metadata{ModTime: time.Unix(1, 0)}).Commit(t.Context()))
	lock := r.openToRead(m.at("table"))

	// A system call fills the mapping, since a thread that faults cannot be stopped while this process serves the fault.
	want := strings.Repeat("NEW", 100)
	source := t.TempDir() + "/source"
	r.write(source, want)
	_, err = r.openToRead(source).Read(mapping)
	r.ok(err)
	r.ok(flock(lock, unix.LOCK_EX))
	r.ok(unix.Msync(mapping, unix.MS_SYNC))
	got, _, err := r.other.WithUnfinished().ReadFile(t.Context(), "/table")
	r.same("/table", got, err, want)
}

// severable is a connection that fails while it is cut.
type severable struct {
	net.Conn
	cut *atomic.Bool
}

func (s severable) Write(data []byte) (int, error) {
	if s.cut.Load() {
		s.Close()
	}
	return s.Conn.Write(data)
}

// impatientClient gives up after a short while, if it is cut off.
func (r *rig) impatientClient(cut *atomic.Bool) *client.Client {
	return r.severableClient(cut, 5*time.Second)
}

func (r *rig) patientClient(cut *atomic.Bool) *client.Client {
	return r.severableClient(cut, 2*time.Minute)
}

func (r *rig) severableClient(cut *atomic.Bool, timeout time.Duration) *client.Client {
	config := r.cluster.Config(r.cluster.Admin)
	config.Timeout = timeout
	config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return severable{conn, cut}, err
	})}
	c, err := client.Dial(r.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })
	return c
}

func TestAnUnansweredReleaseOfALostLockSavesNothingLater(t *testing.T) {
	r := newQuietRig(t)
	var cut atomic.Bool
	c := r.impatientClient(&cut)
	m := r.mount(Config{Client: c})
	r.replace("/lock", "")
	r.replace("/result", "-------")
	lock := r.openToRead(m.at("lock"))
	r.ok(flock(lock, unix.LOCK_EX))
	result := r.open(m.at("result"), 0, "fenced!")

	cut.Store(true)
	released := flock(lock, unix.LOCK_UN)
	r.ok(r.other.NewLock(client.Flock).Acquire(t.Context(), "/lock", client.LockOptions{Wait: true}))
	r.replace("/result", "present")
	cut.Store(false)
	r.await("the mount may write again", func() bool { return os.Mkdir(m.at(fmt.Sprint(time.Now().UnixNano())), 0o755) == nil })
	r.fails(result.Close(), syscall.EIO)
	r.holds("/result", "present")
	r.fails(released, syscall.ETIMEDOUT)
}
