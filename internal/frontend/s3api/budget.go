package s3api

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
)

const (
	// roomTimeout is how long a body waits for its share, before its client is told to slow down.
	roomTimeout = 30 * time.Second
	// usualChunk is what the SDK holds to read even one byte of a large file.
	usualChunk = 8 << 20
	// transferBytes is about the most that the SDK holds of one body.
	transferBytes = 128 << 20
)

// budget bounds the memory that all downloads hold together.
type budget struct {
	room  *semaphore.Weighted
	total int64
}

func newBudget(bytes int64) budget { return budget{semaphore.NewWeighted(bytes), bytes} }

// reserve waits for room to move a body of this length.
func (b budget) reserve(ctx context.Context, length int64) (release func(), err error) {
	share := min(transferBytes, b.total)
	if length != unknownLength {
		share = min(share, length)
	}
	if 0 <= length && length <= api.MaxInline {
		return func() {}, nil // bounded by maxRequests, and not to queue behind large ones
	}
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	if b.room.Acquire(ctx, share) != nil {
		return nil, errSlowDown
	}
	return func() { b.room.Release(share) }, nil
}
