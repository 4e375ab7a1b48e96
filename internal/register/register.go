// Package register keeps one small value, the root, on three or five machines,
// and offers linearizable read and compare-and-swap on it.
package register

import (
	"context"
	"errors"
)

// MaxValue is the size limit of the register's value, in bytes.
const MaxValue = 256

var (
	// ErrConflict means that the register did not hold the expected value.
	ErrConflict = errors.New("register: the value has changed")
	// ErrUnavailable means that the request had no effect and never will.
	ErrUnavailable = errors.New("register: no quorum")
	// ErrUnknown means that a swap may have taken effect, or may yet.
	ErrUnknown = errors.New("register: outcome unknown")
)

// Register is the one mutable value of a tree.
type Register interface {
	// Read returns the value as of a quorum round that began after the call.
	Read(ctx context.Context) ([]byte, error)
	// Swap replaces old with next, if the register holds old.
	Swap(ctx context.Context, old, next []byte) error
	// Watch returns what is known here now, without a quorum round, and a
	// channel that is closed when that changes.
	Watch() (View, <-chan struct{})
}

// View is one node's knowledge of the register. It may be out of date, so it
// can steer work but never prove anything about the present.
type View struct {
	Value   []byte // a value that was committed; nil until one is known
	Leader  string // the leader's address; empty while none is known
	Leading bool   // this node takes itself for the leader
}
