package client

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
)

const (
	// A sequential reader has this much fetched ahead of it, and at least one piece.
	aheadBytes  = 64 << 20
	aheadPieces = 16
	// Beside what is ahead, an open file keeps this much of what was read last.
	keptBytes  = 2 * aheadBytes
	keptPieces = keptBytes / api.PieceSize
	leastKept  = 3
	// A reader that has gone straight on for streamAfter bytes since it last jumped counts as sequential.
	streamAfter = 1 << 20
)

// zeros is what holes are read from.
var zeros [256 << 10]byte

// piece is the bytes of one part of a file.
type piece struct {
	offset, size int64
	run          int64 // The reader had gone straight on for this many bytes when it came to the piece.
	hole         bool
	done         chan struct{}
	data         []byte
	err          error
}

// weight is the memory that the piece takes.
func (p *piece) weight() int64 {
	if p.hole {
		return 0
	}
	return p.size
}

func (p *piece) end() int64 { return p.offset + p.size }

// pieces fetches and caches the body of one large file.
type pieces struct {
	ctx   context.Context
	view  View
	path  string
	entry *Entry
	// wanted, if set, is where a reader that goes straight on will stop.
	wanted int64

	mu     sync.Mutex
	parts  []*api.Part // a run of the file's parts: the latest that a server told of
	cached []*piece    // the most recently wanted last
}

// from returns some of the bytes from offset on. The caller is going to need length of them.
func (ps *pieces) from(offset, length int64, sequential bool) ([]byte, error) {
	p, err := ps.want(offset, length, sequential)
	if err != nil {
		return nil, err
	}
	if <-p.done; p.err != nil {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.cached = slices.DeleteFunc(ps.cached, func(other *piece) bool { return other == p })
		return nil, p.err
	}
	if p.hole {
		return zeros[:min(int64(len(zeros)), p.end()-offset)], nil
	}
	return p.data[offset-p.offset:], nil
}

// want starts fetching the piece at offset, and those after it if the reader says that it will go on, or has
// come a long way. One that has jumped there is given what it needs, and more as it goes straight on.
func (ps *pieces) want(offset, length int64, sequential bool) (*piece, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	run := ps.runTo(offset)
	sequential = sequential || ps.wanted > 0 || run >= streamAfter
	switch {
	case ps.wanted > offset:
		length = ps.wanted - offset
	case sequential || offset == 0:
		length = 0
	default:
		length = max(length, run)
	}
	p, err := ps.piece(offset, length)
	if err != nil {
		return nil, err
	}
	if sequential {
		next, limit := p, min(p.end()+aheadBytes, cmp.Or(ps.wanted, int64(ps.entry.Size)))
		for n := 0; n < aheadPieces && next.end() < limit; n++ {
			if next, err = ps.piece(next.end(), max(0, ps.wanted-next.end())); err != nil {
				break // the reader will meet it
			}
		}
	}
	ps.evict()
	return p, nil
}

// runTo returns how far the reader had gone straight on when it came to the piece that holds offset, or will hold it.
func (ps *pieces) runTo(offset int64) int64 {
	if i := ps.index(offset); i >= 0 {
		return ps.cached[i].run
	}
	if i := ps.index(offset - 1); i >= 0 {
		return ps.cached[i].run + ps.cached[i].size
	}
	return 0
}

func (ps *pieces) index(offset int64) int {
	return slices.IndexFunc(ps.cached, func(p *piece) bool { return p.offset <= offset && offset < p.end() })
}

func (ps *pieces) evict() {
	var size int64
	for _, p := range ps.cached {
		size += p.weight()
	}
	for len(ps.cached) > keptPieces || size > keptBytes && len(ps.cached) > leastKept {
		size -= ps.cached[0].weight()
		ps.cached = slices.Delete(ps.cached, 0, 1)
	}
}

