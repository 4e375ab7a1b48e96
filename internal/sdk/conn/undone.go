package conn

import (
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/base/byteset"
)

// undoings is what a Conn has heard of the versions that recoveries have undone.
type undoings struct {
	upTo   atomic.Uint64 // The listener knows of all that were undone before this version.
	mu     sync.Mutex
	listen func(undone byteset.Set)
}

// OnUndone has listen told of versions that a recovery or a restore has undone, before any Stat returns a later one.
// It must not make a request.
func (c *Conn) OnUndone(listen func(undone byteset.Set)) {
	c.undoings.mu.Lock()
	defer c.undoings.mu.Unlock()
	c.undoings.listen = listen
	c.undoings.upTo.Store(0)
}

func (u *undoings) hear(undone byteset.Set) {
	if undone.End() <= u.upTo.Load() || !undone.Valid() {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if undone.End() <= u.upTo.Load() {
		return
	}
	if u.listen != nil {
		u.listen(undone)
	}
	u.upTo.Store(undone.End())
}
