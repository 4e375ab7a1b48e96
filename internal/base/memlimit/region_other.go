//go:build !linux

package memlimit

type region struct{}

func newRegion(int64) *region { return nil }

func (*region) populate(int64) {}

// Available returns zeros: how much memory there is is unknown.
func Available() (machine, cgroup int64) { return 0, 0 }
