//go:build !linux

package diskring

// Space cannot tell the size of a disk on this system.
func Space(string) (free, total int64, ok bool) { return 0, 0, false }
