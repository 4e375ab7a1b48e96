//go:build !linux

package memlimit

func hugeRegion(int64) []byte { return nil }

// Machine returns 0: how much memory the machine has is unknown.
func Machine() int64 { return 0 }
