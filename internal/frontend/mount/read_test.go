//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
)

// TestHelperMapsAFile is the other process of the next test. For each byte of its input, it prints the last byte of its mapping.
func TestHelperMapsAFile(t *testing.T) {
	path := os.Getenv("FILE_TO_MAP")
	if path == "" {
		t.Skip("another test runs this")
	}
	r := &rig{TB: t}
	file := r.openToRead(path)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1<<20, unix.PROT_READ, unix.MAP_PRIVATE)
	r.ok(errors.Join(err, file.Close()))
	for {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			return
		}
		fmt.Print(string(mapping[len(mapping)-1:]))
	}
}

func TestALockIsRefusedRatherThanChangeWhatAnotherProcessHasMapped(t *testing.T) {
	r := newLoneRig(t)
	m, after := r.mount(refusing), strings.Repeat("B", 1<<20)
	r.replace("/reference", strings.Repeat("A", len(after)))
	cmd := exec.Command("/proc/self/exe", "-test.run=^TestHelperMapsAFile$")
	cmd.Env = append(os.Environ(), "FILE_TO_MAP="+m.at("reference"))
	ask, err := cmd.StdinPipe()
	r.ok(err)
	answers, err := cmd.StdoutPipe()
	r.ok(errors.Join(err, cmd.Start()))
	defer func() { r.ok(errors.Join(ask.Close(), cmd.Wait())) }()
	hasOld := func() {
		last := make([]byte, 1)
		_, err := ask.Write(last)
		r.ok(err)
		_, err = answers.Read(last)
		r.same("the mapping", last, err, "A")
	}
	hasOld()
	unchanged, locker := r.openToRead(m.at("reference")), r.openToRead(m.at("reference"))
	r.ok(errors.Join(flock(unchanged, unix.LOCK_SH), flock(unchanged, unix.LOCK_UN)))

	r.replace("/reference", after)
	refusal := flock(locker, unix.LOCK_EX)
	_, _ = io.ReadAll(locker) // If the lock was granted, that fetches the new pages.
	hasOld()
	r.fails(refusal, syscall.ESTALE)
	again := r.openToRead(m.at("reference"))
	r.ok(flock(again, unix.LOCK_EX|unix.LOCK_NB))
	r.reads(again, after)
	hasOld()
}

// TestHelperSendsAFile is the other process of the next test. It sends a file to its output.
func TestHelperSendsAFile(t *testing.T) {
	call, path, _ := strings.Cut(os.Getenv("FILE_TO_SEND"), " ")
	if path == "" {
		t.Skip("another test runs this")
	}
	runtime.LockOSThread()
	r := &rig{TB: t}
	file := int(r.openToRead(path).Fd())
	for {
		var sent int64
		var err error
		if call == "splice" {
			sent, err = unix.Splice(file, nil, 1, nil, 1<<20, 0)
		} else {
			var count int
			count, err = unix.Sendfile(1, file, nil, 1<<20)
			sent = int64(count)
		}
		if sent == 0 || err != nil && err != syscall.EINTR {
			return
		}
	}
}

// The sender's output is full, as when it feeds a slow program.
func TestALockIsRefusedRatherThanChangeWhatAnotherProcessIsSending(t *testing.T) {
	for call, number := range map[string]int{"splice": unix.SYS_SPLICE, "sendfile": unix.SYS_SENDFILE} {
		t.Run(call, func(t *testing.T) {
			r := newLoneRig(t)
			m, before, after := r.mount(refusing), strings.Repeat("A", 1<<20), strings.Repeat("B", 1<<20)
			r.replace("/reference", before)
			locker := r.openToRead(m.at("reference"))
			r.reads(locker, before) // With all pages there, the sender waits only for its output.
			cmd := exec.Command("/proc/self/exe", "-test.run=^TestHelperSendsAFile$")
			cmd.Env = append(os.Environ(), "FILE_TO_SEND="+call+" "+m.at("reference"))
			output, err := cmd.StdoutPipe()
			r.ok(errors.Join(err, cmd.Start()))
			defer func() { _, _ = output.Close(), cmd.Wait() }() // It may end of a broken pipe.
			r.await("the sender waits", func() bool {
				threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", cmd.Process.Pid))
				return slices.ContainsFunc(threads, func(thread string) bool {
					registers, _ := os.ReadFile(thread)
					return strings.HasPrefix(string(registers), fmt.Sprint(number, " "))
				})
			})

			r.replace("/reference", after)
			refusal := flock(locker, unix.LOCK_SH)
			_, _ = readWhole(locker) // If the lock was granted, that fetches the new pages.
			sent, err := io.ReadAll(io.LimitReader(output, int64(len(before))))
			r.same("what was sent", sent, err, before)
			r.fails(refusal, syscall.ESTALE)
		})
	}
}

