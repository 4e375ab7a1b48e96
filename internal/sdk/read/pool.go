package read

import (
	"container/list"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// idleAfter is how long a stream may go unread before others can have its memory.
const idleAfter = 10 * time.Second

// Pool is the memory for reads of large files. It has three shares, so that none can starve another:
//   - 3/4 is for the windows of streams, which get equal parts of it. A stream that finds no room goes without.
//   - 1/8 is for other fetches under way. A read that finds no room waits, but not for one whose object is missing:
//     see room.
//   - 1/8 keeps what was read last, and the indexes of chunks.
type Pool struct {
	maxAhead, maxDemanded, maxKept int64
	demanded                       *semaphore.Weighted
	indexes                        indexCache

	mu         sync.Mutex
	streams    map[*stream]struct{} // These want to read ahead.
	aheadBytes int64
	swept      time.Time
	kept       list.List // of buffers, with the most recently read last
	keptBytes  int64
}

// NewPool returns a pool of so many bytes.
func NewPool(bytes int64) *Pool {
	p := &Pool{
		maxAhead: bytes / 4 * 3, maxDemanded: max(bytes/8, 1), maxKept: bytes / 32 * 3, streams: map[*stream]struct{}{},
	}
	p.demanded = semaphore.NewWeighted(p.maxDemanded)
	p.indexes.limit = bytes / 32
	return p
}

// room is what one buffer has of the share for fetches on demand. The buffer gives it back when
// any of its GETs fails, since the retries may go on for minutes. Each attempt then takes its own.
// A nil room needs none.
type room struct {
	pool *Pool
	held atomic.Int64
}

// takeRoom waits for room. If the context ends first, the fetch goes on to report that.
func (p *Pool) takeRoom(ctx context.Context, bytes int64) *room {
	r := &room{pool: p}
	weight := min(bytes, p.maxDemanded)
	if p.demanded.Acquire(ctx, weight) == nil {
		r.held.Store(weight)
	}
	return r
}

func (r *room) giveBack() {
	if r != nil {
		r.pool.demanded.Release(r.held.Swap(0))
	}
}

// admit returns the Admit of a GET of so many bytes. An attempt needs no room of its own while its buffer has some.
func (r *room) admit(bytes int64) func(context.Context) func(ok bool) {
	if r == nil {
		return nil
	}
	return func(ctx context.Context) func(bool) {
		var own *room
		if r.held.Load() == 0 {
			own = r.pool.takeRoom(ctx, bytes)
		}
		return func(ok bool) {
			own.giveBack()
			if !ok {
				r.giveBack()
			}
		}
	}
}

// shareFor counts a stream among those that read ahead, and returns how much each may hold.
// Even a lone stream leaves some room, so that the next need not wait for it.
func (p *Pool) shareFor(st *stream) int64 {
	if st.lastRead.Sub(p.swept) > time.Second {
		p.swept = st.lastRead
		for other := range p.streams {
			if st.lastRead.Sub(other.lastRead) > idleAfter {
				p.retire(other)
			}
		}
	}
	p.streams[st] = struct{}{}
	return min(p.maxAhead/int64(len(p.streams)), p.maxAhead/10*9)
}

func (p *Pool) hasRoom(st *stream, size, share int64) bool {
	return st.heldBytes+size <= share && p.aheadBytes+size <= p.maxAhead
}

// hold keeps a buffer in memory until the stream has passed it.
func (p *Pool) hold(st *stream, buf *buffer) {
	p.unkeep(buf)
	buf.holder = st
	st.held = append(st.held, buf)
	st.heldBytes += buf.size()
	if !buf.ahead {
		buf.ahead = true
		p.aheadBytes += buf.size()
	}
}

// releaseBefore lets go of the stream's buffers that end by an offset.
func (p *Pool) releaseBefore(st *stream, offset int64) {
	for len(st.held) > 0 && st.held[0].end <= offset {
		buf := st.held[0]
		st.held = slices.Delete(st.held, 0, 1)
		st.heldBytes -= buf.size()
		buf.holder = nil
		p.keep(buf)
	}
}

// retire takes a stream's window away. It can earn another.
func (p *Pool) retire(st *stream) {
	p.releaseBefore(st, math.MaxInt64)
	st.window = 0
	st.frontier = 0
	delete(p.streams, st)
}

// keep moves a buffer to the share of those that were read last, once it is fetched and no stream holds it.
func (p *Pool) keep(buf *buffer) {
	if !buf.fetched || buf.holder != nil {
		return
	}
	if buf.ahead {
		buf.ahead = false
		p.aheadBytes -= buf.size()
	}
	if buf.body.closed {
		buf.body.forget(buf)
	}
	if !buf.body.has(buf) {
		return
	}
	buf.kept = p.kept.PushBack(buf)
	p.keptBytes += buf.size()
	for p.keptBytes > p.maxKept && p.kept.Len() > 1 {
		oldest := p.kept.Front().Value.(*buffer)
		p.unkeep(oldest)
		oldest.body.forget(oldest)
	}
}

func (p *Pool) unkeep(buf *buffer) {
	if buf.kept != nil {
		p.kept.Remove(buf.kept)
		p.keptBytes -= buf.size()
		buf.kept = nil
	}
}

func (p *Pool) touch(buf *buffer) {
	if buf.kept != nil {
		p.kept.MoveToBack(buf.kept)
	}
}

// indexCache holds checked indexes of chunks, by their hash. When it is full it forgets some at random.
type indexCache struct {
	mu          sync.Mutex
	byHash      map[string][]byte
	size, limit int64
}

// indexOverhead is about what an entry takes beside its index.
const indexOverhead = 128

func (c *indexCache) get(hash []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byHash[string(hash)]
}

func (c *indexCache) put(hash, index []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byHash == nil {
		c.byHash = map[string][]byte{}
	}
	if c.byHash[string(hash)] != nil {
		return
	}
	c.byHash[string(hash)] = index
	c.size += int64(len(index)) + indexOverhead
	for hash, index := range c.byHash {
		if c.size <= c.limit {
			break
		}
		delete(c.byHash, hash)
		c.size -= int64(len(index)) + indexOverhead
	}
}
