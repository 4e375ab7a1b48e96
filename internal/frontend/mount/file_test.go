//go:build linux

package mount

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// versionsChanging counts the commits that change a file while do runs. The renewals of a lease are none of those.
func (r *rig) versionsChanging(path string, do func()) int {
	r.Helper()
	before, err := r.other.Version(r.Context())
	r.ok(err)
	do()
	info, err := r.other.Stat(r.Context(), path)
	r.ok(err)
	count := 0
	for ; info.GetChanged() > before; count++ {
		info, _ = r.other.At(info.Changed-1).Stat(r.Context(), path)
	}
	return count
}

func TestEveryCreateCommitsBeforeItReturns(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	r.ok(os.Mkdir(m.at("d"), 0o755))
	plain := r.open(m.at("d/plain"), os.O_CREATE, "1")
	r.holdsUnfinished("/d/plain", "")
	r.lists(m.at("d"), "plain")
	r.shows(m.at("d/plain"), "1")
	r.fails(syscall.Rmdir(m.at("d")), syscall.ENOTEMPTY)
	r.ok(plain.Sync())
	r.holdsUnfinished("/d/plain", "1")

	r.open(m.at("lock"), os.O_CREATE|os.O_EXCL, "")
	_, err := os.OpenFile(elsewhere.at("lock"), os.O_CREATE|os.O_EXCL, 0o644)
	r.fails(err, syscall.EEXIST)
}

func TestContentsAreCloseToOpen(t *testing.T) {
	r := newRig(t)
	m, elsewhere := r.mount(Config{}), r.mount(Config{})
	first, second := noise(200_000), noise(200_001)
	r.write(m.at("f"), first)
	reader, err := os.Open(elsewhere.at("f"))
	r.ok(err)
	defer reader.Close()
	r.write(m.at("f"), second)
	r.shows(elsewhere.at("f"), second)
	r.ok(r.open(m.at("f"), os.O_APPEND, "more").Close())
	r.shows(elsewhere.at("f"), second+"more")
	r.ok(os.Remove(m.at("f")))
	got, err := io.ReadAll(reader)
	r.same("the file that stayed open", got, err, first)
}

// The sizes straddle the inline limit and the chunks, which are sent while the file is still being written.
func TestWritesAndTruncatesMatchALocalFile(t *testing.T) {
	r := newRig(t)
	mounts, rng := []mounted{r.mount(Config{}), r.mount(Config{})}, rand.New(rand.NewPCG(1, 2))
	local := r.open(t.TempDir()+"/f", os.O_CREATE, "")
	data := []byte(noise(chunkSize + 1))
	near := func() int64 {
		return max(0, []int64{0, api.MaxInline, chunkSize, 2 * chunkSize}[rng.IntN(4)]+rng.Int64N(5)-2)
	}
	for round := range 6 {
		m := mounts[round/2%2] // now from its own spool, now from the store
		file := r.open(m.at("f"), os.O_CREATE, "")
		for range 6 {
			offset, part, truncate := near(), data[len(data)-int(min(near(), chunkSize)):], rng.IntN(3) == 0
			for _, f := range []*os.File{local, file} {
				if truncate {
					r.ok(f.Truncate(offset))
				}
				_, err := f.WriteAt(part, offset)
				r.ok(err)
			}
		}
		r.ok(file.Close())
		want, err := os.ReadFile(local.Name())
		r.ok(err)
		r.holds("/f", string(want))
		r.shows(m.at("f"), string(want))
	}
}

// The budget admits one upload at a time, so the first chunk has been sent when the second starts.
func TestAChunkThatWasSentCanBeWrittenOver(t *testing.T) {
	r := newRig(t)
	config := r.cluster.Config("")
	config.Budget = client.NewBudget(1 << 20)
	c, err := client.Dial(t.Context(), config)
	r.ok(err)
	defer c.Close()
	m, text := r.mount(Config{Client: c}), noise(2*chunkSize+1)
	file := r.open(m.at("f"), os.O_CREATE, text)
	_, err = file.WriteAt([]byte("header"), 0)
	r.ok(err)
	r.ok(file.Close())
	r.holds("/f", "header"+text[6:])
}

