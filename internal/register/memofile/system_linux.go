package memofile

import (
	"io/fs"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func inMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// changedAt returns the one time of a file that no program can set.
func changedAt(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}
