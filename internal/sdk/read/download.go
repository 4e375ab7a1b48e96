package read

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/transfer"
)

const (
	// segmentsAtOnce bounds the requests for one buffer of a fragmented file.
	segmentsAtOnce = 16
	// maxSegments bounds the parts that are held for one buffer. Each has signed requests, and may be of a single byte.
	maxSegments = api.MaxParts
)

// zeros is what holes are read from.
var zeros [256 << 10]byte

// segment is as much of one part of a file as lies in a buffer.
type segment struct {
	offset, end int64
	// It is dropped once it has been fetched. It is nil from the start for the rest of a fragmented buffer.
	part *api.Part

	done chan struct{} // It is closed once the fields below are set.
	data []byte        // It is nil for a hole.
	err  error
	// If sum is not nil, the data is a range of that imported object, and begins at objectOffset there.
	sum          *objectSum
	objectOffset int64
}

// locateSome returns the segments that make up a range of the file.
// If they are too many, the last is for all the rest, and has no part.
func (b *body) locateSome(offset, end int64) ([]*segment, error) {
	var parts []*api.Part
	if offset == 0 && end == min(jumpBytes, b.size) {
		parts = b.head
	}
	var segments []*segment
	for offset < end {
		if len(segments) == maxSegments {
			return append(segments, &segment{offset: offset, end: end, done: make(chan struct{})}), nil
		}
		part := partAt(parts, offset)
		if part == nil {
			var err error
			parts, err = b.locate(b.ctx, offset, end-offset)
			if err != nil {
				return nil, err
			}
			continue
		}
		g := &segment{
			offset: offset, end: min(end, int64(part.Offset+part.Size)), part: part, done: make(chan struct{}),
		}
		segments = append(segments, g)
		offset = g.end
	}
	return segments, nil
}

// locate asks a server for the parts of a range of the file.
func (b *body) locate(ctx context.Context, offset, length int64) ([]*api.Part, error) {
	content, err := b.source.read(ctx, offset, length)
	if err != nil {
		return nil, err
	}
	if partAt(content.Parts, offset) == nil {
		return nil, conn.Malformed()
	}
	return content.Parts, nil
}

func partAt(parts []*api.Part, offset int64) *api.Part {
	for _, part := range parts {
		if start := int64(part.Offset); wellFormed(part) && start <= offset && offset-start < int64(part.Size) {
			return part
		}
	}
	return nil
}

func wellFormed(part *api.Part) bool {
	if max(part.Offset, part.Size, part.ObjectOffset) > api.MaxFile {
		return false
	}
	if part.Get == nil {
		return len(part.Data) == 0 || uint64(len(part.Data)) == part.Size
	}
	const maxObjectPart = 5 << 30 // An imported object, or a chunk in an older tree, may be over api.MaxChunk.
	return max(part.Size, part.Before, part.After, part.Index.GetSize()) <= maxObjectPart
}

// downloadAll fetches what locateSome has returned, and returns the first failure.
func (b *body) downloadAll(segments []*segment, r *room) error {
	last := len(segments) - 1
	rest := segments[last]
	if rest.part != nil {
		return b.downloadParts(segments, r)
	}
	defer close(rest.done)
	rest.err = b.downloadParts(segments[:last], r)
	if rest.err == nil {
		rest.data, rest.err = b.gather(rest.offset, rest.end, r)
	}
	return rest.err
}

// gather returns the bytes of a range, which it locates and fetches a few parts at a time.
func (b *body) gather(start, end int64, r *room) ([]byte, error) {
	data := make([]byte, end-start)
	for offset := start; offset < end; {
		segments, err := b.locateSome(offset, end)
		if err != nil {
			return nil, err
		}
		segments = segments[:min(len(segments), maxSegments)]
		if err := b.downloadParts(segments, r); err != nil {
			return nil, err
		}
		for _, g := range segments {
			copy(data[g.offset-start:], g.data)
			offset = g.end
		}
	}
	return data, nil
}

// downloadParts fetches segments that have parts. Those that lie in the same range of an object share one GET.
func (b *body) downloadParts(segments []*segment, r *room) error {
	var sharers [][]*segment
	places := map[fetchKey]int{}
	for _, g := range segments {
		key := keyOf(g.part)
		if _, found := places[key]; !found {
			places[key] = len(sharers)
			sharers = append(sharers, nil)
		}
		sharers[places[key]] = append(sharers[places[key]], g)
	}
	var group errgroup.Group
	group.SetLimit(segmentsAtOnce)
	for _, same := range sharers {
		group.Go(func() (failure error) {
			first := same[0].part
			download := sync.OnceValues(func() ([]byte, error) { return b.download(first, r) })
			for _, g := range same {
				g.data, g.err = b.bytesOf(g, download)
				g.sum = b.sumOf(g.part)
				g.objectOffset = int64(g.part.ObjectOffset+g.part.Before) + g.offset - int64(g.part.Offset)
				g.part = nil
				failure = cmp.Or(failure, g.err)
				close(g.done)
			}
			return failure
		})
	}
	return group.Wait()
}

