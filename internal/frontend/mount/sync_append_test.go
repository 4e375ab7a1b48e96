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

// The buffer starts 100 bytes into a page. So the kernel sends the first write in two parts, and the second in one that looks like a first part.
func TestASynchronousAppendOfAMebibyteIsSavedInOnePiece(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	if !m.fs.seesCallers {
		t.Skip("the mount may not trace its callers")
	}
	pages, err := unix.Mmap(-1, 0, maxRequest+blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	r.ok(err)
	defer func() { r.ok(unix.Munmap(pages)) }()
	copy(pages, strings.Repeat("x", len(pages)))
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "x")
	size := 1
	for _, length := range []int{maxRequest, maxRequest - 100, 2*blockSize + 1} {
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
	r := newQuietRig(t)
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
	n := m.fs.nodes.beingWritten()[0]
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: maxRequest + 50}))
	count, err := unix.Write(int(file.Fd()), pages)
	r.ok(err)
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
	m.fs.keepTrack(n)
	_, err = file.Write(pages[count:])
	r.fails(err, syscall.EDQUOT)
	r.ok(file.Sync())
	r.holdsUnfinished("/d/log", strings.Repeat("x", 1+len(pages)))
	r.more(file, "and on")
}

// Another process appends through the same descriptor before the program has sent its second part again.
func TestTheFailureOfASynchronousAppendWaitsForTheProcessThatMadeIt(t *testing.T) {
	r := newQuietRig(t)
	m, pages := r.mount(Config{}), r.pagesOfX(maxRequest+100)
	r.ok(os.Mkdir(m.at("d"), 0o755))
	file := r.open(m.at("d/log"), os.O_CREATE|os.O_APPEND|syscall.O_SYNC, "x")
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{Bytes: maxRequest + 50}))
	count, err := unix.Write(int(file.Fd()), pages)
	r.ok(err)
	r.committed(r.other.SetQuota(t.Context(), "/d", client.Quota{}))
	m.keepTrack()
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
