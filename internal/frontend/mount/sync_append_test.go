//go:build linux

package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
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
