package fakestore

import (
	"context"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// linkTurn is how many bytes a request sends before the next has its turn.
const linkTurn = 64 << 10

// A link is one direction of the network to the store. All requests share it equally, as TCP connections do.
type link struct {
	mu   sync.Mutex
	free time.Time // The turns that have been given out end at this time.
}

// carry returns once so many bytes have crossed the link, and says how long that took.
// The speed is asked at each turn, and 0 means no limit.
func (l *link) carry(ctx context.Context, bytes int64, speed func() int64) (time.Duration, error) {
	began := time.Now()
	at := began // Sleeping for too long must not waste the link, so this is not read from the clock again.
	for ; bytes > 0; bytes -= linkTurn {
		perSecond := speed()
		if perSecond == 0 {
			break
		}
		l.mu.Lock()
		if l.free.After(at) {
			at = l.free
		}
		at = at.Add(time.Duration(min(bytes, linkTurn) * int64(time.Second) / perSecond))
		l.free = at
		l.mu.Unlock()
		if !retry.Sleep(ctx, time.Until(at)) {
			return 0, ctx.Err()
		}
	}
	return at.Sub(began), nil
}

func (e *engine) linkSpeed() int64 { return e.dice.current().LinkBytesPerSecond }
