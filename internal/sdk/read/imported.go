package read

// A range of an imported object has no hash. But the ETag of an object that was stored in one request is the MD5 of
// all of it. So a file that is read from start to end is summed on the way, and its last bytes are withheld if the
// sum is wrong. A reader that skips a stretch leaves the sum unfinished. It is refused if the last sum was wrong,
// since it may have the damaged stretch from the kernel's cache.

import (
	"context"
	"crypto/md5"
	"hash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

// objectSum is the MD5 of as much of an object, from its start, as has been read.
type objectSum struct {
	object, etag string
	size         int64
	right        atomic.Bool // The sum is finished, and is the ETag.

	mu     sync.Mutex
	hash   hash.Hash
	summed int64
	damage error // Once it is set, no more of the object is handed out.
}

// expectSum notes that the ETag of a part's object is the MD5 of so many bytes.
func (b *body) expectSum(part *api.Part, size int64) {
	object := transfer.ObjectOf(part.Get)
	b.sums.LoadOrStore(object+part.Etag, &objectSum{object: object, etag: part.Etag, size: size, hash: md5.New()})
}

// Unchecked reports whether f has read a part of an imported object whose sum is unfinished or wrong.
// A reader that is given those bytes from a cache would skip them here, and so would go without any check.
func (f *File) Unchecked() bool {
	if f.body == nil {
		return false
	}
	for _, value := range f.body.sums.Range {
		if !value.(*objectSum).right.Load() {
			return true
		}
	}
	return false
}

// sumOf returns the sum of a part's object, or nil if nothing can be compared with that.
func (b *body) sumOf(part *api.Part) *objectSum {
	if part.Etag == "" {
		return nil
	}
	found, _ := b.sums.Load(transfer.ObjectOf(part.Get) + part.Etag)
	sum, _ := found.(*objectSum)
	return sum
}

// add sums a segment. If that does not follow what has been summed, it returns how many bytes lie between.
func (s *objectSum) add(g *segment) (gap int64, damage error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end := g.objectOffset + int64(len(g.data))
	if g.objectOffset > s.summed || end <= s.summed {
		return max(0, g.objectOffset-s.summed), s.damage
	}
	s.hash.Write(g.data[s.summed-g.objectOffset:])
	s.summed = end
	if end == s.size && !transfer.IsMD5(s.etag, s.hash.Sum(nil)) {
		s.damage = api.Errorf(api.Code_CORRUPT, "", "object %s: the MD5 of what was read is not its ETag, %s", s.object, s.etag)
	}
	return 0, s.damage
}

// checkSum sums a segment that is about to be handed out.
func (b *body) checkSum(ctx context.Context, least time.Duration, g *segment) error {
	s := g.sum
	if s == nil {
		return nil
	}
	err := b.sumUpTo(ctx, least, g)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch key := s.object + s.etag; {
	case s.damage != nil:
		b.reader.rotted.Store(key, s.damage)
	case s.summed == s.size:
		s.right.Store(true)
		b.reader.rotted.Delete(key)
	case s.summed < g.objectOffset:
		if damage, known := b.reader.rotted.Load(key); known {
			return damage.(error)
		}
	}
	return err
}

// sumUpTo first sums the segments just before g, if they are in memory: reads that run side by side overtake each other.
func (b *body) sumUpTo(ctx context.Context, least time.Duration, g *segment) error {
	for widest := int64(maxDisorder); ; {
		gap, err := g.sum.add(g)
		if err != nil || gap == 0 || gap > widest {
			return err
		}
		buf := b.bufferAt(g.offset - gap)
		if buf == nil {
			return nil
		}
		earlier, _, err := buf.segmentAt(ctx, least, g.offset-gap)
		if err != nil || earlier.sum != g.sum {
			return err
		}
		if _, err := g.sum.add(earlier); err != nil {
			return err
		}
		widest = gap - 1
	}
}

// bufferAt returns the buffer that holds an offset, or nil.
func (b *body) bufferAt(offset int64) *buffer {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	if i, found := b.search(offset); found {
		return b.buffers[i]
	}
	return nil
}
