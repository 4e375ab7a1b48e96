//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

var (
	errUnlinked  = fmt.Errorf("it was removed through this mount: %w", syscall.ENOENT)
	errRemoved   = fmt.Errorf("another client has removed it, or a directory above it: %w", syscall.ESTALE)
	errSetAside  = fmt.Errorf("its writes could not be saved, and have been set aside: %w", syscall.EIO)
	errLostStart = fmt.Errorf("bytes that it had saved before are lost, so it stays unfinished: %w", syscall.EIO)
	errNoAnswer  = api.Errorf(api.Code_UNAVAILABLE, "", "no server has answered in time")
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
	api.Code_NEEDS_UPGRADE: syscall.EROFS,
	api.Code_LAPSED:        syscall.ESTALE,
	api.Code_STALE:         syscall.ESTALE,
	api.Code_OVER_QUOTA:    syscall.EDQUOT,
	api.Code_NOT_DIRECTORY: syscall.ENOTDIR,
	api.Code_IS_DIRECTORY:  syscall.EISDIR,
	api.Code_NOT_EMPTY:     syscall.ENOTEMPTY,
	api.Code_BUSY:          syscall.EBUSY,
}

// errnoOf is the one place where errors become errnos. Corruption, and whatever has no better name, is EIO.
func errnoOf(err error) syscall.Errno {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	if errno, ok := errnos[api.CodeOf(err)]; ok {
		return errno
	}
	return syscall.EIO
}

// roomWait is how long a change of a name, a size or attributes waits for room in a full bucket. The kernel keeps its
// directory or file locked meanwhile, against the very removals that would make room.
const roomWait = 5 * time.Second

// unasked returns the context of a save that no program waits for. It soon gives up on a full bucket, since the file's
// next write would wait for it with the kernel's lock of the file held, and a rename behind that with the directory's.
func (f *common) unasked() context.Context {
	return conn.WaitingForRoom(f.ctx, 100*time.Millisecond)
}

// noRoom gives the end of that wait its errno.
func noRoom(err error) error {
	if api.AsError(err).GetBucketFull() {
		return fmt.Errorf("%w: %v", syscall.ENOSPC, err)
	}
	return err
}

// unanswered reports whether a failure is for want of an answer, so that another attempt may succeed.
func unanswered(err error) bool {
	return errors.Is(err, context.Canceled) || (err != nil && api.CodeOf(err).Transient())
}

// signalPause is the time between looks at the signals of a caller who has had one.
const signalPause = 100 * time.Millisecond

// call is the context of one request. Few programs expect a file system to heed a signal, so a request does that only
// once it has waited unusually long.
type call struct {
	context.Context
	fs     *common
	cancel context.CancelCauseFunc
	timer  *time.Timer
	began  time.Duration // This is by sinceBoot. It is 0 for a wait that is no sign of an outage.
}

// looking begins a thread's request that changes nothing. Which signals end it is told in signals.go.
func (f *common) looking(signal <-chan struct{}, thread uint32) call {
	began := time.Now()
	return f.beginHeeding(signal, f.timing.interruptLook, syscall.EINTR, func() bool {
		switch urgencyOf(thread) {
		case fatalSignal:
			return true
		case stopRequest:
			return time.Since(began) >= f.timing.interruptHandled
		case unknownSignal:
			return time.Since(began) >= f.timing.interruptChange
		default:
			return false
		}
	})
}

// changing begins a request whose change cannot be called back once it has been sent.
func (f *common) changing(signal <-chan struct{}, caller fuse.Caller) call {
	c := f.persisting(signal, caller.Pid, syscall.ETIMEDOUT)
	if f.AllowOther {
		c.Context = conn.WithUser(c.Context, caller.Uid)
	}
	return c
}

// persisting begins a request that only the signals which would end a lookup can end, and those only late.
func (f *common) persisting(signal <-chan struct{}, thread uint32, result syscall.Errno) call {
	return f.beginHeeding(signal, f.timing.interruptChange, result, func() bool {
		return urgencyOf(thread) != harmlessSignal
	})
}

func (f *common) begin(signal <-chan struct{}, deafFor time.Duration, result syscall.Errno) call {
	return f.beginHeeding(signal, deafFor, result, func() bool { return true })
}

// beginHeeding asks again and again whether to heed a signal, since the kernel tells only of the first.
func (f *common) beginHeeding(
	signal <-chan struct{}, deafFor time.Duration, result syscall.Errno, heeds func() bool,
) call {
	ctx, cancel := context.WithCancelCause(f.ctx)
	timer := time.AfterFunc(deafFor, func() {
		select {
		case <-signal:
		case <-ctx.Done():
			return
		}
		for !heeds() {
			if !retry.Sleep(ctx, signalPause) {
				return
			}
		}
		cancel(result)
	})
	return call{ctx, f, cancel, timer, sinceBoot()}
}

// end returns the answer for the kernel, and logs what an errno cannot explain.
func (c call) end(err error) fuse.Status {
	c.timer.Stop()
	if c.began != 0 {
		c.fs.deletes.Waited(sinceBoot() - c.began)
	}
	cause, interrupted := context.Cause(c).(syscall.Errno)
	c.cancel(nil)
	if interrupted && unanswered(err) {
		err = fmt.Errorf("%w: %v", cause, err)
	}
	return c.fs.status(err)
}

func (f *common) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	errno := errnoOf(err)
	f.failures.add(err, errno)
	if errno == syscall.EIO || errno == syscall.EHOSTDOWN || errno == syscall.ETIMEDOUT {
		f.Logger.Warn("a request failed", "error", err)
	}
	return fuse.Status(errno)
}
