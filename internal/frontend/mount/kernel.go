//go:build linux

package mount

import (
	"fmt"
	"os/exec"
	"syscall"
)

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
