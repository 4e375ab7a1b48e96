package replica

// A commit is fed here while the store is still taking it, so it can be replayed before the root names it:
//
//	committer:  seal ─▶ PUT ─────────────▶ swing
//	follower:        └▶ fed ─▶ replay           └▶ show
//
// Readers who have seen that root then wait for no replay. Such a state is shown only if its hash is the root's, as
// a committer's offer is. See journal/where-a-commit-waits.md.

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// maxEarly bounds how many commits are replayed beyond the root.
const maxEarly = 8

// earlyReplay has the states that would follow the current one. Only Run uses it.
type earlyReplay struct {
	states []*commitlog.State // Each follows from the one before.
	failed bool               // The next commit needs a block that is not here, so it is left until the root names it.

	next   chan *commitlog.State // It is nil unless a commit is being awaited or replayed. It gets nil for a failure.
	cancel context.CancelFunc    // This ends the wait, and not the replay.
}

// extend begins on the next commit, unless there is no need.
func (e *earlyReplay) extend(ctx context.Context, loader *commitlog.Loader, current *commitlog.State) {
	if e.next != nil || e.failed || len(e.states) == maxEarly || current == nil || current.Damage != nil {
		return
	}
	last := current
	if len(e.states) > 0 {
		last = e.states[len(e.states)-1]
	}
	next := make(chan *commitlog.State, 1)
	e.next = next
	ctx, e.cancel = context.WithCancel(ctx)
	go func() { next <- loader.Anticipate(ctx, last) }()
}

// receive takes what has come from e.next.
func (e *earlyReplay) receive(s *commitlog.State) {
	e.cancel()
	e.next, e.failed = nil, s == nil
	if s != nil {
		e.states = append(e.states, s)
	}
}

// settle waits for a replay that is under way.
func (e *earlyReplay) settle() {
	if e.next != nil {
		e.cancel()
		e.receive(<-e.next)
	}
}

// take returns the state at a confirmed head, and keeps those after it. Failing that, it drops them all, and returns
// the last one that leads there, or nil.
func (e *earlyReplay) take(head commitlog.ID) *commitlog.State {
	isHead := func(s *commitlog.State) bool { return s.Head == head }
	if !slices.ContainsFunc(e.states, isHead) {
		e.settle()
	}
	if i := slices.IndexFunc(e.states, isHead); i >= 0 {
		s := e.states[i]
		e.states = slices.Delete(e.states, 0, i+1)
		return s
	}
	defer e.drop()
	// An epoch makes one commit of each number. The replay from here checks the hash all the same.
	if n := len(e.states); n > 0 && e.states[n-1].Head.Epoch == head.Epoch && e.states[n-1].Number < head.Number {
		return e.states[n-1]
	}
	return nil
}

// drop is for when the current state is replaced by one that these do not follow from.
func (e *earlyReplay) drop() {
	e.settle()
	*e = earlyReplay{}
}
