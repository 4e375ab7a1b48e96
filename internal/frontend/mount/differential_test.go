//go:build linux

package mount

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	firstStory = flag.Uint64("first-story", 0, "the seed of the first story of random calls")
	stories    = flag.Uint64("stories", 2, "how many stories of random calls are told, on one mount and on two")
)

// twins makes each call in a local directory and on a mount, and compares the answers.
type twins struct {
	*rig
	rng   *rand.Rand
	roots [2]string // The first is the local one.
	files []twinFile
	calls []string
	// shared says that several clients move the files.
	shared bool
}

// twinFile is one open file on each side.
type twinFile struct {
	name  string
	flags int
	sides [2]*os.File
}

// The story has several descriptors on a file, forks, unlinks, renames, locks and mappings, while the mount's timers run.
// With two mounts, each closes its files before the other's turn, except for some that are used only under a lock.
func TestRandomCallsMatchALocalDirectory(t *testing.T) {
	const turns, callsPerTurn = 8, 30
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		for _, count := range []int{1, 2} {
			t.Run(fmt.Sprintf("seed=%d,mounts=%d", seed, count), func(t *testing.T) {
				w := &twins{rig: newLoneRig(t), rng: rand.New(rand.NewPCG(seed, uint64(count))), shared: count > 1}
				config := Config{timing: timing{announce: 5 * time.Millisecond, save: 5 * time.Millisecond, tail: time.Millisecond}}
				var mounts []mounted
				for range count {
					mounts = append(mounts, w.mount(config))
				}
				w.roots = [2]string{t.TempDir(), mounts[0].dir}
				w.both("mkdir", func(side int) (any, error) { return nil, os.Mkdir(w.roots[side]+"/d", 0o755) })
				var kept []twinFile
				for turn := range turns {
					m := mounts[turn%count]
					w.roots[1] = m.dir
					for range callsPerTurn {
						w.randomCall()
					}
					for len(w.files) > 0 {
						w.close(0)
					}
					w.awaitReleases(m)
					if file, ok := w.open(w.randomName(), os.O_RDONLY); ok {
						kept = append(kept, file)
					}
					for _, file := range kept {
						w.readUnderLock(file)
					}
				}
				w.compareWithTheTree()
			})
		}
	}
}

var twinNames = []string{"/a", "/b", "/d/a"}

func (w *twins) randomName() string { return twinNames[w.rng.IntN(len(twinNames))] }

// both reports whether the call succeeded.
func (w *twins) both(what string, call func(side int) (any, error)) bool {
	w.Helper()
	var answers [2]string
	var err error
	for side := range answers {
		var answer any
		answer, err = call(side)
		if errno, ok := errors.AsType[syscall.Errno](err); ok {
			err = errno
		}
		answers[side] = fmt.Sprint(answer, err)
	}
	w.calls = append(w.calls, what+": "+answers[0])
	if answers[0] != answers[1] {
		w.Fatalf("the mount answered the last of these calls with %s\n%s", answers[1], strings.Join(w.calls, "\n"))
	}
	return err == nil
}

func digest(data []byte) string {
	return fmt.Sprintf("%d bytes, sum %x", len(data), crc32.ChecksumIEEE(data))
}

func readWhole(file *os.File) (any, error) {
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	return digest(data), err
}

func (w *twins) open(name string, flags int) (twinFile, bool) {
	file := twinFile{name: fmt.Sprint("#", len(w.calls)), flags: flags}
	return file, w.both(fmt.Sprintf("open %s as %s with %#o", name, file.name, flags), func(side int) (_ any, err error) {
		file.sides[side], err = os.OpenFile(w.roots[side]+name, flags, 0o644)
		if err == nil {
			w.Cleanup(func() { file.sides[side].Close() })
		}
		return nil, err
	})
}

func (w *twins) nameless(file twinFile) bool {
	var s unix.Stat_t
	w.ok(unix.Fstat(int(file.sides[0].Fd()), &s))
	return s.Nlink == 0
}

func (w *twins) close(i int) {
	file := w.files[i]
	w.files = slices.Delete(w.files, i, i+1)
	w.both("close "+file.name, func(side int) (any, error) {
		return nil, file.sides[side].Close()
	})
}

// readUnderLock passes over a file that has lost its name, since other mounts cannot tell what was last written to it.
func (w *twins) readUnderLock(file twinFile) {
	if w.nameless(file) {
		return
	}
	w.both("read under a lock "+file.name, func(side int) (any, error) {
		if err := flock(file.sides[side], unix.LOCK_EX|unix.LOCK_NB); err != nil {
			return nil, err
		}
		answer, err := readWhole(file.sides[side])
		return answer, errors.Join(err, flock(file.sides[side], unix.LOCK_UN))
	})
}

