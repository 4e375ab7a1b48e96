package conn

import (
	"context"
	"sync"
)

// LongMutex is a mutex that may be held while a request is answered, and so through an outage. A wait for it can end
// with a context, and simulated time (testing/synctest) goes on meanwhile. With a sync.Mutex it would stand still.
type LongMutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits for as long as it takes.
func (m *LongMutex) Lock() { _ = m.LockWithin(context.Background()) }

// LockWithin returns the context's error if that ends first. It takes a free mutex even if the context has ended.
func (m *LongMutex) LockWithin(ctx context.Context) error {
	if m.TryLock() {
		return nil
	}
	select {
	case m.held <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TryLock takes the mutex if it is free, and reports whether it was.
func (m *LongMutex) TryLock() bool {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	select {
	case m.held <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m *LongMutex) Unlock() { <-m.held }
