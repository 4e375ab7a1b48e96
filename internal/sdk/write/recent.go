package write

import (
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	recentFor    = time.Minute
	recentPages  = 512 << 20 / spoolPageSize
	recentChunks = 2048
)

// Recent holds on to the spooled bytes of chunks that were just stored.
// The store may hide a fresh chunk, and a pipeline's next step reads it at once.
type Recent struct {
	mu     sync.Mutex
	chunks []*recentUpload // Oldest first.
	pages  int
}

type recentUpload struct {
	chunk  *api.Chunk
	bytes  spooled
	expiry *time.Timer
}

func (r *Recent) add(chunk *api.Chunk, bytes spooled) {
	bytes.hold()
	c := &recentUpload{chunk: chunk, bytes: bytes}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chunks = append(r.chunks, c)
	r.pages += len(bytes)
	c.expiry = time.AfterFunc(recentFor, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for slices.Contains(r.chunks, c) {
			r.dropOldest()
		}
	})
	for r.pages > recentPages || len(r.chunks) > recentChunks {
		r.dropOldest()
	}
}

func (r *Recent) dropOldest() {
	c := r.chunks[0]
	c.expiry.Stop()
	c.bytes.release()
	r.pages -= len(c.bytes)
	r.chunks = slices.Delete(r.chunks, 0, 1)
}

// shed lets go of the oldest chunk, and reports whether there was one.
func (r *Recent) shed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.chunks) == 0 {
		return false
	}
	r.dropOldest()
	return true
}

// Clear lets go of all the chunks.
func (r *Recent) Clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.chunks) > 0 {
		r.dropOldest()
	}
}

// find returns the bytes of the chunk with this hash, of all of it or of its index, which the caller must release, or
// nil.
func (r *Recent) find(sha256 []byte) spooled {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.chunks {
		if slices.Equal(c.chunk.Sha256, sha256) || slices.Equal(c.chunk.IndexSha256, sha256) {
			c.bytes.hold()
			return c.bytes
		}
	}
	return nil
}

// ReadPart returns the bytes of a part, if they lie in one of these chunks.
func (r *Recent) ReadPart(part *api.Part) ([]byte, bool) {
	sha256 := part.GetSha256()
	if part.GetIndex() != nil {
		sha256 = part.GetIndex().GetSha256()
	}
	if chunk := part.GetGet().GetCut(); chunk != nil {
		sha256 = chunk.GetSha256()
	}
	if len(sha256) == 0 {
		return nil, false
	}
	bytes := r.find(sha256)
	if bytes == nil {
		return nil, false
	}
	defer bytes.release()
	data := make([]byte, part.GetSize())
	return data, bytes.read(data, int64(part.GetObjectOffset()+part.GetBefore())) == nil
}
