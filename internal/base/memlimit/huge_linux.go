package memlimit

import "golang.org/x/sys/unix"

// hugeRegion returns untouched heap that is to be backed by huge pages, or nil if there is not that much.
func hugeRegion(size int64) []byte {
	// The runtime dies if it cannot map memory, so find out first whether the kernel would allow it.
	probe, err := unix.Mmap(-1, 0, int(2*size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return nil
	}
	region := make([]byte, size)
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // only advice
	return region
}

// Machine returns the bytes of memory that the machine has, or 0 if that is unknown.
func Machine() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	return int64(info.Totalram) * int64(info.Unit)
}
