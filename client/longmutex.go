package client

import "sync"

// longMutex is a mutex that may be held while a request is answered. Simulated time
// (testing/synctest) goes on while a goroutine waits for it. With a sync.Mutex it would stand still.
type longMutex struct {
	once sync.Once
	held chan struct{}
}

func (m *longMutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

func (m *longMutex) Unlock() { <-m.held }

// longOnce is sync.OnceValues under a longMutex.
func longOnce(fetch func() ([]byte, error)) func() ([]byte, error) {
	var mu longMutex
	once := sync.OnceValues(fetch)
	return func() ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		return once()
	}
}
