package client

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

// segmentsAtOnce bounds the requests for one buffer of a fragmented file.
const segmentsAtOnce = 16

// zeros is what holes are read from.
var zeros [256 << 10]byte

// segment is as much of one part of a file as lies in a buffer.
type segment struct {
	offset, end int64
	part        *api.Part // It is dropped once it has been fetched.

	done chan struct{} // It is closed once the next two fields are set.
	data []byte        // It is nil for a hole.
	err  error
}

// locateAll returns the segments that make up a range of the file.
func (b *body) locateAll(offset, end int64) ([]*segment, error) {
	var parts []*api.Part
	if offset == 0 && end == min(jumpBytes, b.size) {
		parts = b.head
	}
	var segments []*segment
	for offset < end {
		part := partAt(parts, offset)
		if part == nil {
			var err error
			parts, err = b.locate(b.ctx, offset, end-offset)
			if err != nil {
				return nil, err
			}
			continue
		}
		g := &segment{offset: offset, end: min(end, int64(part.Offset+part.Size)), part: part, done: make(chan struct{})}
		segments = append(segments, g)
		offset = g.end
	}
	return segments, nil
}

// locate asks a server for the parts of a range of the file.
func (b *body) locate(ctx context.Context, offset, length int64) ([]*api.Part, error) {
	content, err := b.view.read(ctx, b.path, offset, length)
	if err != nil {
		return nil, err
	}
	if partAt(content.Parts, offset) == nil {
		return nil, errMalformed()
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
	return max(part.Size, part.Before, part.After, part.Index.GetSize()) <= api.MaxChunk
}

// downloadAll fetches the segments of a buffer, and reports whether it got them all.
func (b *body) downloadAll(buf *buffer) bool {
	var group errgroup.Group
	group.SetLimit(segmentsAtOnce)
	for _, g := range buf.segments {
		group.Go(func() error {
			defer close(g.done)
			g.data, g.err = b.bytesOf(g)
			g.part = nil
			return g.err
		})
	}
	return group.Wait() == nil
}

func (b *body) bytesOf(g *segment) ([]byte, error) {
	part := g.part
	data := part.Data
	if part.Get != nil {
		var err error
		data, err = b.download(part)
		if err != nil {
			return nil, err
		}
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

// download returns the checked bytes of a part, from the nearest place that has them.
func (b *body) download(part *api.Part) ([]byte, error) {
	link := b.view.client.link
	if data, ok := link.recent.readPart(part); ok {
		return data, nil
	}
	data, ok := link.config.DiskCache.get(part)
	if !ok {
		var index []byte
		var err error
		data, index, err = b.fromStore(part)
		if err != nil {
			return nil, err
		}
		link.config.DiskCache.put(part, data, index)
	}
	return data[part.Before:][:part.Size], nil
}

// fromStore fetches and checks the range that a part names. If that takes an index, the two are fetched side by side.
func (b *body) fromStore(part *api.Part) (data, index []byte, err error) {
	link := b.view.client.link
	t := transfer{
		method: http.MethodGet, signed: part.Get, sign: b.signer(part, (*api.Part).GetGet),
		offset: int64(part.ObjectOffset), size: int64(part.Before + part.Size + part.After), sha256: part.Sha256, etag: part.Etag,
	}
	if part.Index == nil {
		data, err = link.get(b.ctx, t)
		return data, nil, err
	}

	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	t.index = sync.OnceValues(func() ([]byte, error) { return b.indexOf(ctx, part) })
	var indexFailed atomic.Bool
	go func() {
		if _, err := t.index(); err != nil && ctx.Err() == nil {
			indexFailed.Store(true)
			cancel()
		}
	}()
	data, err = link.get(ctx, t)
	if err != nil && !indexFailed.Load() {
		return nil, nil, err
	}
	index, err = t.index()
	return data, index, err
}

// indexOf returns the checked index of a part's chunk.
func (b *body) indexOf(ctx context.Context, part *api.Part) ([]byte, error) {
	if index := b.pool.indexes.get(part.Index.Sha256); index != nil {
		return index, nil
	}
	index, err := b.view.client.link.get(ctx, transfer{
		method: http.MethodGet, signed: part.Index.Get, size: int64(part.Index.Size), sha256: part.Index.Sha256,
		sign: b.signer(part, func(again *api.Part) *api.SignedRequest { return again.GetIndex().GetGet() }),
	})
	if err != nil {
		return nil, err
	}
	b.pool.indexes.put(part.Index.Sha256, index)
	return index, nil
}

// signer returns a function that asks a server for a part again, and picks one of its requests.
func (b *body) signer(part *api.Part, pick func(*api.Part) *api.SignedRequest) func(context.Context) (*api.SignedRequest, error) {
	return func(ctx context.Context) (*api.SignedRequest, error) {
		parts, err := b.locate(ctx, int64(part.Offset), int64(part.Size))
		if err != nil {
			return nil, err
		}
		again := partAt(parts, int64(part.Offset))
		if again.Offset != part.Offset || again.Size != part.Size || pick(again) == nil {
			return nil, errMalformed()
		}
		return pick(again), nil
	}
}
