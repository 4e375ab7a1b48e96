//go:build !linux

package diskcache

const direct = 0
