// Package diskcache keeps blocks in one file of fixed size on a local disk, so
// that they outlast a restart, and more of them fit than in memory.
//
// A block is found by its hash and checked against it, and any failure is a miss.
// So a file that is damaged, old, or another tree's costs only time.
package diskcache

import (
	"context"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/base/diskring"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const (
	// MinSize is the smallest cache.
	MinSize = diskring.MinSize
	// maxBlock is far above any directory node or small body.
	maxBlock = diskring.MaxRecord
	// maxQueued is how many blocks may wait for a slow disk before further ones are left out.
	maxQueued = 4096

	bytesPerSlot = 512
)

// File is what a Cache needs of its disk.
type File = diskring.File

// Cache is safe for concurrent use. A nil one holds nothing.
type Cache struct {
	ring  *diskring.Ring
	queue chan queued

	// Hits counts the blocks that it supplied; Failures, the writes that the disk refused.
	Hits, Failures atomic.Uint64
}

type queued struct {
	hash block.Hash
	data string
}

// Open returns the cache in a file, which it makes if need be. That takes room on the disk only as it fills.
func Open(path string, size int64) (*Cache, error) {
	f, err := diskring.OpenFile(path, size)
	if err != nil {
		return nil, err
	}
	return New(f, size), nil
}

// Close closes the file. From then on every block is a miss.
func (c *Cache) Close() error { return c.ring.Close() }

// New returns the cache in a file of this size, at least MinSize. It adds nothing until it is Run.
func New(file File, size int64) *Cache {
	return &Cache{ring: diskring.New(file, size, bytesPerSlot), queue: make(chan queued, maxQueued)}
}

// Get returns the canonical form of a block.
func (c *Cache) Get(hash block.Hash) (data string, ok bool) {
	if c == nil {
		return "", false
	}
	stored, old := c.ring.Get(hash, nil)
	if len(stored) == 0 {
		return "", false
	}
	data, err := block.Expand(stored, hash)
	if err != nil {
		return "", false
	}
	c.Hits.Add(1)
	if old {
		c.Put(hash, data)
	}
	return data, true
}

// Put adds a block soon, unless the disk is behind. It never waits.
func (c *Cache) Put(hash block.Hash, data string) {
	if c != nil && len(data) < maxBlock {
		select {
		case c.queue <- queued{hash, data}:
		default:
		}
	}
}

// Roomy reports whether a block can be added without pushing another out.
func (c *Cache) Roomy() bool { return c != nil && c.ring.Roomy() }

// Run writes what is Put, until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	var stored, scratch []byte
	for c != nil {
		select {
		case q := <-c.queue:
			stored, scratch = block.Compress(stored[:0], codec.View(q.data), scratch)
			if c.ring.Put(diskring.Record{Key: q.hash, Data: stored}) != nil {
				c.Failures.Add(1)
			}
		case <-ctx.Done():
			return
		}
	}
}
