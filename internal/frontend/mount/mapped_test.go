//go:build linux

package mount

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// pages returns a page of each letter.
func pages(letters string) (text string) {
	for _, letter := range letters {
		text += strings.Repeat(string(letter), os.Getpagesize())
	}
	return text
}

// mapping is a shared mapping of a whole file.
type mapping struct {
	r     *rig
	bytes []byte
	end   func() error
}

func (r *rig) mapShared(file *os.File) mapping {
	r.Helper()
	info, err := file.Stat()
	r.ok(err)
	bytes, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	r.ok(err)
	p := mapping{r, bytes, sync.OnceValue(func() error { return r.unmap(bytes) })}
	r.Cleanup(func() { r.ok(p.end()) })
	return p
}

// unmap first has the dirty pages written back. Munmap would do that too, but with this process's memory locked, and
// the mount that is to answer could then take no page fault.
func (r *rig) unmap(bytes []byte) error {
	for _, m := range r.mounts {
		var handles []*handle
		m.fs.table.locked(func() { handles = slices.Collect(maps.Values(m.fs.table.handles)) })
		for _, h := range handles {
			m.fs.kernel().InodeNotify(h.node.number, 0, 0)
		}
	}
	return unix.Munmap(bytes)
}

// fill writes pages by a system call, since a thread that faults cannot be stopped while this process serves the fault.
func (p mapping) fill(first int, letters string) {
	p.r.Helper()
	source := p.r.TempDir() + "/source"
	p.r.write(source, pages(letters))
	_, err := p.r.openToRead(source).Read(p.bytes[first*os.Getpagesize():])
	p.r.ok(err)
}

func (p mapping) sync() error { return unix.Msync(p.bytes, unix.MS_SYNC) }

func TestAStatLeavesTheLastByteOfAMappingAlone(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	file := r.open(a.at("f"), os.O_CREATE, "")
	r.ok(r.open(b.at("f"), 0, pages("bb")).Close())
	r.stat(a.at("f"))
	p := r.mapShared(file)
	p.fill(1, "a")
	r.stat(a.at("f"))
	r.ok(errors.Join(p.end(), file.Close()))
	r.holds("/f", pages("ba"))
}

// Linux writes dirty pages back before it sends a write, so the test sends that itself, as if a store had come between.
func TestAWriteAndAStoreToOnePageAreBothKept(t *testing.T) {
	for name, test := range map[string]struct {
		play func(r *rig, f *fileSystem, in *fuse.WriteIn, p mapping)
		want string
	}{
		"a store to a page from before the write": {
			play: func(r *rig, f *fileSystem, in *fuse.WriteIn, p mapping) {
				p.fill(0, "mm")
				_, status := f.Write(nil, in, []byte("ww"))
				r.same("the write", []byte(status.String()), nil, fuse.OK.String())
			},
			want: pages("m")[1:] + "ww" + pages("m")[1:],
		},
		"a store to a page that has been read since": {
			play: func(r *rig, f *fileSystem, in *fuse.WriteIn, p mapping) {
				h := f.table.handle(in.Fh)
				p.fill(0, "mm")
				offset, err := f.calls.write(r.Context(), h, in, []byte("ww"))
				r.ok(err)
				f.kernel().InodeNotify(h.node.number, int64(os.Getpagesize()), 1)
				p.fill(1, "n")
				f.calls.dropPages(h, offset, 2, false)
			},
			want: pages("m")[1:] + "w" + pages("n"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			file := r.open(m.at("f"), os.O_CREATE, pages("00"))
			p, n := r.mapShared(file), m.node("f")
			in := &fuse.WriteIn{Offset: uint64(os.Getpagesize() - 1), Size: 2}
			m.fs.table.locked(func() { in.Fh = slices.Collect(maps.Keys(n.handles))[0].number })
			test.play(r, m.fs, in, p)
			r.ok(p.sync())
			r.holdsUnfinished("/f", test.want)
			p.fill(0, "zz")
			r.ok(errors.Join(p.end(), file.Close()))
			r.holds("/f", pages("zz"))
		})
	}
}

func TestWhateverHandsAFileToOthersTakesItsMappedPagesAlong(t *testing.T) {
	for name, publish := range map[string]func(mounted, *os.File) error{
		"linked": func(m mounted, _ *os.File) error { return os.Link(m.at("f"), m.at("linked")) },
		"moved":  func(m mounted, _ *os.File) error { return os.Rename(m.at("f"), m.at("moved")) },
		"f":      func(_ mounted, file *os.File) error { return flock(file, unix.LOCK_UN) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount(Config{})
			r.replace("/f", pages("oo"))
			file := r.open(m.at("f"), 0, "")
			r.ok(flock(file, unix.LOCK_EX))
			p := r.mapShared(file)
			p.fill(0, "nn")
			r.ok(publish(m, file))
			r.holdsUnfinished("/"+name, pages("nn"))
			r.ok(errors.Join(p.end(), file.Close()))
			r.holds("/"+name, pages("nn"))
		})
	}
}

