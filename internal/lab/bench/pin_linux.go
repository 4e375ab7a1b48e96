package bench

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// allowedCores returns those that this process may run on.
func allowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // If that fails there are none.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// stayOn keeps the calling goroutine on one core, until it ends.
func stayOn(core int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(core)
	_ = unix.SchedSetaffinity(0, &set) // The core is allowed.
}
