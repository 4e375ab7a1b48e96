//go:build linux

package mount

// Under AllowOther the kernel checks permissions. Any other mount has one user, whom only the token limits, and who
// may change any mode. There the mount heeds the bits that guard against accidents, by the attributes that the
// caller's lookup has brought.

import (
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Access is asked only of a mount for one user.
func (f *fileNames) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	n := f.table.node(in.NodeId)
	var a attrs
	f.table.locked(func() { a = n.shown() })
	if in.Mask&fuse.X_OK != 0 && !a.isDir() && a.mode&0o111 == 0 {
		return fuse.EACCES
	}
	if in.Mask&fuse.W_OK != 0 && f.protectedFrom(n, in.Caller) {
		return fuse.EACCES
	}
	return fuse.OK
}

// protectedFrom reports whether n's mode keeps a caller from writing it, and the kernel has not checked that.
// Any write bit opens the entry of another owner, since one person may have other numbers on other machines.
func (f *fileNames) protectedFrom(n *node, caller fuse.Caller) bool {
	if f.AllowOther {
		return false
	}
	var a attrs
	f.table.locked(func() { a = n.shown() })
	bits := uint32(syscall.S_IWUSR | syscall.S_IWGRP | syscall.S_IWOTH)
	if a.owner.Uid == caller.Uid {
		bits = syscall.S_IWUSR
	}
	return a.mode&bits == 0 && !overridesModes(caller)
}

// overridesModes reports whether a caller has CAP_DAC_OVERRIDE. If /proc does not show it, only root has.
func overridesModes(caller fuse.Caller) bool {
	capabilities, err := strconv.ParseUint(statusOf(caller.Pid)["CapEff"], 16, 64)
	if err != nil {
		return caller.Uid == 0
	}
	return capabilities&(1<<unix.CAP_DAC_OVERRIDE) != 0
}