// piece returns the piece that holds offset. A new one holds not much over length bytes, unless that is 0.
func (ps *pieces) piece(offset, length int64) (*piece, error) {
	if i := ps.index(offset); i >= 0 {
		p := ps.cached[i]
		ps.cached = append(slices.Delete(ps.cached, i, i+1), p)
		return p, nil
	}
	part := partAt(ps.parts, offset)
	if part == nil || wasteful(part, offset, length) {
		parts, err := ps.locate(ps.ctx, offset, length)
		if err != nil {
			return nil, err
		}
		ps.parts = parts
		part = partAt(parts, offset)
	}
	p := ps.fetch(part)
	p.run = ps.runTo(offset)
	ps.cached = append(ps.cached, p)
	return p, nil
}

// wasteful reports whether so much of a part lies outside a range that it pays to ask for a smaller one.
func wasteful(part *api.Part, offset, length int64) bool {
	const slack = 2 * api.PieceSize
	before := offset - int64(part.Offset)
	after := int64(part.Size) - before - length
	return part.Get != nil && (before > slack || length > 0 && after > slack)
}

// locate asks a server for the parts of a range of the file.
func (ps *pieces) locate(ctx context.Context, offset, length int64) ([]*api.Part, error) {
	content, err := ps.view.read(ctx, ps.path, offset, length)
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

// fetch starts the GET of a part, if it needs one.
func (ps *pieces) fetch(part *api.Part) *piece {
	p := &piece{offset: int64(part.Offset), size: int64(part.Size), done: make(chan struct{})}
	if part.Get == nil {
		p.data = part.Data
		p.hole = len(part.Data) == 0
		close(p.done)
		return p
	}
	go func() {
		defer close(p.done)
		p.data, p.err = ps.download(part)
	}()
	return p
}

// download fetches and checks the bytes of a part. If that takes an index, the two are fetched side by side.
func (ps *pieces) download(part *api.Part) ([]byte, error) {
	if data, ok := ps.view.client.link.recent.readPart(part); ok {
		return data, nil
	}
	ctx, cancel := context.WithCancel(ps.ctx)
	defer cancel()
	transfers := &ps.view.client.link.transfers
	t := transfer{
		method: http.MethodGet, signed: part.Get, sign: ps.signer(part, (*api.Part).GetGet),
		offset: int64(part.ObjectOffset), size: int64(part.Before + part.Size + part.After), sha256: part.Sha256, etag: part.Etag,
	}
	indexFailed := make(chan error, 1)
	if index := part.Index; index != nil {
		sign := ps.signer(part, func(again *api.Part) *api.SignedRequest { return again.GetIndex().GetGet() })
		t.index = sync.OnceValues(func() ([]byte, error) {
			return transfers.run(ctx, transfer{method: http.MethodGet, signed: index.Get, sign: sign, size: int64(index.Size), sha256: index.Sha256})
		})
		go func() {
			if _, err := t.index(); err != nil && ctx.Err() == nil {
				indexFailed <- err
				cancel()
			}
		}()
	}
	data, err := transfers.run(ctx, t)
	if err == nil {
		return data[part.Before:][:part.Size], nil
	}
	select {
	case err = <-indexFailed:
	default:
	}
	return nil, err
}

// signer returns a function that asks a server for a part again, and picks one of its requests.
func (ps *pieces) signer(part *api.Part, pick func(*api.Part) *api.SignedRequest) func(context.Context) (*api.SignedRequest, error) {
	return func(ctx context.Context) (*api.SignedRequest, error) {
		parts, err := ps.locate(ctx, int64(part.Offset), int64(part.Size))
		if err != nil {
			return nil, err
		}
		again := partAt(parts, int64(part.Offset))
		if again.Offset != part.Offset || again.Size != part.Size || pick(again) == nil {
			return nil, errMalformed()
		}
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.parts = nil // if this signature had run out, so had its neighbours'
		return pick(again), nil
	}
}