// fetchKey is the same for parts that are fetched and checked alike, and zero for those that need no fetch.
type fetchKey struct {
	object, sha256, index, etag string
	offset, size                uint64
}

func keyOf(part *api.Part) fetchKey {
	if part.Get == nil {
		return fetchKey{}
	}
	return fetchKey{
		object: transfer.ObjectOf(part.Get), sha256: string(part.Sha256),
		index: string(part.Index.GetSha256()), etag: part.Etag,
		offset: part.ObjectOffset, size: part.Before + part.Size + part.After,
	}
}

// bytesOf returns the bytes of a segment, from the nearest place that has them.
// Download returns the range that its part names.
func (b *body) bytesOf(g *segment, download func() ([]byte, error)) ([]byte, error) {
	part := g.part
	data := part.Data
	if recent, ok := b.reader.Recent(part); ok {
		data = recent
	} else if part.Get != nil {
		fetched, err := download()
		if err != nil {
			return nil, err
		}
		data = fetched[part.Before:][:part.Size]
	}
	if len(data) == 0 {
		return nil, nil
	}
	data = data[g.offset-int64(part.Offset):][:g.end-g.offset]
	if fetched := int(part.Before + part.Size + part.After); fetched-len(data) > len(data)/8 {
		return bytes.Clone(data), nil // The pool counts only these bytes, so the rest must not stay in memory.
	}
	return data, nil
}

// download returns the checked range that a part names, from the disk cache or the store.
func (b *body) download(part *api.Part, r *room) ([]byte, error) {
	cache := b.reader.Cache
	b.reader.prefetcher.await(b.ctx, part)
	if data, ok := cache.get(part); ok {
		if part.Offset > 0 { // Many who open a large file want only its head.
			b.learnAround(int64(part.Offset))
		}
		return data, nil
	}
	if r != nil && hashed(part) { // Only a fetch on demand has room.
		b.reader.noteMiss(b.scopes)
	}
	data, index, err := b.fromStore(part, r)
	if err != nil {
		return nil, err
	}
	cache.put(part, data, index)
	return data, nil
}

// fromStore fetches and checks the range that a part names. If that takes an index, the two are fetched side by side.
func (b *body) fromStore(part *api.Part, r *room) (data, index []byte, err error) {
	size := int64(part.Before + part.Size + part.After)
	t := transfer.Request{
		Signed: part.Get, Sign: b.signer(part, (*api.Part).GetGet), Admit: r.admit(size),
		Offset: int64(part.ObjectOffset), Size: size, SHA256: part.Sha256, ETag: part.Etag,
		RangeOfMD5: func(objectSize int64) { b.expectSum(part, objectSize) },
	}
	if len(part.Sha256) == 0 && part.Index == nil && part.Etag == "" {
		t.FirstETag = func(etag string) string {
			first, _ := b.etags.LoadOrStore(transfer.ObjectOf(part.Get), etag)
			return first.(string)
		}
	}
	if part.Index == nil {
		data, err = b.flow.Get(b.ctx, t)
		return data, nil, err
	}

	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	var fetched []byte
	var indexErr error
	indexed := make(chan struct{})
	go func() {
		defer close(indexed)
		fetched, indexErr = b.indexOf(ctx, part)
		if indexErr != nil {
			cancel()
		}
	}()
	t.Index = func() ([]byte, error) {
		<-indexed
		return fetched, indexErr
	}
	data, err = b.flow.Get(ctx, t)
	if err != nil && ctx.Err() == nil {
		return nil, nil, err
	}
	<-indexed
	return data, fetched, cmp.Or(indexErr, err)
}

// indexOf returns the checked index of a part's chunk.
func (b *body) indexOf(ctx context.Context, part *api.Part) ([]byte, error) {
	if index := b.pool.indexes.get(part.Index.Sha256); index != nil {
		return index, nil
	}
	index, err := b.flow.Get(ctx, transfer.Request{
		Signed: part.Index.Get, Size: int64(part.Index.Size), SHA256: part.Index.Sha256,
		Sign: b.signer(part, func(again *api.Part) *api.SignedRequest { return again.GetIndex().GetGet() }),
	})
	if err != nil {
		return nil, err
	}
	b.pool.indexes.put(part.Index.Sha256, index)
	return index, nil
}

// signer returns a function that asks a server for a part again, and picks one of its requests.
func (b *body) signer(
	part *api.Part, pick func(*api.Part) *api.SignedRequest,
) func(context.Context) (*api.SignedRequest, error) {
	return func(ctx context.Context) (*api.SignedRequest, error) {
		parts, err := b.locate(ctx, int64(part.Offset), int64(part.Size))
		if err != nil {
			return nil, err
		}
		again := partAt(parts, int64(part.Offset))
		if again.Offset != part.Offset || again.Size != part.Size || pick(again) == nil {
			return nil, conn.Malformed()
		}
		return pick(again), nil
	}
}
