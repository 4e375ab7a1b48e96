//go:build linux

package mount

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// clearDead takes away what a killed mount has left on dir. It leaves alone
// a mount that is still served, and any other kind of file system.
func clearDead(dir string) error {
	const maxStacked = 16
	for range maxStacked {
		if !isDead(dir) {
			break
		}
		if err := detach(dir); err != nil {
			return err
		}
	}
	return nil
}

// isDead asks with statfs, which the kernel never answers from its cache.
func isDead(dir string) bool {
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return fileSystemType(fd) == "fuse.coppice" && errors.Is(unix.Fstatfs(fd, &unix.Statfs_t{}), unix.ENOTCONN)
}

// fileSystemType returns the type of the mount that an open file is in, or "" if /proc does not tell.
func fileSystemType(fd int) string {
	info, _ := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(fd))
	_, rest, _ := strings.Cut(string(info), "mnt_id:\t")
	id, _, _ := strings.Cut(rest, "\n")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(mounts)) {
		fields := strings.Fields(line)
		separator := slices.Index(fields, "-")
		if separator > 0 && fields[0] == id {
			return fields[separator+1]
		}
	}
	return ""
}
