package diskring

import "syscall"

// Space returns the free and total bytes of the disk that a path is on, if it can tell.
func Space(path string) (free, total int64, ok bool) {
	var s syscall.Statfs_t
	if syscall.Statfs(path, &s) != nil {
		return 0, 0, false
	}
	return int64(s.Bavail) * int64(s.Bsize), int64(s.Blocks) * int64(s.Bsize), true
}
