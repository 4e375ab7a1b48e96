package client

import (
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
)

// manyWrites runs writes side by side. A failure cancels none that has begun, since its outcome would then be unknown.
type manyWrites struct {
	group errgroup.Group
	mu    sync.Mutex
	err   error
}

func newManyWrites(parallel int) *manyWrites {
	m := new(manyWrites)
	m.group.SetLimit(parallel)
	return m
}

// start begins a write, unless one has failed. It reports whether it did.
func (m *manyWrites) start(write func() error) bool {
	m.mu.Lock()
	failed := m.err != nil
	m.mu.Unlock()
	if failed {
		return false
	}
	m.group.Go(func() error {
		m.fail(write())
		return nil
	})
	return true
}

// fail notes an error, unless that is nil. The first is kept, but one that leaves doubt takes the place of a refusal.
func (m *manyWrites) fail(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.err == nil || errors.Is(err, ErrUnknown) {
		m.err = err
	}
}

// wait returns once every write that has begun has ended.
func (m *manyWrites) wait() error {
	_ = m.group.Wait() // Errors go to fail.
	return m.err
}
