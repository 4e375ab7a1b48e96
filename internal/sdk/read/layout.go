package read

import (
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

// The disk cache files pieces by their object, and only a server knows which objects hold a range of a file. To ask
// takes several times as long as the disk does. So once a read has found its bytes in the cache, the body learns the
// chunks of the whole region around it, and looks there first for later reads. Each of those still has a server check its
// token, but that signs nothing, and is done while the disk is read.

const (
	// regionBytes is 32 usual chunks, which a server signs in under a millisecond.
	regionBytes = 256 << 20
	// maxRegions bounds a file's layout to a few MiB, however fragmented it is.
	maxRegions = 64
)

// layout is what a body has learned of where its bytes lie.
type layout struct {
	mu      sync.Mutex
	regions map[int64]*region // These are by their offset.
}

type region struct {
	parts []*api.Part // These have an Index, and no signatures.
}

// learnAround asks for the region that holds an offset, in the background, unless that has been done already.
func (b *body) learnAround(offset int64) {
	l, start := &b.layout, offset-offset%regionBytes
	l.mu.Lock()
	defer l.mu.Unlock()
	if b.size <= maxDemand || l.regions[start] != nil {
		return
	}
	if l.regions == nil || len(l.regions) == maxRegions {
		l.regions = map[int64]*region{}
	}
	r := new(region)
	l.regions[start] = r
	go func() {
		parts, err := b.locate(b.ctx, start, min(regionBytes, b.size-start))
		l.mu.Lock()
		defer l.mu.Unlock()
		if err != nil {
			delete(l.regions, start) // The next hit tries again.
		}
		for _, part := range parts {
			if wellFormed(part) && part.Get != nil && (part.Index != nil || len(part.IndexSha256) > 0) {
				r.parts = append(r.parts, unsigned(part))
			}
		}
	}()
}

// unsigned returns what the cache needs to know of a part of a chunk that has an index.
func unsigned(part *api.Part) *api.Part {
	index := &api.Index{Size: part.Index.GetSize(), Sha256: part.Index.GetSha256()}
	after := part.After
	if part.Index == nil {
		object := part.Before + part.Size + part.After
		index = &api.Index{Size: object - chunkSizeOf(object), Sha256: part.IndexSha256}
		after -= min(after, index.Size)
	}
	return &api.Part{
		Offset: part.Offset, Size: part.Size, ObjectOffset: part.ObjectOffset, Before: part.Before, After: after,
		Get: &api.SignedRequest{Url: strings.Clone(transfer.ObjectOf(part.Get))}, Index: index,
	}
}

// piecesAt returns a part for the pieces of one chunk that hold the bytes from offset on, up to end at most, or nil.
func (l *layout) piecesAt(offset, end int64) *api.Part {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.regions[offset-offset%regionBytes]
	if r == nil {
		return nil
	}
	part := partAt(r.parts, offset)
	if part == nil {
		return nil
	}
	size := min(uint64(end), part.Offset+part.Size) - uint64(offset)
	first := part.Before + uint64(offset) - part.Offset // This and last count from the start of the part's range.
	last := min(uint64(roundUp(int64(first+size), api.PieceSize)), part.Before+part.Size+part.After)
	before := first % api.PieceSize
	return &api.Part{
		Offset: uint64(offset), Size: size, Before: before, After: last - first - size,
		ObjectOffset: part.ObjectOffset + first - before, Get: part.Get, Index: part.Index,
	}
}

// cached returns the finished segments of a range, or nil unless the layout leads to all of it in the disk cache.
func (b *body) cached(offset, end int64) ([]*segment, error) {
	if !b.reader.Cache.mayHave(b.layout.piecesAt(offset, end)) {
		return nil, nil
	}
	loaded := make(chan []*segment, 1)
	go func() { loaded <- b.loadCached(offset, end) }()
	_, err := b.source.read(b.ctx, b.size, 0)
	segments := <-loaded
	if err != nil {
		return nil, err
	}
	return segments, nil
}

func (b *body) loadCached(offset, end int64) (segments []*segment) {
	for offset < end {
		part := b.layout.piecesAt(offset, end)
		if part == nil {
			return nil
		}
		fetched, ok := b.reader.Cache.get(part)
		if !ok {
			return nil
		}
		g := &segment{offset: offset, end: offset + int64(part.Size), part: part, done: make(chan struct{})}
		g.data, g.err = b.bytesOf(g, func() ([]byte, error) { return fetched, nil })
		close(g.done)
		segments = append(segments, g)
		offset = g.end
	}
	return segments
}
