//go:build !race

package memlimit

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pieceSize is that of the slices which make a region. The runtime clears all of a slice if any of
// its pages has been used before, so one large slice would now and then take its whole size at once.
const pieceSize = 32 << 20

// region is the address space that the heap will grow into.
//
// Walking a tree misses the TLB at nearly every step, and in a virtual machine that costs more than the cache miss
// that follows. The runtime has no setting for huge pages, but it does reuse address space, lowest first. So the heap
// to be is made as untouched slices, the kernel is advised on those, and they are let go.
type region struct {
	pieces    []uintptr
	populated int
}

func newRegion(size int64) *region {
	r := new(region)
	// The runtime dies if it cannot map memory, so find out first whether the kernel would allow it.
	probe, err := unix.Mmap(-1, 0, int(size+size/4), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return r
	}
	for range size / pieceSize {
		piece := make([]byte, pieceSize)
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // It is only advice.
		r.pieces = append(r.pieces, uintptr(unsafe.Pointer(&piece[0])))
	}
	return r
}

// populate has the kernel back the first bytes of the region, which changes none of them. A virtual machine
// may take seconds to find each gigabyte that is touched for the first time, and no request should wait for that.
func (r *region) populate(bytes int64) {
	const atOnce = 8
	for end := min(int(bytes/pieceSize), len(r.pieces)); r.populated < end; {
		next := r.pieces[r.populated:min(r.populated+atOnce, end)]
		r.populated += len(next)
		var calls sync.WaitGroup
		for _, piece := range next {
			// Kernels before 5.14 refuse, and then find each page when it is first used.
			calls.Go(func() { _, _, _ = unix.Syscall(unix.SYS_MADVISE, piece, pieceSize, unix.MADV_POPULATE_WRITE) })
		}
		calls.Wait()
	}
}

// approach populates one more piece of the first bytes of the region.
func (r *region) approach(bytes int64) {
	r.populate(min(bytes, int64(r.populated+1)*pieceSize))
}
