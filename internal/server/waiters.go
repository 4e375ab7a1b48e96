package server

import (
	"context"
	"sync"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
)

// rowWaiters wakes requests when a commit changes the row of the catalog that they wait for.
// One goroutine reads the commits for all, so a commit costs nothing for each that goes on waiting.
type rowWaiters struct {
	mu       sync.Mutex
	byKey    map[string]map[chan struct{}]bool
	watching bool
}

// add returns a channel that is signalled once r shows a later change of the row, and sometimes without one.
func (w *rowWaiters) add(r *replica.Replica, key string) (changed <-chan struct{}, remove func()) {
	signal := make(chan struct{}, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byKey == nil {
		w.byKey = map[string]map[chan struct{}]bool{}
	}
	if w.byKey[key] == nil {
		w.byKey[key] = map[chan struct{}]bool{}
	}
	w.byKey[key][signal] = true
	if !w.watching {
		w.watching = true
		go w.watch(r, r.Current().Number)
	}
	return signal, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.byKey[key], signal)
		if len(w.byKey[key]) == 0 {
			delete(w.byKey, key)
		}
	}
}

// watch reads the commits after a version, for as long as anybody waits.
func (w *rowWaiters) watch(r *replica.Replica, after uint64) {
	for more := true; more; {
		ctx, cancel := context.WithTimeout(context.Background(), lockWait)
		s, err := r.AtLeast(ctx, after+1)
		cancel()
		w.mu.Lock()
		if err == nil {
			w.wake(s, after)
			after = s.Number
		}
		more = len(w.byKey) > 0
		w.watching = more
		w.mu.Unlock()
	}
}

func (w *rowWaiters) wake(s *commitlog.State, after uint64) {
	if after < s.Base { // The state no longer has all the commits.
		for key := range w.byKey {
			w.signal(key)
		}
		return
	}
	for _, c := range s.Since(after) {
		for i := range c.Rows {
			w.signal(c.Rows[i].Key)
		}
	}
}

func (w *rowWaiters) signal(key string) {
	for signal := range w.byKey[key] {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}