// The save of the mapping's pages is held up until a server has asked about them.
func TestOthersSeeWhatAMappingWroteOnceItHasEnded(t *testing.T) {
	for _, reader := range []string{"a client", "a mount"} {
		t.Run(reader, func(t *testing.T) {
			r := newLoneRig(t)
			proceed := make(chan struct{})
			m := r.tappedMount(new(atomic.Bool), func(write *api.Write) {
				if len(write.Ops) > 0 && len(write.Ops[0].GetPatch().GetEdits()) > 0 {
					<-proceed
				}
			})
			r.endLeases() // No server would ask about the one that was taken before the mount.
			r.ok(os.Mkdir(m.at("d"), 0o755))
			other := r.mount(Config{})
			r.replace("/f", pages("o"))
			file := r.open(m.at("f"), 0, "")
			p := r.mapShared(file)
			r.ok(file.Close())
			p.fill(0, "n")
			r.ok(p.end())

			var got []byte
			done := make(chan error, 1)
			go func() {
				var err error
				if reader == "a client" {
					got, _, err = r.other.ReadFile(t.Context(), "/f")
				} else {
					got, err = os.ReadFile(other.at("f"))
				}
				done <- err
			}()
			r.await("the mount is asked", func() bool { return len(done) > 0 || isRunning("(*fileSystem).asked(") })
			close(proceed)
			err := <-done
			r.same("/f", got, err, pages("n"))
		})
	}
}

func TestPagesThatAreWrittenBackInAnOutageAreSavedAfterIt(t *testing.T) {
	for _, lost := range []bool{false, true} {
		for _, then := range []string{"synced", "sent again", "closed", "closed and overtaken"} {
			t.Run(fmt.Sprint(then, "/lost=", lost), func(t *testing.T) {
				r := newRig(t)
				m, out := r.mountWithOutage(lost)
				file := r.open(m.at("f"), os.O_CREATE, pages("000"))
				r.ok(file.Sync())
				p := r.mapShared(file)
				out.Store(true)
				p.fill(0, "11")
				r.fails(p.sync(), syscall.ETIMEDOUT)
				p.fill(1, "22")
				r.fails(p.sync(), syscall.ETIMEDOUT)
				r.reads(file, pages("122"))
				switch then {
				case "synced":
					out.Store(false)
					r.ok(p.sync())
					r.holdsUnfinished("/f", pages("122"))
				case "sent again":
					out.Store(false)
					m.attend()
					r.holdsUnfinished("/f", pages("122"))
				default:
					r.ok(p.end())
					r.fails(file.Close(), syscall.ETIMEDOUT)
					r.awaitReleases(m)
				}
				switch then {
				case "closed":
					out.Store(false)
					m.fs.files.keeper.poke()
					r.comesToHold("/f", pages("122"))
				case "closed and overtaken":
					r.ok(r.open(r.mount(Config{}).at("f"), 0, pages("333")).Close())
					out.Store(false)
					m.fs.files.resave(t.Context())
					r.holdsUnfinished("/f", pages("333"))
				}
			})
		}
	}
}

func TestALostLockSetsTheMappedPagesOfOtherFilesAside(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/lock", "")
	lock, file := r.openToRead(m.at("lock")), r.open(m.at("f"), os.O_CREATE, pages("00"))
	p := r.mapShared(file)
	r.ok(errors.Join(file.Close(), flock(lock, unix.LOCK_EX)))
	p.fill(0, "1")
	r.endLeases()
	r.fails(os.Mkdir(m.at("d"), 0o755), syscall.EIO)
	r.fails(flock(lock, unix.LOCK_UN), syscall.EIO)
	p.fill(1, "2")
	r.ok(p.end())
	r.holdsUnfinished("/f", pages("00"))
	r.kept(m, pages("12"))
}

func TestAFileWhosePagesTheSpoolHasRefusedIsNeverFinished(t *testing.T) {
	r := newRig(t)
	config := r.cluster.Config("")
	config.Budget = client.NewBudget(0)
	c, err := client.Dial(t.Context(), config)
	r.ok(err)
	r.Cleanup(func() { c.Close() })
	m, old := r.mount(Config{Client: c}), pages(strings.Repeat("o", 20))
	r.replace("/f", old)
	file := r.open(m.at("f"), 0, "")
	p := r.mapShared(file)
	r.ok(os.RemoveAll(m.spool))
	r.write(m.spool, "") // It cannot be made again.
	p.fill(19, "n")
	r.fails(p.sync(), syscall.ENOTDIR)
	r.ok(os.Remove(m.spool))
	r.fails(p.sync(), syscall.EIO)
	r.ok(p.end())
	r.fails(file.Close(), syscall.EIO)
	r.holdsUnfinished("/f", old)
}

func TestATimeThatIsSetAfterWritesThroughAMappingStays(t *testing.T) {
	r := newRig(t)
	m, set := r.mount(Config{}), time.Unix(1e9, 0)
	file := r.open(m.at("f"), os.O_CREATE, pages("0"))
	p := r.mapShared(file)
	p.fill(0, "1")
	times := unix.NsecToTimeval(set.UnixNano())
	r.ok(errors.Join(unix.Futimes(int(file.Fd()), []unix.Timeval{times, times}), p.end(), file.Close()))
	r.holds("/f", pages("1"))
	if got := r.stat(m.at("f")).ModTime(); !got.Equal(set) {
		t.Fatal("the time is", got)
	}
}

func TestTheTimerSavesWhatAMappingHasChanged(t *testing.T) {
	r := newLoneRig(t)
	m := r.mount(Config{timing: timing{writeBack: 50 * time.Millisecond}})
	r.replace("/f", "old")
	file, err := os.OpenFile(m.at("f"), os.O_RDWR, 0)
	r.ok(err)
	pages, err := syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	r.ok(errors.Join(err, file.Close())) // The helper's close of a copy of the descriptor would save the pages too.
	defer func() { r.ok(syscall.Munmap(pages)) }()
	r.storeIn(pages, "new")
	// Linux itself would write them back after half a minute, so that must not count.
	r.await("the mount asks for the pages", func() bool { return isRunning("(*openFiles).tendMappings", "kernelnames.WriteBack") })
	r.await("they are saved", func() bool {
		m.attend()
		data, _, _ := r.other.WithUnfinished().ReadFile(t.Context(), "/f")
		return string(data) == "new"
	})
}
