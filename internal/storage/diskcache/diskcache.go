// Package diskcache keeps blocks in one file of fixed size on a local disk, so
// that they outlast a restart, and more of them fit than in memory.
//
// Nothing in the file is trusted: a block is found by its hash and checked
// against it, and any failure is a miss. So nothing is ever synced or recovered,
// and a file that is damaged, old, or another tree's costs only time.
//
// The file is a head, a hash table and a ring. Blocks go round the ring, each
// new one over the oldest. A position counts all the bytes ever written to the
// ring, so the head, which is the next position, tells which are still there.
package diskcache

import (
	"context"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const (
	// MinSize is the smallest cache.
	MinSize = 1 << 20
	// maxBlock is far above any directory node or small body.
	maxBlock = 256 << 10
	// maxQueued is how many blocks may wait for a slow disk before further ones are left out.
	maxQueued = 4096

	slotSize   = 16
	bucketSize = 8 * slotSize
	tableStart = bucketSize
	tableShare = 32 // of the file: a slot for every 512 bytes
)

var le = binary.LittleEndian

// File is what a Cache needs of its disk.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Cache is safe for concurrent use. A nil one holds nothing.
type Cache struct {
	file                File
	buckets             uint64
	ringStart, ringSize uint64
	head                atomic.Uint64
	queue               chan queued

	// Hits counts the blocks that it supplied; Failures, the writes that the disk refused.
	Hits, Failures atomic.Uint64
}

type queued struct {
	hash block.Hash
	data string
}

// slot says where a block is, if it has this tag. The zero slot is empty.
type slot struct {
	position    uint64
	length, tag uint32
}

// Open returns the cache in a file, which it makes if need be. That takes room on the disk only as it fills.
func Open(path string, size int64) (*Cache, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err != nil || info.Size() != size {
		// At another size all is laid out differently. If this fails, so may writes: no more than that.
		_, _ = f.Truncate(0), f.Truncate(size)
	}
	return New(f, size), nil
}

// Close closes the file. From then on every block is a miss.
func (c *Cache) Close() error { return c.file.Close() }

// New returns the cache in a file of this size, at least MinSize. It adds nothing until it is Run.
func New(file File, size int64) *Cache {
	c := &Cache{file: file, buckets: uint64(size) / tableShare / bucketSize, queue: make(chan queued, maxQueued)}
	c.ringStart = tableStart + c.buckets*bucketSize
	c.ringSize = uint64(size) - c.ringStart
	var head [8]byte
	_, _ = file.ReadAt(head[:], 0)
	c.head.Store(le.Uint64(head[:]) % (1 << 62)) // a damaged one must not overflow
	return c
}

// Get returns the canonical form of a block.
func (c *Cache) Get(hash block.Hash) (data string, ok bool) {
	if c == nil {
		return "", false
	}
	s, _, ok := c.find(hash)
	if !ok {
		return "", false
	}
	stored := make([]byte, s.length)
	_, _ = c.file.ReadAt(stored, c.offset(s.position))
	data, err := block.Expand(stored, hash)
	if err != nil {
		return "", false
	}
	c.Hits.Add(1)
	if c.age(s) > c.ringSize*3/4 { // still in use, and soon to be overwritten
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
func (c *Cache) Roomy() bool { return c != nil && c.head.Load() < c.ringSize*3/4 }

// Run writes what is Put, until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	var stored, scratch []byte
	for c != nil {
		select {
		case q := <-c.queue:
			stored, scratch = block.Compress(stored[:0], codec.View(q.data), scratch)
			if c.write(q.hash, stored) != nil {
				c.Failures.Add(1)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (c *Cache) write(hash block.Hash, stored []byte) error {
	s := slot{c.head.Load(), uint32(len(stored)), tagOf(hash)}
	if left := c.ringSize - s.position%c.ringSize; left < uint64(s.length) {
		s.position += left
	}
	c.head.Store(s.position + uint64(s.length))
	if _, err := c.file.WriteAt(stored, c.offset(s.position)); err != nil {
		return err
	}
	_, at, _ := c.find(hash)
	if _, err := c.file.WriteAt(le.AppendUint32(le.AppendUint32(le.AppendUint64(nil, s.position), s.length), s.tag), at); err != nil {
		return err
	}
	_, err := c.file.WriteAt(le.AppendUint64(nil, c.head.Load()), 0)
	return err
}

// find returns the slot of a block, and where in the file that is. If there is none, it says where the oldest of its bucket is.
func (c *Cache) find(hash block.Hash) (found slot, at int64, ok bool) {
	var bucket [bucketSize]byte
	start := int64(tableStart + le.Uint64(hash[:])%c.buckets*bucketSize)
	_, _ = c.file.ReadAt(bucket[:], start)
	var oldest uint64
	for i := 0; i < bucketSize; i += slotSize {
		s := slot{le.Uint64(bucket[i:]), le.Uint32(bucket[i+8:]), le.Uint32(bucket[i+12:])}
		age := c.age(s)
		if s.tag == tagOf(hash) && age <= c.ringSize {
			return s, start + int64(i), true
		}
		if age >= oldest {
			oldest, at = age, start+int64(i)
		}
	}
	return slot{}, at, false
}

// age is how much has been written since s began. Beyond the ring's size, s is gone, or never made sense.
func (c *Cache) age(s slot) uint64 {
	if s.length == 0 || s.length > maxBlock {
		return 1 << 63
	}
	return c.head.Load() - s.position
}

func (c *Cache) offset(position uint64) int64 { return int64(c.ringStart + position%c.ringSize) }

func tagOf(hash block.Hash) uint32 { return le.Uint32(hash[8:]) }
