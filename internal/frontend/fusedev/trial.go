//go:build linux

package fusedev

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func knob(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

var (
	xSpin  = time.Duration(knob("XSPIN")) * time.Microsecond
	xYield = knob("XYIELD")
	xIdle  = knob("XIDLE")
	xRaw = knob("XRAW")
	xPin   = knob("XPIN")
)

func policy(p uintptr) {
	var zero int32
	syscall.RawSyscall(syscall.SYS_SCHED_SETSCHEDULER, 0, p, uintptr(unsafe.Pointer(&zero)))
}

func trialStart(dir string) {
	if xPin == 0 {
		return
	}
	i, _ := strconv.Atoi(dir[strings.LastIndex(dir, "-")+1:])
	var set unix.CPUSet
	for k := range xPin {
		set.Set((i*xPin + k) % 32)
	}
	for range 2 {
		tasks, _ := os.ReadDir("/proc/self/task")
		for _, t := range tasks {
			id, _ := strconv.Atoi(t.Name())
			unix.SchedSetaffinity(id, &set)
		}
	}
}
