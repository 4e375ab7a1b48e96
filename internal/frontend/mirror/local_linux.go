package mirror

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
)

func ctimeNs(stat *syscall.Stat_t) int64 { return stat.Ctim.Nano() }

// These file systems are not in Linux itself.
const (
	zfsMagic    = 0x2fc12fc1
	lustreMagic = 0x0bd00bd0
	gpfsMagic   = 0x47504653
)

// timesShowChanges reports whether a file's file system is known to move its ctime at every change. Many do not: tmpfs
// writes no page back, so a mapping may never move it, an overlay may lie on tmpfs, and squashfs and FAT have none.
func timesShowChanges(local string) bool {
	var stat unix.Statfs_t
	if err := unix.Statfs(local, &stat); err != nil {
		return false
	}
	switch uint32(stat.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic,
		unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, lustreMagic, gpfsMagic:
		return true
	}
	return false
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
