//go:build linux

package mount

// The bare directory is the local one that a mount covers. A job that uses absolute paths reaches it as soon as the
// mount has been detached, and would write its results to the local disk with no error. Two things prevent that:
// the directory loses its write permissions, and since root heeds none, a mount that is detached while in use leaves
// a dead one in its place until it has ended.

import (
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// guardBare is called before mounting. It lets the owner write to an empty directory, as fusermount demands.
// The function that it returns takes all write permissions away if that has been covered, and else undoes the change.
// A directory that has files, or is another's, is left as it is.
func guardBare(dir string) (finish func(covered bool)) {
	bare, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return func(bool) {}
	}
	var s unix.Statx_t
	err = unix.Statx(int(bare.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &s)
	if err != nil || s.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || !isEmpty(bare) {
		_ = bare.Close()
		return func(bool) {}
	}
	mode := uint32(s.Mode) &^ unix.S_IFMT
	_ = unix.Fchmod(int(bare.Fd()), mode|0o200)
	return func(covered bool) {
		if covered {
			mode &^= 0o222
		}
		_ = unix.Fchmod(int(bare.Fd()), mode)
		_ = bare.Close()
	}
}

func isEmpty(dir *os.File) bool {
	_, err := dir.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// mountDeadBeneath puts a mount that gives ENOTCONN to every call beneath the one at dir.
// That takes root, and Linux 6.5.
func mountDeadBeneath(dir string) error {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(device)
	setup, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(setup)
	err = errors.Join(
		unix.FsconfigSetString(setup, "fd", strconv.Itoa(device)),
		unix.FsconfigSetString(setup, "source", "coppice"),
		unix.FsconfigSetString(setup, "subtype", "coppice"),
		unix.FsconfigSetString(setup, "rootmode", strconv.FormatInt(unix.S_IFDIR, 8)),
		unix.FsconfigSetString(setup, "user_id", strconv.Itoa(os.Geteuid())),
		unix.FsconfigSetString(setup, "group_id", strconv.Itoa(os.Getegid())),
		unix.FsconfigCreate(setup),
	)
	if err != nil {
		return err
	}
	dead, err := unix.Fsmount(setup, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return err
	}
	defer unix.Close(dead)
	const beneath = 0x200 // This is MOVE_MOUNT_BENEATH, from <linux/mount.h>.
	flags := unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_SYMLINKS | beneath
	return unix.MoveMount(dead, "", unix.AT_FDCWD, dir, flags)
}

// leave detaches a mount that is in use.
func (m *Mount) leave() error {
	m.leaving.Lock()
	defer m.leaving.Unlock()
	if deviceOf(m.dir) != m.number {
		return nil
	}
	m.leftDead = mountDeadBeneath(m.dir) == nil
	return detach(m.dir)
}

// clearOwnDead is for a mount that has ended.
func (m *Mount) clearOwnDead() {
	m.leaving.Lock()
	defer m.leaving.Unlock()
	if m.leftDead {
		_ = clearDead(m.dir) // Otherwise the next mount does.
	}
}