func (w *twins) randomCall() {
	const maxFiles = 6
	name, other := w.randomName(), w.randomName()
	switch n := w.rng.IntN(30); {
	case len(w.files) == 0 || n < 6 && len(w.files) < maxFiles:
		flags := []int{os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR}[w.rng.IntN(4)]
		if flags != os.O_RDONLY {
			flags |= os.O_CREATE | []int{0, 0, os.O_EXCL, os.O_TRUNC, os.O_APPEND}[w.rng.IntN(5)]
		}
		if file, ok := w.open(name, flags); ok {
			w.files = append(w.files, file)
		}
	case n < 8:
		w.close(w.rng.IntN(len(w.files)))
	case n == 8:
		w.both("unlink "+name, func(side int) (any, error) { return nil, w.unlink(w.roots[side] + name) })
	case n == 9:
		w.both("rename "+name+" "+other, func(side int) (any, error) { return nil, unix.Rename(w.roots[side]+name, w.roots[side]+other) })
	case n == 10:
		w.both("rename /d and back", func(side int) (any, error) {
			root := w.roots[side]
			return nil, errors.Join(unix.Rename(root+"/d", root+"/e"), unix.Rename(root+"/e", root+"/d"))
		})
	case n == 11:
		w.both("fork", func(int) (any, error) { return nil, exec.Command("true").Run() })
	case n < 14:
		w.both("read "+name, func(side int) (any, error) {
			data, err := os.ReadFile(w.roots[side] + name)
			return digest(data), err
		})
	default:
		file := w.files[w.rng.IntN(len(w.files))]
		what, call := w.randomUse(file)
		w.both(what+" "+file.name, func(side int) (any, error) { return call(file.sides[side]) })
	}
}

// unlink opens a file that it is refused, and tries again, if another client may have moved that there.
func (w *twins) unlink(path string) error {
	err := unix.Unlink(path)
	if err != unix.EBUSY || !w.shared {
		return err
	}
	w.ok(w.openToRead(path).Close())
	return unix.Unlink(path)
}

func (w *twins) randomUse(file twinFile) (string, func(*os.File) (any, error)) {
	some := func() int { return w.rng.IntN(1 << (3 * (1 + w.rng.IntN(6)))) }
	offset, data := some(), []byte(noise(1+some()))
	switch w.rng.IntN(12) {
	case 0:
		return fmt.Sprint("truncate to ", offset), func(f *os.File) (any, error) { return nil, f.Truncate(int64(offset)) }
	case 1:
		return "sync", func(f *os.File) (any, error) { return nil, f.Sync() }
	case 2:
		return "dup and close", func(f *os.File) (any, error) {
			fd, err := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
			return nil, errors.Join(err, unix.Close(fd))
		}
	case 3:
		how := []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[w.rng.IntN(3)]
		return fmt.Sprint("flock ", how), func(f *os.File) (any, error) { return nil, flock(f, how|unix.LOCK_NB) }
	case 4:
		mode := []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[w.rng.IntN(3)]
		return fmt.Sprint("lock ", mode, offset, len(data)), func(f *os.File) (any, error) {
			return nil, setLk(f, unix.F_OFD_SETLK, mode, int64(offset), int64(len(data)))
		}
	case 5:
		if file.flags == os.O_RDONLY {
			break // It may have kept an earlier size.
		}
		if file.flags&os.O_APPEND != 0 && !w.mapsDirectly() {
			break
		}
		source := w.TempDir() + "/source"
		w.write(source, string(data))
		return fmt.Sprint("write through a mapping ", len(data)), func(f *os.File) (any, error) { return w.writeMapped(f, source) }
	case 6, 7:
		if file.flags != os.O_RDONLY {
			return "read", readWhole
		}
		// A reader may keep the version that it opened, unless it takes a lock.
		nameless := w.nameless(file)
		return "read under a lock", func(f *os.File) (any, error) {
			if err := flock(f, unix.LOCK_SH|unix.LOCK_NB); err != nil || nameless {
				return nil, err
			}
			return readWhole(f)
		}
	}
	return fmt.Sprint("write ", len(data), " at ", offset), func(f *os.File) (any, error) { return unix.Pwrite(int(f.Fd()), data, int64(offset)) }
}

// writeMapped copies a local file over the start of a mapping, in a system call: see seen.
func (w *twins) writeMapped(file *os.File, source string) (any, error) {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_, err = w.openToRead(source).Read(mapping)
	data, unseen := w.seen(mapping)
	return digest(data), errors.Join(err, unseen, unmap(file, mapping))
}

func (w *twins) compareWithTheTree() {
	for _, name := range twinNames {
		want, err := os.ReadFile(w.roots[0] + name)
		if err != nil {
			w.lacks(name)
			continue
		}
		w.holds(name, string(want))
	}
}

// unmap has the changed pages written first, which saves nothing. Otherwise munmap would wait for this process
// to take them while it keeps the address space locked, and the process would hang for good if its heap had to grow just then.
func unmap(file *os.File, mapping []byte) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	return errors.Join(err, unix.Munmap(mapping))
}
