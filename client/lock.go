package client

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

type (
	// LockRange is the bytes from First to Last, and whether they are locked exclusively or shared.
	LockRange = api.LockRange
	// Holder is the client that has a lock, or a file open.
	Holder = api.Holder
)

// Lock is what one owner has locked of one file, which may be nothing. Locks are advisory: they
// exclude only other Locks, of this client or any other. They follow the file when it is moved.
//
// A client that dies, closes, or is out of reach for some seconds loses its locks. From then on all
// its writes fail with [ErrFenced], including those already on their way, until it has called Close on
// each lock that it lost. So nothing that it did under a lock lands after another owner was granted that.
// It also loses them if another client removes a file that it has locked, or moves something over that.
//
// A Lock is safe for concurrent use.
type Lock struct {
	owner *conn.Lock
}

// LockKind says which locks a lock excludes. Those of different kinds ignore each other, as on Linux.
type LockKind int

// The kinds of lock.
const (
	Flock LockKind = iota // It excludes flock(2) on a mount.
	Fcntl                 // It excludes fcntl(2) and lockf(3) on a mount.
)

// NewLock returns an owner that holds nothing. It costs no request.
func (c *Client) NewLock(kind LockKind) *Lock {
	return &Lock{c.conn.NewLockByPath(kind == Flock)}
}

// LockOptions adjusts Acquire. By default it takes an exclusive lock on the whole file, or fails at once.
type LockOptions struct {
	Shared bool
	Offset uint64
	Length uint64 // 0 means up to the end, however long the file grows
	// Wait queues behind those who asked before, for as long as the context lasts. Deadlocks are not detected.
	// If the file is removed or replaced meanwhile, the owner asks for what is at the path by then.
	Wait bool
	// Base, if it is set, is the entry that the path starts from, wherever that is now.
	Base *api.Ref
}

// Range returns the bytes that the options name, and their mode.
func (o LockOptions) Range() *LockRange {
	r := &LockRange{First: o.Offset, Last: api.LastByte, Exclusive: !o.Shared}
	if o.Length != 0 && o.Length <= api.LastByte-o.Offset {
		r.Last = o.Offset + o.Length - 1
	}
	return r
}

func (o LockOptions) request(path string) conn.LockRequest {
	return conn.LockRequest{Base: o.Base, Path: path, Range: o.Range(), Wait: o.Wait}
}

// Held returns the ranges that the owner has been granted and has not given up. They must not be changed.
// It never waits for a server.
func (l *Lock) Held() []*LockRange {
	return l.owner.Held()
}

// Acquire adds a range to what is held, or changes its mode, as fcntl(2) does. It fails with [ErrBusy] if
// another owner is in the way. After a failure the owner holds what it did before, except that a change
// from exclusive to shared that ends in [ErrUnknown] counts as made.
// Path and o.Base matter only if it holds nothing yet.
func (l *Lock) Acquire(ctx context.Context, path string, o LockOptions) error {
	return l.owner.Acquire(ctx, o.request(path))
}

// Release gives up a range, where a length of 0 means up to the end. It first waits for the client's writes that are
// on their way, including puts and saves that began under a lock and are still uploading.
// If the lock was lost, it fails with [ErrFenced] and gives up nothing.
// After any other failure, the range is released in the background.
func (l *Lock) Release(ctx context.Context, offset, length uint64) error {
	return l.owner.Release(ctx, LockOptions{Offset: offset, Length: length}.Range())
}

// Close gives up all that is held, whatever it returns. It fails with [ErrFenced] if the lock had been
// lost: then drop all that was done under the lock and is not saved yet, before calling Close.
// [Lock.Release] finds that out without giving up. The Lock may be used again.
func (l *Lock) Close(ctx context.Context) error {
	return l.owner.Close(ctx)
}

// Test returns another owner that is in the way of a range of the file at path, and what it holds there.
// Both are nil if there is none.
func (l *Lock) Test(ctx context.Context, path string, o LockOptions) (*Holder, *LockRange, error) {
	return l.owner.Test(ctx, o.request(path))
}

// ErrLockLost is why the writes of a client that has lost a lock fail. It matches ErrFenced.
var ErrLockLost = conn.ErrLockLost

// Fenced reports whether the client knows that it has lost a lock which it has not given up yet.
func (c *Client) Fenced() bool { return c.conn.Fenced() }

// Fence keeps a client's writes under the lease of a lock that it no longer holds.
type Fence = conn.Fence

// Fence returns a Fence for what the owner holds now. Close it.
func (l *Lock) Fence() *Fence { return l.owner.Fence() }
