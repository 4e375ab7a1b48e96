//go:build linux

package mount

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// The buffer starts 100 bytes into a page, so the kernel sends its last page in a second request.
// That page is mapped from another mount, which takes seven seconds to read it.
func TestAnAppendWhoseSecondPartIsLateIsSavedInOnePiece(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	m, slow := r.mount(eager), r.mount(Config{})
	tail := r.open(slow.at("tail"), os.O_CREATE, strings.Repeat("x", 100))
	pages, err := unix.Mmap(-1, 0, maxRequest+blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	r.ok(err)
	defer func() { r.ok(unix.Munmap(pages)) }()
	copy(pages, strings.Repeat("x", maxRequest))
	_, err = unix.MmapPtr(int(tail.Fd()), 0, unsafe.Pointer(&pages[maxRequest]), 100, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_FIXED)
	r.ok(err)
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "")
	before := r.version()

	source := slow.fs.nodes.beingWritten()[0]
	source.mu.Lock()
	time.AfterFunc(7*time.Second, source.mu.Unlock)
	_, err = file.Write(pages[100:][:maxRequest])
	r.ok(errors.Join(err, file.Close(), tail.Close()))

	for v, last := before, r.version(); v <= last; v++ {
		if info, err := r.other.At(v).Stat(t.Context(), "/log"); err == nil && info.Size%maxRequest != 0 {
			t.Fatalf("version %d has %d bytes of a write of %d", v, info.Size, maxRequest)
		}
	}
	r.holds("/log", strings.Repeat("x", maxRequest))
}

// A Writer saves by itself before a change, once it has 16,000 ranges. Here the append's first part is the last of those.
func TestAnAppendThatFillsItsWriterIsSavedInOnePiece(t *testing.T) {
	known.Bug(t)
	const size, ranges = 1 << 16, 16_000
	r := newRig(t)
	m := r.mount(Config{})
	r.write(m.at("log"), strings.Repeat("x", size))
	edited, file := r.open(m.at("log"), 0, ""), r.open(m.at("log"), os.O_APPEND, "")
	before := r.version()
	for i := range int64(ranges - 1) {
		_, err := edited.WriteAt([]byte("y"), 2*i)
		r.ok(err)
	}
	_, err := file.Write(make([]byte, maxRequest+1)[1:])
	r.ok(errors.Join(err, file.Close(), edited.Close()))
	for v, last := before, r.version(); v <= last; v++ {
		if info, err := r.other.At(v).Stat(t.Context(), "/log"); err == nil && info.Size%maxRequest != size {
			t.Fatalf("version %d has %d bytes of a write of %d", v, info.Size-size, maxRequest)
		}
	}
}
