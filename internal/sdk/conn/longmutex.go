package conn

import (
	"context"
	"sync"
)

// LongMutex is a mutex that may be held while a request is answered. Simulated time
// (testing/synctest) goes on while a goroutine waits for it. With a sync.Mutex it would stand still.
type LongMutex struct {
	once sync.Once
	held chan struct{}
}

func (m *LongMutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// lockWithin is Lock, but gives up and reports false if the context ends first.
func (m *LongMutex) lockWithin(ctx context.Context) bool {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	select {
	case m.held <- struct{}{}:
		return true
	default:
	}
	select {
	case m.held <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (m *LongMutex) Unlock() { <-m.held }
