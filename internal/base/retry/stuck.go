package retry

import (
	"sync/atomic"
	"time"
)

// UnlessStuck returns what look does, or otherwise if it takes no step for a whole timeout.
// It is for work that cannot be cancelled. Work that is only slow, as on a busy machine, is waited for.
func UnlessStuck[T any](timeout time.Duration, otherwise T, look func(step func()) T) T {
	var stepped atomic.Bool
	answer := make(chan T, 1)
	go func() { answer <- look(func() { stepped.Store(true) }) }()
	for {
		select {
		case found := <-answer:
			return found
		case <-time.After(timeout):
		}
		if !stepped.Swap(false) {
			return otherwise
		}
	}
}
