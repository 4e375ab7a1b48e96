//go:build linux

package mount

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// widenReadAhead has the kernel read in whole requests, where it would ask for
// 128 KiB at a time. FUSE cannot negotiate that, and only root may set it.
func widenReadAhead(dir string) {
	const kib = 4 * maxRequest >> 10
	var s unix.Stat_t
	if unix.Stat(dir, &s) == nil {
		setting := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(s.Dev), unix.Minor(s.Dev))
		_ = os.WriteFile(setting, fmt.Append(nil, kib), 0)
	}
}

// detach takes a mount that is in use out of sight. Only root may do so without the helper.
func detach(dir string) error {
	if syscall.Unmount(dir, syscall.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", dir, err, output)
	}
	return nil
}
