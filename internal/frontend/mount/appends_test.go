//go:build linux

package mount

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

func (r *rig) writeWith(flag int, file *os.File, text string, offset int64) {
	r.Helper()
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, offset, flag)
	if err == syscall.EOPNOTSUPP {
		r.Skip("this kernel does not know the flag")
	}
	r.ok(err)
}

func (r *rig) appendsAfterAnotherMount(m mounted) {
	r.replace("/log", "")
	file := r.open(m.at("log"), 0, "")
	r.writeWith(unix.RWF_APPEND, file, "def", 0)
	r.ok(r.open(r.mount(Config{}).at("log"), os.O_APPEND, "abc").Close())
	r.ok(file.Close())
	r.holds("/log", "abcdef")
}

func TestAWriteThatAsksToAppendFollowsAnotherMountsAppend(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.appendsAfterAnotherMount(m)
}

func TestAWriteThatAsksToAppendAfterAPlainOneFollowsAnotherMountsAppend(t *testing.T) {
	r := newRig(t)
	file := r.openSynced(r.mount(Config{}), "log", "one ")
	r.writeWith(unix.RWF_APPEND, file, "three", 0)
	r.ok(r.open(r.mount(Config{}).at("log"), os.O_APPEND, "two ").Close())
	r.ok(file.Close())
	r.holds("/log", "one two three")
}

func TestAWriteThatAsksToAppendFollowsATruncationElsewhere(t *testing.T) {
	r := newRig(t)
	r.replace("/log", "old")
	file := r.open(r.mount(Config{}).at("log"), 0, "")
	r.ok(os.Truncate(r.mount(Config{}).at("log"), 0))
	for _, text := range []string{"a", "b", "c"} {
		r.writeWith(unix.RWF_APPEND, file, text, 0)
		r.ok(file.Sync())
	}
	r.ok(file.Close())
	r.holds("/log", "abc")
}

func TestAWriteThatAsksNotToAppendLandsAtItsOffset(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "abcdef")
	r.writeWith(unix.RWF_NOAPPEND, file, "**", 1)
	r.ok(file.Close())
	r.holds("/log", "a**def")
}

func TestASynchronousAppendIsSavedInOnePiece(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	pages, err := unix.Mmap(-1, 0, maxRequest+blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	r.ok(err)
	defer func() { r.ok(unix.Munmap(pages)) }()
	copy(pages, strings.Repeat("x", len(pages)))
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "x")
	size := 1
	for _, length := range []int{wholeWrite, wholeWrite - 100, 2*blockSize + 1} {
		before := r.version()
		_, err := file.Write(pages[100:][:length])
		r.ok(err)
		for v, last := before, r.version(); v <= last; v++ {
			info, err := r.other.At(v).Stat(t.Context(), "/log")
			r.ok(err)
			if got := int(info.Size); got != size && got != size+length {
				t.Fatalf("version %d has %d bytes of a write of %d", v, got-size, length)
			}
		}
		size += length
		r.holdsUnfinished("/log", strings.Repeat("x", size))
	}
	r.ok(file.Close())
}

// Each write is cut short just where its first part ends, so the second never comes, or is refused.
func TestASynchronousAppendThatIsCutShortIsSavedWhenItReturns(t *testing.T) {
	for name, cut := range map[string]func(r *rig, lastPage []byte){
		"by a fault": func(r *rig, lastPage []byte) { r.ok(unix.Mprotect(lastPage, unix.PROT_NONE)) },
		"by a quota": func(r *rig, _ []byte) {
			r.committed(r.other.SetQuota(r.Context(), "/d", client.Quota{Bytes: maxRequest - 50}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m, pages := r.mount(Config{}), r.pagesOfX(maxRequest+blockSize)
			r.ok(os.Mkdir(m.at("d"), 0o755))
			cut(r, pages[maxRequest:])
			file := r.open(m.at("d/log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "x")
			count, err := unix.Write(int(file.Fd()), pages[100:][:maxRequest])
			r.ok(err)
			r.holdsUnfinished("/d/log", strings.Repeat("x", 1+count))
		})
	}
}

// The limit is the whole process's, so no other test may run meanwhile.
func TestASynchronousAppendThatEndsAtTheLimitOfAFilesSizeIsSavedWhenItReturns(t *testing.T) {
	const size = 1 << 32 // The limit is far above all other files of this process.
	r := newLoneRig(t)
	m, pages := r.mount(Config{}), r.pagesOfX(maxRequest)
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "")
	r.ok(file.Truncate(size))
	var before unix.Rlimit
	r.ok(unix.Prlimit(0, unix.RLIMIT_FSIZE, nil, &before))
	r.ok(unix.Prlimit(0, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size + maxRequest - 50, Max: before.Max}, nil))
	count, err := unix.Write(int(file.Fd()), pages)
	r.ok(errors.Join(err, unix.Prlimit(0, unix.RLIMIT_FSIZE, &before, nil)))
	info, err := r.other.Stat(t.Context(), "/log")
	r.ok(err)
	if info.Size != size+uint64(count) {
		t.Fatalf("%d of %d bytes are saved", info.Size-size, count)
	}
}

// The save of the second part is refused. Linux then reports the first part as written and no error, so the program sends the second again.
func TestASynchronousAppendWhoseLastSaveFailsIsNotMadeTwice(t *testing.T) {
	r := newRig(t)
	m, pages := r.mount(Config{}), r.pagesOfX(maxRequest+100)
	r.ok(os.Mkdir(m.at("d"), 0o755))
	file := r.open(m.at("d/log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "x")
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: maxRequest + 50}))
	count, err := unix.Write(int(file.Fd()), pages)
	r.ok(err)
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
	r.lookAt(m)
	_, err = file.Write(pages[count:])
	r.fails(err, syscall.EDQUOT)
	r.ok(file.Sync())
	r.holdsUnfinished("/d/log", strings.Repeat("x", 1+len(pages)))
	r.more(file, "and on")
}

