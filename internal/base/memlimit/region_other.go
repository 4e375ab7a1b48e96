//go:build !linux || race

package memlimit

// region is empty under the race detector too, which would take memory for all of it at once.
type region struct{}

func newRegion(int64) *region { return nil }

func (*region) populate(int64) {}

func (*region) approach(int64) {}
