package fsck

import (
	"context"
	"sync"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// Checkpoints write depth first, so a block's neighbours are wanted next, and packs are read a page at a time.
	pageSize = 256 << 10
	maxPages = 4 * parallel
)

type page struct {
	key    string
	offset uint32
}

// reading is a page that has been asked for. Its data is nil if it could not be had.
type reading struct {
	done chan struct{}
	data []byte
}

// pages is what has been read of packs lately, first in, first out. A page is much used for
// a moment and then never again, so a cache that favours the much used would keep the wrong ones.
type pages struct {
	mu    sync.Mutex
	held  map[page]*reading
	order []page
}

// get returns a page, which the first to ask for it loads.
func (ps *pages) get(p page, load func() []byte) []byte {
	r, first := ps.join(p)
	if first {
		r.data = load()
		close(r.done)
	}
	<-r.done
	return r.data
}

func (ps *pages) join(p page) (r *reading, first bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if r = ps.held[p]; r != nil {
		return r, false
	}
	if len(ps.order) == maxPages {
		delete(ps.held, ps.order[0])
		ps.order = ps.order[1:]
	}
	r = &reading{done: make(chan struct{})}
	ps.held[p], ps.order = r, append(ps.order, p)
	return r, true
}

// paged makes one try at the bytes of a block. The caller's hash says whether it worked.
func (c *check) paged(ctx context.Context, key string, at place, length uint32) (stored []byte) {
	for from := at.offset; len(stored) < int(length); from = at.offset + uint32(len(stored)) {
		start := from - from%pageSize
		data := c.pages.get(page{key, start}, func() []byte {
			r := objstore.Range{Offset: int64(start), Length: min(pageSize, int64(at.size)-int64(start))}
			ctx, cancel := context.WithTimeout(ctx, c.timeout)
			defer cancel()
			data, _ := c.get(ctx, key, r)
			return data
		})
		if len(data) <= int(from-start) {
			return nil
		}
		data = data[from-start:]
		stored = append(stored, data[:min(len(data), int(length)-len(stored))]...)
	}
	return stored
}