func TestALockDisturbsNeitherItsOwnThreadNorTheReaderOfAGrowingFile(t *testing.T) {
	r := newRig(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m := r.mount(Config{})
	r.replace("/f", "old")
	reader, locker := r.openToRead(m.at("f")), r.openToRead(m.at("f"))
	r.ok(appendTo(r.mount(Config{}).at("f"), []byte(" and more")))
	r.ok(flock(locker, unix.LOCK_SH))
	r.reads(reader, "old and more")

	r.replace("/f", "new")
	r.ok(setLk(locker, unix.F_SETLK, unix.F_RDLCK, 0, 0))
	r.reads(reader, "new")
}

func TestAReaderOfAnUnfinishedFileFollowsOnlyItsGrowth(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/f", "AAAAA")
	r.writeElsewhere("/f")
	reader := r.openToRead(m.at("f"))
	w, err := r.other.OpenWriter(t.Context(), "/f", client.WriterOptions{})
	r.ok(err)
	defer w.Close()
	write := func(text string, offset int64) {
		_, err := w.WriteAt([]byte(text), offset)
		r.ok(err)
		_, err = w.Sync()
		r.ok(err)
	}
	write("aaaaa", 5)
	r.reads(reader, "AAAAAaaaaa")
	write(strings.Repeat("B", 20), 0)
	r.reads(reader, "AAAAAaaaaa")
	r.shows(m.at("f"), strings.Repeat("B", 20))
}

func TestAnOpenFilePinsTheVersionThatItReads(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(1<<20)
	scratch := r.open(m.at("scratch"), os.O_CREATE|os.O_EXCL, text)
	r.ok(scratch.Sync())
	r.ok(os.Remove(m.at("scratch")))

	r.replace("/grown", text)
	writer := r.writeElsewhere("/grown")
	reader := r.openToRead(m.at("grown"))
	writer.finish()
	_, err := reader.Stat()
	r.ok(err)

	for path, file := range map[string]*os.File{"/scratch": scratch, "/grown": reader} {
		r.await("a version with all of "+path+" is pinned", func() bool {
			leases, err := admin.Of(r.other).Leases(t.Context(), &admin.LeaseFilter{})
			r.ok(err)
			return slices.ContainsFunc(leases, func(l *admin.HeldLease) bool {
				info, _ := r.other.At(l.GetPinned()).Stat(t.Context(), path)
				return l.GetPinned() != 0 && info.GetSize() == uint64(len(text))
			})
		})
		r.ok(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		r.reads(file, text)
	}
}

// The reader's request for a page is under way while the truncation commits, and both are answered together.
func TestAReaderBesideATruncationGetsNoZeros(t *testing.T) {
	r := newRig(t)
	var commit sync.RWMutex
	m := r.tappedMount(new(atomic.Bool), func(*api.Write) { commit.RLock(); defer commit.RUnlock() })
	for i := range 40 {
		name, size := fmt.Sprint(i), int64(i%2*10)
		r.replace("/"+name, strings.Repeat("o", 20_000))
		reader, writer := r.openToRead(m.at(name)), r.open(m.at(name), 0, "")
		n, truncated, read := m.node(name), make(chan error), make(chan []byte)
		commit.Lock()
		go func() { truncated <- writer.Truncate(size) }()
		r.await("the truncation is made", func() (made bool) {
			m.fs.table.locked(func() { made = n.file.unsaved != nil })
			return made
		})
		go func() {
			data, _ := io.ReadAll(reader)
			read <- data
		}()
		r.await("the read has arrived", func() bool { return m.fs.table.stateOf(n).paged })
		commit.Unlock()
		r.ok(<-truncated)
		r.same(name, <-read, writer.Close(), strings.Repeat("o", int(size)))
	}
}

func TestALockerReadsNothingBeyondTheEndOfAFileThatHasShrunk(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	long := noise(600_000)
	for i := range 40 {
		name, short := fmt.Sprint("/", i), noise(17_000+7_001*i)
		r.replace(name, long)
		file, other := r.openToRead(m.at(name)), r.openToRead(m.at(name))
		r.ok(errors.Join(flock(file, unix.LOCK_SH), flock(file, unix.LOCK_UN)))
		r.replace(name, short)
		r.ok(flock(other, unix.LOCK_SH))
		r.ok(flock(file, unix.LOCK_SH))
		if i%8 == 0 {
			_, err := other.ReadAt(make([]byte, 100), int64(len(long)-100))
			r.fails(err, io.EOF)
		}
		r.reads(file, short)
	}
}

func TestLockersThatReadAtOnceAllFindTheEndOfAFileThatHasShrunk(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	long := noise(600_000)
	for i := range 30 {
		name, size := fmt.Sprint("/", i), 17_000+3_001*i
		r.replace(name, long)
		file := r.openToRead(m.at(name))
		r.replace(name, noise(size))
		r.ok(flock(file, unix.LOCK_SH))
		var readers sync.WaitGroup
		for _, offset := range []int{size - 10, size + 9_000, len(long) - 100, size + 70_000} {
			readers.Go(func() {
				count, err := file.ReadAt(make([]byte, 50), int64(offset))
				if count != max(0, size-offset) || !errors.Is(err, io.EOF) {
					t.Errorf("a read at %d of %d bytes gave %d: %v", offset, size, count, err)
				}
			})
		}
		readers.Wait()
	}
}

func TestAReadDoesNotHideTheTimeOfAWrite(t *testing.T) {
	r := newRig(t)
	m, old := r.mount(Config{}), time.Unix(1, 0)
	r.committed(r.other.Put(t.Context(), "/f", []byte("old"), client.PutOptions{Metadata: client.Metadata{ModTime: old}}))
	file := r.open(m.at("f"), 0, "new")
	r.reads(file, "new")
	info, err := file.Stat()
	r.ok(err)
	if !info.ModTime().After(old) {
		t.Error("its time is", info.ModTime())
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
	elsewhere := r.mount(Config{timing: timing{tail: time.Nanosecond}})
	r.ok(os.Mkdir(m.at("run"), 0o755))
	r.write(m.at("run/log"), "first")
	reader, err := os.Open(elsewhere.at("run/log"))
	r.ok(err)
	defer reader.Close()
	n := elsewhere.node("run/log")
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
	r.poll(reader, func(int64) bool {
		return elsewhere.fs.table.stateOf(n).diverged
	})
	got, err := io.ReadAll(io.NewSectionReader(reader, 0, 1<<20))
	r.same("the file that stayed open", got, err, "first second third"+large)
}

// refusing has a lock give up at once on a reader that is in its way.
var refusing = Config{timing: timing{bystander: bystanderPause}}

func TestALockIsRefusedRatherThanChangeAReadersBytes(t *testing.T) {
	const size = 1 << 20
	r := newRig(t)
	m, before := r.mount(refusing), strings.Repeat("A", size)
	for _, newSize := range []int{10, size, 2 * size} {
		for _, lockerFlags := range []int{os.O_RDONLY, os.O_RDWR} {
			name, after := fmt.Sprint("/", newSize, "-", lockerFlags), strings.Repeat("B", newSize)
			r.replace(name, before)
			reader := r.openToRead(m.at(name))
			locker, err := os.OpenFile(m.at(name), lockerFlags, 0)
			r.ok(err)
			defer locker.Close()
			_, err = reader.Read(make([]byte, 1000))
			r.ok(err)
			r.replace(name, after)

			r.fails(flock(locker, unix.LOCK_EX), syscall.ESTALE)
			r.reads(locker, before)
			r.reads(reader, before)
			mapping, err := unix.Mmap(int(reader.Fd()), 0, 10, unix.PROT_READ, unix.MAP_SHARED)
			r.ok(err)
			got, err := r.seen(mapping)
			r.same("the mapping", got, errors.Join(err, unix.Munmap(mapping)), before[:10])

			r.ok(flock(reader, unix.LOCK_SH|unix.LOCK_NB))
			r.reads(reader, after)
			r.ok(flock(locker, unix.LOCK_SH))
			r.reads(locker, after)
		}
	}
}

// Both descriptors share the kernel's one cache of the inode.
func TestALockIsGrantedBesideAReaderThatKeepsItsVersion(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(refusing)
	r.replace("/f", "old")
	reader, locker := r.openToRead(m.at("f")), r.openToRead(m.at("f"))
	r.replace("/f", "new")
	r.ok(flock(locker, unix.LOCK_SH))
	r.reads(locker, "new")
	r.reads(reader, "old")
}

// What is then fetched, and when, is in the client's TestMissesPayForPrefetches.
func TestReadsInSeveralDirectoriesPrefetchTheOneAbove(t *testing.T) {
	r := newRig(t, func(_ int, cfg *server.NodeConfig) {
		// Every clock that dates a commit is behind, so no file is fresh.
		cfg.Commit.Now = func() time.Time { return time.Now().Add(-15 * time.Second) }
		cfg.StoreTime = nil
	})
	cache, err := client.OpenDiskCache(r.TempDir()+"/cache", 64<<20)
	r.ok(err)
	r.Cleanup(func() { cache.Close() })
	var listings atomic.Int64
	config := r.cluster.Config(r.cluster.Admin)
	config.DiskCache = cache
	config.DialOptions = []grpc.DialOption{grpc.WithChainStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, next grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		if method == api.Tree_List_FullMethodName {
			listings.Add(1)
		}
		return next(ctx, desc, cc, method, o...)
	})}
	c, err := client.Dial(r.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })

	const files = 6
	path := func(i int) string { return fmt.Sprintf("/env/%d/lib.so", i) }
	for i := range files {
		r.replace(path(i), noise(100_000+i))
	}
	m := r.mount(Config{Client: c})
	for i := range files {
		if i == 3 {
			r.await("the mount lists", func() bool { return listings.Load() > 0 })
		}
		r.shows(m.at(path(i)), noise(100_000+i))
	}
}

func TestAReaderThatSendsNoRequestSeesAppends(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{tail: 10 * time.Millisecond}})
	log := r.openSynced(r.mount(Config{}), "log", "one ")
	reader, to := r.openToRead(m.at("log")), r.open(r.TempDir()+"/copy", os.O_CREATE, "")
	r.more(log, "two")
	r.ok(log.Close())
	r.await("sendfile gives the append", func() bool {
		n, err := unix.Sendfile(int(to.Fd()), int(reader.Fd()), new(int64(len("one "))), 100)
		return err == nil && n > 0
	})
	r.shows(to.Name(), "two")
}

func TestSendfileSeesAppendsToAFileThatWasWhole(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/log", "one ")
	reader, to := r.openToRead(m.at("log")), r.open(r.TempDir()+"/copy", os.O_CREATE, "")
	r.ok(appendTo(r.mount(Config{}).at("log"), []byte("two")))
	n := m.node("log")
	m.fs.table.locked(func() { n.looked = time.Time{} })
	m.fs.calls.lookForReaders()
	_, err := unix.Sendfile(int(to.Fd()), int(reader.Fd()), nil, 100)
	r.ok(err)
	r.shows(to.Name(), "one two")
}
