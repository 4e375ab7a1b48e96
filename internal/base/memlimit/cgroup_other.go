//go:build !linux

package memlimit

// Available returns zeros: how much memory there is is unknown.
func Available() (machine, cgroup int64) { return 0, 0 }
