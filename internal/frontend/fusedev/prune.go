//go:build linux

package fusedev

import (
	"encoding/binary"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const notifyPrune = 9

// Prune has the kernel forget those of some nodes that are not in use. Before Linux 6.18 it fails with EINVAL.
func (d *Device) Prune(nodes []uint64) error {
	const atOnce = 256 // The reader gets a turn after so many.
	type pruneOut struct{ count, _, _, _ uint32 }
	for some := range slices.Chunk(nodes, atOnce) {
		list, _ := binary.Append(nil, binary.NativeEndian, some) // Numbers can be encoded.
		if err := notify(d, notifyPrune, pruneOut{count: uint32(len(some))}, list); err != nil {
			return err
		}
	}
	return nil
}

// PruneAll has the kernel forget every node that is not in use, as it does whenever a mount is given its options anew.
// That takes the right to mount. The number is the mount's device number.
func (d *Device) PruneAll(number uint64) error {
	root, err := unix.Open(d.dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if numberAt(root, "") != number {
		return syscall.ESTALE // The directory shows another mount by now.
	}
	config, err := unix.Fspick(root, "", unix.FSPICK_CLOEXEC|unix.FSPICK_EMPTY_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(config)
	return unix.FsconfigReconfigure(config)
}

// numberAt returns the device number of a path, or 0. It makes no request of a mount at that path.
func numberAt(dir int, path string) uint64 {
	var info unix.Statx_t
	if unix.Statx(dir, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &info) != nil {
		return 0
	}
	return unix.Mkdev(info.Dev_major, info.Dev_minor)
}
