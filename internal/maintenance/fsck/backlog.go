package fsck

import (
	"cmp"
	"context"
	"sync"

	"github.com/coppicefs/coppice/internal/core/namespace"
)

// stackDepth is how many directories deep a walk goes by recursion, at some KiB of stack for each.
const stackDepth = 1024

// backlog is the directories that lay too deep for a walk's stack. Moves can nest directories without end.
// A parent needs only what a directory's entry claims, so the directory itself can be checked later, from an empty stack.
type backlog struct {
	mu      sync.Mutex
	waiting []func() error
	owed    int // These are waiting, or are being checked.
}

func (b *backlog) owing() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.owed > 0
}

// putOff leaves a directory to the end of this part of the check.
func (w *walk) putOff(at *trail, e *namespace.Entry, limit uint64) {
	top := &trail{parent: at.parent, name: at.name, length: at.length}
	w.backlog.mu.Lock()
	defer w.backlog.mu.Unlock()
	w.backlog.waiting = append(w.backlog.waiting, func() error { return w.entry(top, e, limit) })
	w.backlog.owed++
}

// take returns all that waits. What it returned before has been checked.
func (b *backlog) take() []func() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := b.waiting
	b.waiting = nil
	b.owed = len(waiting)
	return waiting
}

// catchUp empties the backlog. Each error passes through filter.
func (c *check) catchUp(filter func(error) error) error {
	t := c.tasks()
	for round := c.backlog.take(); len(round) > 0; round = c.backlog.take() {
		for _, inspect := range round {
			t.start(func() error { return filter(inspect()) })
		}
		_ = t.wait() // After an error no more tasks start, and the rest is dropped.
	}
	return t.wait()
}

// run makes one part of a check, with all that it has put off.
func (c *check) run(ctx context.Context, part func(context.Context) error) error {
	err := part(ctx)
	return cmp.Or(err, c.catchUp(unlessReleased))
}
