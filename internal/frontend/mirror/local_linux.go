package mirror

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func ctimeNs(stat *syscall.Stat_t) int64 { return stat.Ctim.Nano() }

// isInMemory reports whether a file is on tmpfs. That writes no page back, so a mapping never moves its times again.
func isInMemory(local string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(local, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}
