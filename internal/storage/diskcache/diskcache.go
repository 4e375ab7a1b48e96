// Package diskcache keeps whole packs on a server's own disk, a file for each, so that a block which is not in memory
// takes one read there and no request to the store.
//
// Nothing in it can be trusted: the caller checks each block against its hash, and drops a pack that fails. So a disk
// that is small, full, slow, damaged, empty or another tree's costs only time. See journal/cold-trees.md.
package diskcache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
)

const (
	// MinSize is the lowest limit that a cache can be given.
	MinSize = 1 << 20
	// leastCharge is what the smallest pack counts for. It keeps the index in memory to a fraction of the limit.
	leastCharge = 128 << 10
	// leastFree is left on the disk for the register, whatever the limit.
	leastFree = 1 << 30
	// maxReads bounds the reads that wait for the disk. Any more are misses, so the store takes what the disk cannot.
	maxReads = 256
	// readTimeout is a few times what the store would take.
	readTimeout = 100 * time.Millisecond
	// evictEvery bounds the turnover of a full cache. A tree that is read evenly gains nothing by turnover.
	evictEvery = time.Second
)

// Disk is where a Cache keeps its packs.
type Disk interface {
	// List returns the size of each pack.
	List() map[block.PackID]int64
	Read(id block.PackID, offset, length int64) ([]byte, error)
	Write(id block.PackID, pack []byte) error
	Remove(id block.PackID)
	// Free returns how many more bytes would fit.
	Free() int64
}

// Cache is safe for concurrent use. A nil one can be read, and holds nothing.
type Cache struct {
	disk  Disk
	limit int64
	reads chan struct{}

	mu      sync.RWMutex
	charges map[block.PackID]int64
	held    int64 // This is the sum of charges.
	evicted time.Time

	// Reads counts the reads that the disk has answered; Failures, the writes that it has refused.
	Reads, Failures atomic.Uint64
}

// New returns a cache of up to limit bytes. With a limit of 0 it holds no more than it leaves free.
// It knows nothing of what the disk has until Load.
func New(disk Disk, limit int64) *Cache {
	return &Cache{disk: disk, limit: limit, reads: make(chan struct{}, maxReads), charges: map[block.PackID]int64{}}
}

// Load finds the packs that an earlier run has left.
func (c *Cache) Load() {
	for id, size := range c.disk.List() {
		c.charge(id, size)
	}
}

func (c *Cache) charge(id block.PackID, size int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	size = max(size, leastCharge)
	c.held += size - c.charges[id]
	c.charges[id] = size
}

// Has reports whether a pack is here.
func (c *Cache) Has(id block.PackID) bool {
	if c == nil {
		return false
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.charges[id] != 0
}

// Held returns about how many bytes are here.
func (c *Cache) Held() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.held
}

// Sample returns up to n of the packs, and others each time.
func (c *Cache) Sample(n int) []block.PackID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var ids []block.PackID
	for id := range c.charges {
		if len(ids) == n {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

// Read returns what may be a range of a pack, or nil.
func (c *Cache) Read(id block.PackID, offset, length int64) []byte {
	if !c.Has(id) {
		return nil
	}
	select {
	case c.reads <- struct{}{}:
	default:
		return nil
	}
	answer := make(chan []byte, 1)
	go func() {
		defer func() { <-c.reads }()
		data, err := c.disk.Read(id, offset, length)
		if err != nil {
			c.Drop(id)
		} else {
			c.Reads.Add(1)
		}
		answer <- data
	}()
	select {
	case data := <-answer:
		return data
	case <-time.After(readTimeout):
		return nil
	}
}

// Put adds a pack, and waits for the disk. The caller has seen to it that there is room.
func (c *Cache) Put(id block.PackID, pack []byte) {
	if err := c.disk.Write(id, pack); err != nil {
		c.Failures.Add(1)
		return
	}
	c.charge(id, int64(len(pack)))
}

// Drop removes a pack, without waiting for the disk.
func (c *Cache) Drop(id block.PackID) {
	if c.forget(id) != 0 {
		go c.disk.Remove(id)
	}
}

// forget takes a pack out of the index, and returns what it counted for.
func (c *Cache) forget(id block.PackID) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	charge := c.charges[id]
	delete(c.charges, id)
	c.held -= charge
	return charge
}

// room returns how many more bytes may be held. It is negative if too many are.
func (c *Cache) room() int64 {
	free, held := c.disk.Free()-leastFree, c.Held()
	if c.limit == 0 {
		return min(free, (free-held)/2)
	}
	return min(free, c.limit-held)
}

// Roomy reports whether a quarter of the room is left, so that a pack which nobody has asked for may come.
func (c *Cache) Roomy() bool { return c.room() > max(c.Held()/3, block.PackSize) }

// MakeRoom reports whether another pack may come. If the cache is full, it now and then evicts one at random.
// Those that are in demand come back, so in time they are what it holds.
func (c *Cache) MakeRoom() bool {
	if c.room() > 0 {
		return true
	}
	c.mu.Lock()
	due := time.Since(c.evicted) >= evictEvery
	if due {
		c.evicted = time.Now()
	}
	c.mu.Unlock()
	return due && c.Trim()
}

// Trim evicts packs until there is some room, since others may be filling the disk. It reports whether there is.
func (c *Cache) Trim() bool {
	for room := c.room(); room <= 0; {
		victims := c.Sample(1)
		if len(victims) == 0 {
			return false
		}
		room += c.forget(victims[0])
		c.disk.Remove(victims[0])
	}
	return true
}
