package conn

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// LongMutex is a mutex that may be held while a request is answered, and so through an outage. A wait for it can end
// with a context, and simulated time (testing/synctest) goes on meanwhile. With a sync.Mutex it would stand still.
type LongMutex struct {
	once sync.Once
	held *semaphore.Weighted
}

// Lock waits for as long as it takes.
func (m *LongMutex) Lock() { _ = m.LockWithin(context.Background()) }

// LockWithin returns the context's error if that ends first. It takes a free mutex even if the context has ended.
func (m *LongMutex) LockWithin(ctx context.Context) error {
	if m.TryLock() {
		return nil
	}
	return m.held.Acquire(ctx, 1)
}

// TryLock takes the mutex if it is free, and reports whether it was.
func (m *LongMutex) TryLock() bool {
	m.once.Do(func() { m.held = semaphore.NewWeighted(1) })
	return m.held.TryAcquire(1)
}

func (m *LongMutex) Unlock() { m.held.Release(1) }
