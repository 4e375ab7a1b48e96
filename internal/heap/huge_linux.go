package heap

import "golang.org/x/sys/unix"

func adviseHuge(size int64) {
	// The runtime dies if it cannot reserve memory, so find out first whether the kernel would allow it.
	probe, err := unix.Mmap(-1, 0, int(2*size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // only advice
}
