package read

// A buffer is a range of the file that was asked of a server in one go, and a segment is one part of the answer.
// If a buffer has very many parts, its last segment stands for all but the first few.
// A stream is a series of reads that each begin about where the last ended. A read that belongs to no stream gets
// little more than it asks for. A stream has a window fetched ahead of it, which grows only when the reader has
// to wait. So a slow reader takes little memory, and a fast one has many requests under way.
//
// Invariants:
//   - The buffers of a body are sorted, and do not overlap.
//   - Each is counted in one of the pool's three shares: a stream holds it, it is being fetched for a read, or it is
//     kept.
//   - The pool's mutex guards the buffers and streams of all its bodies. Nobody waits while holding it.
//   - A buffer that fails is forgotten, so only those who were waiting for it see the error.

import (
	"container/list"
	"context"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

const (
	// A read that jumps is given jumpBytes, since a second request would cost ten times as long as those bytes do.
	// One of under pointRead bytes is taken to want no more, as a database's does.
	jumpBytes = 256 << 10
	pointRead = 16 << 10
	// maxDemand is the most that is fetched for a read outside a window. A file no larger is fetched whole.
	maxDemand = 1 << 20
	// maxBuffer is the size of a usual chunk, which then takes one request.
	maxBuffer = 8 << 20
	// A store sends each answer at a fixed rate, so the same memory moves more in smaller requests.
	// Streams that have to share the pool therefore go down to crowdedBuffer.
	crowdedBuffer = 2 << 20

	// A stream gets a window once it has read streamAfter bytes. The window grows
	// by windowGrowth at each wait, up to windowPerByte times what the stream has read.
	streamAfter   = 1 << 20
	windowGrowth  = 4
	windowPerByte = 8
	// The kernel sends reads side by side, so they may be out of order by up to maxDisorder.
	maxDisorder = 8 << 20
	maxStreams  = 16 // in one file
)

// body fetches the bytes of one large file.
type body struct {
	ctx    context.Context
	cancel context.CancelFunc
	reader *Reader
	flow   *transfer.Flow
	source *source
	size   int64
	pool   *Pool
	head   []*api.Part // These came with the open, and hold the first jumpBytes.
	// narrowed, unless 0, is the end of a range that is wanted whole.
	narrowed int64
	// If misses are to prefetch, scopes has the file and then the directories above it.
	scopes []scope

	// For each referenced object that has none of its own, this has the ETag that its first range came with.
	etags sync.Map
	// This has an *objectSum for each referenced object that comes in ranges, and whose ETag is its MD5.
	sums sync.Map

	layout layout
	warm   bool // The layout led to the last buffer in the disk cache, where a second request costs little.

	buffers []*buffer
	streams []*stream // The one that was read last comes last.
	closed  bool
}

// buffer is a range of a file that is in memory, or on its way.
type buffer struct {
	body        *body
	offset, end int64
	room        *room // It is set if the buffer is fetched on demand.

	located  chan struct{} // It is closed once the next two fields are set.
	segments []*segment
	err      error

	fetched bool
	holder  *stream
	ahead   bool // It counts in the share for windows. That outlasts its holder while it is being fetched.
	kept    *list.Element
}

func (buf *buffer) size() int64 { return buf.end - buf.offset }

// stream is one reader's way through a file.
type stream struct {
	position int64 // The furthest read ends here, though it may still be waiting.
	run      int64 // So many bytes have been read to get there.
	window   int64
	frontier int64 // All up to here has been asked for.
	lastRead time.Time

	held      []*buffer // These were fetched for it, and it has not passed them.
	heldBytes int64
}

// advance notes a read. Bytes that it skips, or reads again, do not lengthen the run.
func (st *stream) advance(offset, end int64) {
	if end > st.position {
		st.run += end - max(offset, st.position)
		st.position = end
	}
}

// from returns some of the bytes from offset on, and none from until on. The caller is going to need all between.
func (b *body) from(ctx context.Context, least time.Duration, offset, until int64) ([]byte, error) {
	buf, st := b.want(offset, max(until, b.narrowed))
	data, waited, err := buf.wait(ctx, least, offset)
	if err != nil {
		return nil, err
	}
	data = data[:min(int64(len(data)), until-offset)]

	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	st.advance(offset, offset+int64(len(data)))
	if waited && st.run >= streamAfter {
		st.window = min(max(st.window, streamAfter)*windowGrowth, st.run*windowPerByte, b.pool.maxAhead)
	}
	b.pool.releaseBefore(st, offset+int64(len(data)))
	return data, nil
}

// want returns the buffer that holds offset, and the stream that the read belongs to. It starts what fetches are due.
func (b *body) want(offset, until int64) (*buffer, *stream) {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	st := b.streamAt(offset)
	run := st.run
	st.advance(offset, min(until, offset+maxDemand)) // The next read may come before this one is answered.
	if !b.closed && (st.window > 0 || until-offset > maxDemand) {
		b.readAhead(st, offset, until)
	}
	i, found := b.search(offset)
	if found {
		b.pool.touch(b.buffers[i])
		return b.buffers[i], st
	}
	start := offset - offset%api.PieceSize
	buf := b.insert(i, start, b.demandEnd(run, offset, until-offset))
	go b.fetchOnDemand(buf)
	return buf, st
}

// demandEnd returns how far to fetch for a read that no window covers, after a run of so many bytes.
func (b *body) demandEnd(run, offset, length int64) int64 {
	switch {
	case b.narrowed > 0:
		// The length is that of the range, and nothing beyond it is wanted.
	case b.warm && run == 0:
	case offset == 0 && b.size <= maxDemand:
		length = b.size
	case offset == 0 || run == 0 && length >= pointRead:
		length = max(length, jumpBytes)
	default:
		length = max(length, min(run/2, jumpBytes))
	}
	return roundUp(offset+min(length, maxDemand), api.PieceSize)
}

// streamAt returns the longest stream that a read continues, or else a new one.
func (b *body) streamAt(offset int64) *stream {
	var best *stream
	for _, st := range b.streams {
		distance := max(offset-st.position, st.position-offset)
		if distance <= min(st.run, maxDisorder) && (best == nil || st.run > best.run) {
			best = st
		}
	}
	if best == nil {
		best = &stream{position: offset}
	}
	b.streams = slices.DeleteFunc(b.streams, func(st *stream) bool { return st == best })
	if len(b.streams) == maxStreams {
		b.pool.retire(b.streams[0])
		b.streams = slices.Delete(b.streams, 0, 1)
	}
	b.streams = append(b.streams, best)
	best.lastRead = time.Now()
	return best
}

// readAhead starts fetching a stream's window, and all before until, as far as its share of the pool allows.
func (b *body) readAhead(st *stream, offset, until int64) {
	share := b.pool.shareFor(st)
	// Several buffers to a window keep requests under way while one buffer is being read.
	size := min(max(st.window/4, 2*(until-offset)), share/4, max(share/16, crowdedBuffer), maxBuffer)
	size = 1 << (bits.Len64(uint64(max(size, api.PieceSize))) - 1)
	limit := until
	if b.narrowed == 0 && st.window > 0 {
		limit = roundUp(max(until, offset+st.window), size)
	}
	limit = min(roundUp(limit, api.PieceSize), b.size)

	st.frontier = max(st.frontier, offset-offset%api.PieceSize)
	for st.frontier < limit {
		i, found := b.search(st.frontier)
		if found {
			if b.buffers[i].holder == nil && b.pool.hasRoom(st, b.buffers[i].size(), share) {
				b.pool.hold(st, b.buffers[i])
			}
			st.frontier = b.buffers[i].end
			continue
		}
		end := min(roundUp(st.frontier+1, size), limit)
		if !b.pool.hasRoom(st, end-st.frontier, share) {
			return
		}
		buf := b.insert(i, st.frontier, end)
		b.pool.hold(st, buf)
		st.frontier = buf.end
		go b.fetch(buf)
	}
}

// search returns the index of the buffer that holds offset, or of the place for one.
func (b *body) search(offset int64) (i int, found bool) {
	i = sort.Search(len(b.buffers), func(i int) bool { return b.buffers[i].end > offset })
	return i, i < len(b.buffers) && b.buffers[i].offset <= offset
}

// insert makes a buffer at a place that search has found. It ends early if it meets the next.
func (b *body) insert(i int, offset, end int64) *buffer {
	end = min(end, b.size)
	if i < len(b.buffers) {
		end = min(end, b.buffers[i].offset)
	}
	buf := &buffer{body: b, offset: offset, end: end, located: make(chan struct{})}
	b.buffers = slices.Insert(b.buffers, i, buf)
	return buf
}

func (b *body) has(buf *buffer) bool {
	i, found := b.search(buf.offset)
	return found && b.buffers[i] == buf
}

func (b *body) forget(buf *buffer) {
	if b.has(buf) {
		i, _ := b.search(buf.offset)
		b.buffers = slices.Delete(b.buffers, i, i+1)
	}
}

// fetchOnDemand fetches a buffer once the pool has room.
func (b *body) fetchOnDemand(buf *buffer) {
	buf.room = b.pool.takeRoom(b.ctx, buf.size())
	defer buf.room.giveBack()
	b.fetch(buf)
}

func (b *body) fetch(buf *buffer) {
	buf.segments, buf.err = b.cached(buf.offset, buf.end)
	warm := buf.segments != nil
	if !warm && buf.err == nil {
		buf.segments, buf.err = b.locateSome(buf.offset, buf.end)
	}
	close(buf.located)
	complete := warm || (buf.err == nil && b.downloadAll(buf.segments, buf.room) == nil)

	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.warm = warm
	buf.fetched = true
	if !complete {
		b.forget(buf)
	}
	b.pool.keep(buf)
}

// wait returns the bytes from offset to the end of a segment, and whether they had yet to come.
func (buf *buffer) wait(ctx context.Context, least time.Duration, offset int64) (data []byte, waited bool, err error) {
	g, waited, err := buf.segmentAt(ctx, least, offset)
	if err != nil {
		return nil, waited, err
	}
	if g.data == nil {
		return zeros[:min(int64(len(zeros)), g.end-offset)], waited, nil
	}
	if err := buf.body.checkSum(ctx, least, g); err != nil {
		return nil, waited, err
	}
	return g.data[offset-g.offset:], waited, nil
}

// segmentAt returns the segment that holds an offset, once that has been fetched, and whether it had yet to come.
func (buf *buffer) segmentAt(
	ctx context.Context, least time.Duration, offset int64,
) (_ *segment, waited bool, _ error) {
	waited = pending(buf.located)
	if err := buf.body.flow.Await(ctx, least, buf.located); err != nil {
		return nil, waited, err
	}
	if buf.err != nil {
		buf.abandon()
		return nil, waited, buf.err
	}
	g := buf.segments[sort.Search(len(buf.segments), func(i int) bool { return buf.segments[i].end > offset })]
	waited = waited || pending(g.done)
	if err := buf.body.flow.Await(ctx, least, g.done); err != nil {
		return nil, waited, err
	}
	if g.err != nil {
		buf.abandon()
		return nil, waited, g.err
	}
	return g, waited, nil
}

// abandon makes sure that a reader who tries again after an error gets a new fetch.
func (buf *buffer) abandon() {
	buf.body.pool.mu.Lock()
	defer buf.body.pool.mu.Unlock()
	buf.body.forget(buf)
}

// close gives the body's memory back to the pool.
func (b *body) close() {
	b.cancel()
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.closed = true
	for _, buf := range b.buffers {
		b.pool.unkeep(buf)
	}
	b.buffers = nil
	for _, st := range b.streams {
		b.pool.retire(st)
	}
}

// pending reports whether a channel has yet to be closed.
func pending(done <-chan struct{}) bool {
	select {
	case <-done:
		return false
	default:
		return true
	}
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }
