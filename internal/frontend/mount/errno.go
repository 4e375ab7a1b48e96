//go:build linux

package mount

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// The ways in which a node ceases to stand for anything in the tree.
var (
	errUnlinked    = fmt.Errorf("it was removed through this mount: %w", syscall.ENOENT)
	errRemoved     = fmt.Errorf("it, or a directory above it, was removed: %w", syscall.ESTALE)
	errOverwritten = fmt.Errorf("something else was put in its place: %w", syscall.ESTALE)
	errDropped     = fmt.Errorf("its writes could not be saved before a lock ended: %w", syscall.EIO)
	errLost        = fmt.Errorf("it has moved, and the history does not tell where: %w", syscall.ESTALE)
)

var errnos = map[api.Code]syscall.Errno{
	api.Code_INVALID:       syscall.EINVAL,
	api.Code_NOT_FOUND:     syscall.ENOENT,
	api.Code_EXISTS:        syscall.EEXIST,
	api.Code_CONFLICT:      syscall.ESTALE,
	api.Code_CYCLE:         syscall.EINVAL,
	api.Code_UNAVAILABLE:   syscall.EHOSTDOWN,
	api.Code_OVERLOADED:    syscall.EHOSTDOWN,
	api.Code_UNKNOWN:       syscall.ETIMEDOUT,
	api.Code_DENIED:        syscall.EACCES,
	api.Code_EXPIRED:       syscall.ESTALE,
	api.Code_OVER_QUOTA:    syscall.EDQUOT,
	api.Code_NOT_DIRECTORY: syscall.ENOTDIR,
	api.Code_IS_DIRECTORY:  syscall.EISDIR,
	api.Code_NOT_EMPTY:     syscall.ENOTEMPTY,
	api.Code_BUSY:          syscall.EBUSY,
}

// errnoOf is the one place where errors become errnos. Corruption, and
// whatever has no better name, is EIO.
func errnoOf(err error) syscall.Errno {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	if errno, ok := errnos[api.CodeOf(err)]; ok {
		return errno
	}
	return syscall.EIO
}

// status answers the kernel, and logs what an errno cannot explain.
func (f *fileSystem) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	errno := errnoOf(err)
	if errno == syscall.EIO || errno == syscall.EHOSTDOWN || errno == syscall.ETIMEDOUT {
		f.Logger.Warn("a request failed", "error", err)
	}
	return fuse.Status(errno)
}

// misplaced reports whether a transaction failed because a place was out of date.
func misplaced(err error) bool {
	return api.AsError(err).GetOp() == "guard" && (client.Absent(err) || errors.Is(err, api.Code_CONFLICT))
}
