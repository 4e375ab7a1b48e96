//go:build linux

package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/frontend/fusedev"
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
	table, _ := os.ReadFile("/proc/self/mountinfo")
	for _, m := range parseMounts(table) {
		if strconv.Itoa(m.ID) == id {
			return m.FSType
		}
	}
	return ""
}

// parseMounts reads a table of mounts line by line, so that one which cannot be parsed hides no other.
func parseMounts(table []byte) (mounts []*mountinfo.Info) {
	for line := range bytes.Lines(table) {
		parsed, _ := mountinfo.GetMountsFromReader(bytes.NewReader(line), nil)
		mounts = append(mounts, parsed...)
	}
	return mounts
}

// detach takes a mount that is in use out of sight. Only root may do so without the helper.
func detach(dir string) error {
	if unix.Unmount(dir, unix.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", dir, err, output)
	}
	return nil
}

// deviceOf returns the number by which the kernel tells the mount at a path from others, or 0. It asks no mount.
func deviceOf(path string) uint64 {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &s) != nil {
		return 0
	}
	return unix.Mkdev(s.Dev_major, s.Dev_minor)
}

// unmountWatch tells an unmount from a connection that was cut, as by umount -f. The device ends alike in both cases,
// and drops the RELEASEs that were not read yet. But only after an unmount is it certain that no file is open.
type unmountWatch struct{ events *os.File }

// watchUnmount returns a watch that sees nothing if the user has no inotify instance left.
func watchUnmount(dir string, forOthers bool) unmountWatch {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return unmountWatch{}
	}
	add := func() error {
		_, err := unix.InotifyAddWatch(fd, dir, unix.IN_UNMOUNT)
		return err
	}
	if forOthers {
		_ = fusedev.Aside(add)
	} else {
		_ = add()
	}
	return unmountWatch{os.NewFile(uintptr(fd), "inotify")}
}

// saw reports whether the kernel has taken the file system down, which it does just after it ends the device.
func (w unmountWatch) saw(within time.Duration) bool {
	if w.events.SetReadDeadline(time.Now().Add(within)) != nil {
		return false
	}
	_, err := w.events.Read(make([]byte, unix.SizeofInotifyEvent+unix.NAME_MAX+1))
	return err == nil
}

func (w unmountWatch) close() { _ = w.events.Close() }