// Another process appends through the same descriptor before the program has sent its second part again.
func TestTheFailureOfASynchronousAppendWaitsForTheProcessThatMadeIt(t *testing.T) {
	r := newLoneRig(t)
	m, pages := r.mount(Config{}), r.pagesOfX(maxRequest+100)
	r.ok(os.Mkdir(m.at("d"), 0o755))
	file := r.open(m.at("d/log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "x")
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: maxRequest + 50}))
	count, err := unix.Write(int(file.Fd()), pages)
	r.ok(err)
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
	r.lookAt(m)
	sharer := exec.Command("sh", "-c", "printf y")
	sharer.Stdout = file
	shared := sharer.Run()
	_, err = file.Write(pages[count:])
	r.fails(err, syscall.EDQUOT)
	r.ok(shared)
	r.holdsUnfinished("/d/log", strings.Repeat("x", 1+len(pages))+"y")
}

// pagesOfX returns a buffer that starts on a page.
func (r *rig) pagesOfX(size int) []byte {
	pages, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	r.ok(err)
	r.Cleanup(func() { r.ok(unix.Munmap(pages)) })
	copy(pages, strings.Repeat("x", size))
	return pages
}

// appendsInOnePiece has each request saved by itself, and checks that no version has a part of a write.
func (r *rig) appendsInOnePiece(length int, flags int) {
	r.Helper()
	m := r.mount(Config{})
	r.replace("/log", "x")
	file := r.open(m.at("log"), flags|syscall.O_SYNC, "")
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_APPEND)
	r.ok(err)
	before := r.version()
	_, err = file.Write(r.pagesOfX(length + blockSize)[blockSize-1:][:length])
	r.ok(err)
	for v, last := before, r.version(); v <= last; v++ {
		info, err := r.other.At(v).Stat(r.Context(), "/log")
		r.ok(err)
		if got := int(info.Size) - 1; got != 0 && got != length {
			r.Fatalf("version %d has %d bytes of a write of %d", v, got, length)
		}
	}
	r.ok(file.Close())
	r.holds("/log", strings.Repeat("x", 1+length))
}

// With 0, the descriptor is given O_APPEND only after its open, as by fdopen.
func TestAnAppendOf1020KiBIsOneRequest(t *testing.T) {
	r := newRig(t)
	for _, flags := range []int{os.O_APPEND, 0} {
		r.appendsInOnePiece(1020<<10, flags)
	}
}

func TestACloseThatOnlyAppendsLeavesALogWholeUnlessItsWriterHasBeenNamed(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/log", "one ")
	file := r.open(m.at("log"), os.O_APPEND, "two ")
	r.ok(closeACopy(file))
	r.isWhole("/log", "one two ")

	m.attend()
	r.endLeases()
	r.more(file, "three ")
	r.ok(closeACopy(file))
	r.holdsUnfinished("/log", "one two three ")
	r.ok(file.Close())
	r.holds("/log", "one two three ")
}

// Nobody asks about an appender's record, since the file is whole. So it must have left the entry when the close returns.
func TestAGuardedDeleteJustAfterAnAppendIsNotRefused(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.replace("/run/log", "one ")
	log := r.open(m.at("run/log"), os.O_APPEND, "two")
	r.ok(closeACopy(log))
	seen, err := r.other.Review(t.Context(), "/run") // To the mount, this is between the last close and its RELEASE.
	r.ok(err)
	r.ok(log.Close())
	r.settle()
	r.committed(r.other.RemoveAll(t.Context(), "/run", client.Guarded{Seen: seen.Version}))
}

// removedAfterAnAppend has another mount move the log /f to a path, append " three" to it and remove it.
// Then it writes more, closes the log, and returns what a restore brings back.
func (r *rig) removedAfterAnAppend(log *os.File, path, more string) string {
	r.Helper()
	other := r.mount(Config{})
	r.ok(os.Rename(other.at("f"), other.at(path)))
	r.ok(r.open(other.at(path), os.O_APPEND, " three").Close())
	r.ok(os.Remove(other.at(path)))
	r.more(log, more)
	r.fails(log.Close(), syscall.ESTALE)
	r.settle()
	_, err := r.other.RestorePath(r.Context(), path, client.RestoreOptions{})
	r.ok(err)
	got, _, err := r.other.ReadFile(r.Context(), path)
	r.ok(err)
	return string(got)
}

func TestARemovedLogComesBackWithWhatOthersHadAppended(t *testing.T) {
	for _, test := range []struct{ path, more string }{{"/f", ""}, {"/f", " four"}, {"/moved", " four"}} {
		t.Run(test.path[1:]+test.more, func(t *testing.T) {
			r := newRig(t)
			log := r.open(r.mount(Config{}).at("f"), os.O_CREATE|os.O_APPEND, "one two")
			r.ok(log.Sync())
			if got := r.removedAfterAnAppend(log, test.path, test.more); got != "one two three"+test.more {
				t.Errorf("the log came back as %q", got)
			}
		})
	}
}

func TestAnAppendInDoubtIsInARemovedLogOnce(t *testing.T) {
	r := newRig(t)
	_, log := r.appendInDoubt()
	if got := r.removedAfterAnAppend(log, "/f", " four"); strings.Replace(got, " three", "", 1) != "one two four" {
		t.Errorf("the log came back as %q", got)
	}
}
