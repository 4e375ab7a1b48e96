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
	keptPieces = 2 * aheadPieces
	leastKept  = 3
)

// piece is what one GET fetches: a whole chunk, or a range of a Reference.
type piece struct {
	offset, size int64
	done         chan struct{}
	data         []byte
	err          error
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

// from returns the bytes from offset to the end of its piece.
func (ps *pieces) from(offset int64, sequential bool) ([]byte, error) {
	p, err := ps.want(offset, sequential)
	if err != nil {
		return nil, err
	}
	if <-p.done; p.err != nil {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.cached = slices.DeleteFunc(ps.cached, func(other *piece) bool { return other == p })
		return nil, p.err
	}
	return p.data[offset-p.offset:], nil
}

// want starts fetching the piece at offset, and those after it if the reader
// says that it will go on, or has come from the piece before.
func (ps *pieces) want(offset int64, sequential bool) (*piece, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, err := ps.piece(offset)
	if err != nil {
		return nil, err
	}
	if sequential || ps.wanted > 0 || ps.index(p.offset-1) >= 0 {
		next, limit := p, min(p.end()+aheadBytes, cmp.Or(ps.wanted, int64(ps.entry.Size)))
		for n := 0; n < aheadPieces && next.end() < limit; n++ {
			if next, err = ps.piece(next.end()); err != nil {
				break // the reader will meet it
			}
		}
	}
	ps.evict()
	return p, nil
}

func (ps *pieces) index(offset int64) int {
	return slices.IndexFunc(ps.cached, func(p *piece) bool { return p.offset <= offset && offset < p.end() })
}

func (ps *pieces) evict() {
	var size int64
	for _, p := range ps.cached {
		size += p.size
	}
	for len(ps.cached) > keptPieces || size > keptBytes && len(ps.cached) > leastKept {
		size -= ps.cached[0].size
		ps.cached = slices.Delete(ps.cached, 0, 1)
	}
}

func (ps *pieces) piece(offset int64) (*piece, error) {
	if i := ps.index(offset); i >= 0 {
		p := ps.cached[i]
		ps.cached = append(slices.Delete(ps.cached, i, i+1), p)
		return p, nil
	}
	part := partAt(ps.parts, offset)
	if part == nil {
		parts, err := ps.locate(ps.ctx, offset)
		if err != nil {
			return nil, err
		}
		ps.parts, part = parts, partAt(parts, offset)
	}
	p := ps.fetch(part)
	ps.cached = append(ps.cached, p)
	return p, nil
}

// locate asks a server where the file's parts are, from the one that holds offset on.
func (ps *pieces) locate(ctx context.Context, offset int64) ([]*api.Part, error) {
	content, err := ps.view.read(ctx, ps.path, offset)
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
		if start := int64(part.Offset); part.Size <= api.MaxChunk && 0 <= start && start <= offset && offset-start < int64(part.Size) {
			return part
		}
	}
	return nil
}

// fetch starts the GET of a part.
func (ps *pieces) fetch(part *api.Part) *piece {
	offset := int64(part.Offset)
	t := transfer{method: http.MethodGet, size: int64(part.Size), signed: part.Get, sha256: part.Sha256}
	if t.ranged() {
		t.offset, t.etag = offset, ps.entry.Reference.GetEtag()
	}
	t.sign = func(ctx context.Context) (*api.SignedRequest, error) {
		parts, err := ps.locate(ctx, offset)
		if err != nil {
			return nil, err
		}
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.parts = parts // if this signature had run out, so had its neighbours'
		return partAt(parts, offset).Get, nil
	}
	p := &piece{offset: offset, size: t.size, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.data, p.err = ps.view.client.link.transfers.run(ps.ctx, t)
	}()
	return p
}
