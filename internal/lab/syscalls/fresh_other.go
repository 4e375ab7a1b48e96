//go:build !linux

package syscalls

// pathOnly has no meaning here, where there are no mounts either.
const pathOnly = 0