func TestReadersSeeWritesThatBypassThePageCache(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	writer, err := os.OpenFile(m.at("f"), os.O_CREATE|os.O_WRONLY, 0o644)
	r.ok(err)
	defer writer.Close()
	reader := r.open(m.at("f"), 0, "")
	mapping, err := syscall.Mmap(int(reader.Fd()), 0, blockSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	r.ok(err)
	defer func() { r.ok(syscall.Munmap(mapping)) }()
	for _, text := range []string{"one", "two", "two, three"} {
		_, err := writer.WriteAt([]byte(text), 0)
		r.ok(err)
		r.shows(m.at("f"), text)
		got, err := r.seen(mapping[:len(text)])
		r.same("the mapping", got, err, text)
	}

	r.write(m.spool+"/letter", "T")
	_, err = r.open(m.spool+"/letter", 0, "").Read(mapping[5:6]) // leaves the page dirty
	r.ok(err)
	_, err = writer.WriteAt([]byte("TWO"), 0)
	r.ok(errors.Join(err, reader.Sync()))
	r.holdsUnfinished("/f", "TWO, Three")
}

func TestAWriteTakesTheSetIDBitsOff(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file, err := os.OpenFile(m.at("f"), os.O_CREATE|os.O_WRONLY, 0o755)
	r.ok(err)
	defer file.Close()
	r.ok(file.Chmod(os.ModeSetuid | os.ModeSetgid | 0o755))
	written := make(chan error)
	go func() {
		runtime.LockOSThread()  // for good, so that the thread ends with the goroutine
		_ = syscall.Setfsuid(1) // root would keep them, and nobody else can do this
		_, err := file.WriteString("#!")
		written <- err
	}()
	r.ok(errors.Join(<-written, file.Close()))
	if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Mode != 0o755 {
		t.Fatal(info, err)
	}
}

func TestAWriteThatCannotBeSpooledFailsAndLosesNothing(t *testing.T) {
	r := newRig(t)
	config := r.cluster.Config("")
	config.Budget = client.NewBudget(0)
	c, err := client.Dial(t.Context(), config)
	r.ok(err)
	defer c.Close()
	m, text := r.mount(Config{Client: c}), noise(256<<10)
	file := r.open(m.at("f"), os.O_CREATE|os.O_APPEND, text[:100])
	r.ok(os.RemoveAll(m.spool))
	r.write(m.spool, "")
	_, err = file.WriteString(text[100:])
	r.fails(err, syscall.ENOTDIR)
	r.ok(errors.Join(os.Remove(m.spool), os.Mkdir(m.spool, 0o700)))
	_, err = file.WriteString(text[100:])
	r.ok(errors.Join(err, file.Close()))
	r.holds("/f", text)
}

func TestWhatWasJustWrittenIsReadWithoutTheStore(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(1<<20)
	r.ok(r.cluster.Store.SetFaults(t.Context(), fakestore.Calm().WithHidden(time.Hour)))
	r.write(m.at("f.tmp"), text)
	r.ok(os.Rename(m.at("f.tmp"), m.at("f")))
	got := make([]byte, len(text))
	_, err := io.ReadFull(r.open(m.at("f"), syscall.O_DIRECT, ""), got) // past the page cache
	r.same("f", got, err, text)
}

func TestUnlinkAndOverwriteGoToTheTrash(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("a"), os.O_CREATE|os.O_EXCL, "x")
	r.ok(file.Sync())
	r.ok(file.Truncate(2))
	r.ok(file.Sync()) // and it stays open, as it does until a late release
	if got := r.trash(); len(got) > 0 {
		t.Fatalf("writing one file trashed %v", got)
	}
	r.write(m.at("a"), "333")
	r.write(m.at("b"), "4444")
	r.ok(os.Rename(m.at("a"), m.at("b")))
	r.ok(os.Remove(m.at("b")))
	if got, want := r.trash(), map[string][]uint64{"/a": {2}, "/b": {4, 3}}; !reflect.DeepEqual(got, want) {
		t.Fatalf("the trash has %v, want %v", got, want)
	}
}

func TestATemporaryFileIsNeverSaved(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("f"), os.O_CREATE|os.O_EXCL, "")
	r.ok(os.Remove(m.at("f")))
	_, err := file.WriteString("scratch")
	r.ok(err)
	got, err := io.ReadAll(io.NewSectionReader(file, 0, 100))
	r.same("f", got, err, "scratch")
	r.ok(file.Close())
	r.lacks("/f")
}

