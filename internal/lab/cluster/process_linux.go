package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// childAttributes keep the terminal's signals from a child, so that it is stopped in good order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// CPU is the processor time of the latest incarnation so far, or 0 if that is not known.
func (p *Process) CPU() time.Duration {
	const tick = 10 * time.Millisecond // fixed in the kernel's interface
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID()))
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) < 13 {
		return 0
	}
	user, _ := strconv.Atoi(fields[11])
	system, _ := strconv.Atoi(fields[12])
	return time.Duration(user+system) * tick
}

// SurelyMayMount reports whether this process has all that a mount at dir needs. It asks by other means than a mount's own.
func SurelyMayMount(dir string) bool {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer device.Close()
	if err := syscall.Mount("probe", dir, "tmpfs", 0, ""); err != nil {
		return false
	}
	return syscall.Unmount(dir, syscall.MNT_DETACH) == nil
}
