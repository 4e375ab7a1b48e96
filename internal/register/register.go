// Package register keeps one small value, the root, on three or five machines,
// and offers linearizable read and compare-and-swap on it.
//
// Raft does the replication, but Raft assumes that a disk never goes back in
// time, and no node can tell that its own disk has. So nothing here resumes
// Raft from a disk. Each run of a process is an incarnation, with a random name.
// A group is one Raft instance among a fixed set of incarnations, held in memory.
// A node that has restarted, or a change of members, takes a new group:
//
//  1. A coordinator picks a ballot, and the nodes promise it. A promise is on disk
//     before it is given, and ends the node's service in every earlier group.
//  2. The coordinator asks again, to know that all those promises held at one moment.
//  3. If the answers suffice (see roll.covers), the newest log among them,
//     uncommitted entries included, is the first state of the new group.
//
// A node that stopped on purpose can prove that it has forgotten nothing; see retire.go.
// So can one whose machine has stayed up; see memo.go.
//
// The invariants:
//
//   - An entry is acknowledged only when the state that it leads to is on disk.
//   - An incarnation serves only in a group that names it, and only until its next promise.
//   - A group starts from everything that any earlier group committed, provided
//     that at most one member at a time has lost writes and not yet rejoined.
//   - Clocks and timeouts decide when to act, never what is true.
//
// model/register.pml is a model of these rules.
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
	// ErrInvalid means that the request is malformed, and had no effect.
	ErrInvalid = errors.New("register: invalid request")
	// ErrExists means that Init met a node that already belongs to a register.
	ErrExists = errors.New("register: already initialised")
)

// Register is the one mutable value of a tree.
type Register interface {
	// Read returns a value that was current at some moment during the call. Calls may overlap.
	Read(ctx context.Context) ([]byte, error)
	// Swap replaces old with next, if the register holds old.
	Swap(ctx context.Context, old, next []byte) error
	// SwapCarrying is Swap, and changes the parcels in the same step. Swap leaves them as they are.
	SwapCarrying(ctx context.Context, old, next []byte, cargo Cargo) error
	// Parcels returns those that are here now, oldest first. They may be out of date, or never be committed.
	Parcels() [][]byte
	// Watch returns what is known here now, without asking a quorum, and a
	// channel that is closed when that changes.
	Watch() (View, <-chan struct{})
}

// View is one node's knowledge of the register. It may be out of date, so it
// can steer work but never prove anything about the present.
type View struct {
	Value   []byte // a value that was committed; nil until one is known
	Leader  string // the leader's address; empty while none is known
	Leading bool   // this node takes itself for the leader
	Members int    // how many there are; 0 unless this node is one
	// Lineage stays the same while each group gets the value from members that were serving in the last. It changes when
	// too many of those have restarted. Only then can the value have gone back in time.
	Lineage uint64
	// Unchecked says that nothing but disks, or an operator's word, stands behind the value. That lasts, through
	// any restarts, until a swap names the lineage in Cargo.Checked.
	Unchecked bool
}