func TestCloseReportsARefusal(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("f"), "old")
	file := r.open(m.at("f"), os.O_TRUNC, "too long")
	r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{Bytes: 5}))
	r.fails(file.Close(), syscall.EDQUOT)
	r.shows(m.at("f"), "")
	r.kept(m, "too long")
	r.holdsUnfinished("/f", "")
	r.committed(r.other.SetQuota(t.Context(), "/", client.Quota{}))
	for item, err := range r.other.Trash(t.Context()) {
		r.ok(err)
		r.committed(r.other.RestoreTrash(t.Context(), item.Id, "/old"))
	}
	r.holds("/old", "old")
}

func TestCloseFailsWithoutAQuorum(t *testing.T) {
	r := newRig(t)
	c, err := client.Dial(t.Context(), client.Config{Servers: r.cluster.Addresses, Timeout: 10 * time.Second})
	r.ok(err)
	defer c.Close()
	m := r.mount(Config{Client: c})
	file := r.open(m.at("f"), os.O_CREATE, "result")
	r.cluster.Kill(0)
	r.cluster.Kill(1)
	r.fails(file.Close(), syscall.ETIMEDOUT)
	r.kept(m, "result")
}

func TestAReadThatFailsIsNotTheEndOfTheFile(t *testing.T) {
	r := newRig(t)
	m, text := r.mount(Config{}), noise(api.MaxInline+1)
	r.committed(r.other.Put(t.Context(), "/f", []byte(text), client.PutOptions{}))
	r.ok(r.cluster.Store.Control.SetFaults(t.Context(), fakestore.Faults{FlipRate: 1}))
	_, err := os.ReadFile(m.at("f"))
	r.fails(err, syscall.EIO)
	r.ok(r.cluster.Store.Control.SetFaults(t.Context(), fakestore.Calm()))
	r.shows(m.at("f"), text)
}

func TestTheTimerCutsNoChunkShortWhileItsFileIsGrowing(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{timing: timing{save: 2 * time.Second}})
	began := time.Now()
	file := r.open(m.at("f"), os.O_CREATE, "a line")
	defer file.Close()
	for i, step := range []struct {
		text string
		wait bool
	}{{"", false}, {noise(100_000), true}, {"more", true}, {"", false}} {
		r.more(file, step.text)
		inTime := func() bool { return time.Since(began) < maxSavePause/2 }
		if got := m.fs.files.fillsChunk(m.onlyFile()); got != step.wait && inTime() {
			t.Errorf("at step %d, waiting for more is %v", i, got)
		}
	}
}

func TestACopyOrAnAllocationTakesTheSetIDBitsOff(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	for name, change := range map[string]func(source, program int) error{
		"copy": func(source, program int) error {
			_, err := unix.CopyFileRange(source, nil, program, nil, leastShared, 0)
			return err
		},
		"allocation": func(_, program int) error { return unix.Fallocate(program, 0, 0, 100) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{AllowOther: true})
			r.replace("/source", noise(leastShared))
			source, program := r.openToRead(m.at("source")), r.open(m.at("f"), os.O_CREATE, "")
			r.ok(program.Chmod(os.ModeSetuid | os.ModeSetgid | 0o777))
			r.ok(as(1, func() error { return change(int(source.Fd()), int(program.Fd())) }))
			r.ok(program.Close())
			if info, err := r.other.Stat(t.Context(), "/f"); err != nil || info.Mode != 0o777 {
				t.Fatal(info, err)
			}
		})
	}
}

func TestTheNameOfTheLibrarysProbeIsLikeAnyOther(t *testing.T) {
	const name = ".go-fuse-epoll-hack"
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/"+name, "theirs")
	r.shows(m.at(name), "theirs")
	r.ok(os.Rename(m.at(name), m.at("moved")))
	for _, makeIt := range []func() error{
		func() error { return os.WriteFile(m.at(name), []byte("ours"), 0o644) },
		func() error { return os.Mkdir(m.at(name), 0o755) },
		func() error { return os.Symlink("moved", m.at(name)) },
		func() error { return os.Link(m.at("moved"), m.at(name)) },
		func() error { return unix.Mkfifo(m.at(name), 0o644) },
	} {
		r.ok(makeIt())
		r.lists(m.dir, name, "moved")
		r.ok(os.Remove(m.at(name)))
		r.lacks("/" + name)
	}
}
