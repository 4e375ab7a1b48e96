//go:build !linux

package bench

func allowedCores() []int { return nil }

func stayOn(int) {}
