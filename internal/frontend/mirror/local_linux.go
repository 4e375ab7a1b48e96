package mirror

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
)

func ctimeNs(stat *syscall.Stat_t) int64 { return stat.Ctim.Nano() }

// isInMemory reports whether a file is on tmpfs. That writes no page back, so a mapping never moves its times again.
func isInMemory(local string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(local, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// isUnfinished reports whether a file is in a Coppice mount, and may be only a part there.
func isUnfinished(file *os.File) bool {
	_, err := unix.Fgetxattr(int(file.Fd()), api.UnfinishedXattr, nil)
	return err == nil
}

// hasWriter reports whether a program is known to have a file open for writing. Linux then refuses a read lease, which
// only the file's owner and root may ask for. A network file system refuses leases for other reasons, so it is not asked.
func hasWriter(file *os.File) bool {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &stat); err != nil {
		return false
	}
	switch uint32(stat.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
	default:
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil { // A writer's open would wait for as long as the lease is held.
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return errors.Is(err, unix.EAGAIN)
}
