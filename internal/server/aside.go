package server

// Without a quorum, a server cannot learn which of the commits in the bucket were confirmed. A client that has been told
// of one names it, and is answered from a version that is built on the side.
//
// Invariant: a client's word misleads nobody else. That version never reaches the replica, its caches, the check of
// rights or a write. It answers only reads that name the same commit.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// asideFor is how long the last such version stays in memory.
const asideFor = time.Minute

type asides struct {
	building sync.Mutex // One is built at a time.
	last     atomic.Pointer[aside]
}

type aside struct {
	*commitlog.Version
	head commitlog.ID
}

// resolveAside returns nil if it cannot answer.
func (t *core) resolveAside(ctx context.Context, at *api.At) *commitlog.Version {
	number := max(at.GetNumber(), at.GetAtLeast())
	head, err := commitlog.DecodeID(at.GetTold().GetCommit())
	if err != nil || number <= t.replica.Current().Number {
		return nil
	}
	if last := t.asides.last.Load(); last != nil && last.head == head && last.Number == number {
		return last.Version
	}
	if !t.asides.building.TryLock() {
		return nil
	}
	defer t.asides.building.Unlock()
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	v, err := t.log.Aside(ctx, t.store, t.replica.Current(), head, number)
	if err != nil {
		return nil
	}
	if t.asides.last.Swap(&aside{v, head}) == nil {
		time.AfterFunc(asideFor, func() { t.asides.last.Store(nil) })
	}
	return v
}
