//go:build linux

package mount

import (
	"context"
	"io"
	"os"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	chunkSize          = 8 << 20
	maxFile            = chunkSize * api.MaxChunks
	uploadBytes        = 16 * chunkSize
	writeLeaseDuration = 2 * time.Minute
)

// upload sends a spool to the store while it is still being written, so that
// close has only the last chunks to wait for. A chunk that is written to again
// is sent again. It is under the node's mu.
type upload struct {
	ctx        context.Context
	cancel     context.CancelFunc
	writeLease func() (*client.WriteLease, error)
	chunks     map[int64]*sending // by index
}

// sending is one chunk on its way.
type sending struct {
	cancel context.CancelFunc
	done   chan struct{}
	chunk  *client.Chunk
	err    error
}

func (f *fileSystem) newUpload() *upload {
	u := &upload{chunks: map[int64]*sending{}}
	u.ctx, u.cancel = context.WithCancel(f.ctx)
	u.writeLease = sync.OnceValues(func() (*client.WriteLease, error) {
		writeLease, err := f.Client.NewWriteLease(u.ctx, writeLeaseDuration)
		if err == nil {
			context.AfterFunc(u.ctx, writeLease.Keep())
		}
		return writeLease, err
	})
	return u
}

// uploadAhead sends the chunks that a sequential write has just completed.
func (f *fileSystem) uploadAhead(n *node, offset, end int64) {
	if offset/chunkSize == end/chunkSize || f.nodes.stateOf(n).gone == errUnlinked || n.spool.awaitWrites() != nil {
		return
	}
	for i := offset / chunkSize; i < end/chunkSize; i++ {
		f.send(n, i)
	}
}

// uploadAll returns once the whole spool is in the store.
func (f *fileSystem) uploadAll(n *node) (*client.WriteLease, []*client.Chunk, error) {
	if err := n.spool.awaitWrites(); err != nil {
		return nil, nil, err
	}
	chunks := make([]*client.Chunk, (n.spool.size+chunkSize-1)/chunkSize)
	for i := range chunks {
		f.send(n, int64(i))
	}
	for i := range chunks {
		s := n.upload.chunks[int64(i)]
		if <-s.done; s.err != nil {
			return nil, nil, s.err
		}
		chunks[i] = s.chunk
	}
	writeLease, err := n.upload.writeLease()
	return writeLease, chunks, err
}

// send starts on the i-th chunk, unless that has been done. The spool must have no write in flight.
func (f *fileSystem) send(n *node, i int64) {
	if n.upload == nil {
		n.upload = f.newUpload()
	}
	u, file, size := n.upload, n.spool.file, min(chunkSize, n.spool.size-i*chunkSize)
	if u.chunks[i] != nil {
		return
	}
	ctx, cancel := context.WithCancel(u.ctx)
	s := &sending{cancel: cancel, done: make(chan struct{})}
	u.chunks[i] = s
	go func() {
		defer close(s.done)
		defer cancel()
		s.chunk, s.err = f.store(ctx, u, file, i*chunkSize, size)
	}()
}

// store may read the spool in the middle of a write, but that write has spoilt the chunk.
func (f *fileSystem) store(ctx context.Context, u *upload, file *os.File, offset, size int64) (*client.Chunk, error) {
	writeLease, err := u.writeLease()
	if err != nil {
		return nil, err
	}
	if err := f.uploading.Acquire(ctx, size); err != nil {
		return nil, err
	}
	defer f.uploading.Release(size)
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(file, offset, size), data); err != nil {
		return nil, err
	}
	return writeLease.UploadChunk(ctx, data)
}

// spoil forgets the chunks that overlap a range of the file.
func (u *upload) spoil(offset, end int64) {
	if u == nil {
		return
	}
	for i := offset / chunkSize; i*chunkSize < end && len(u.chunks) > 0; i++ {
		if s := u.chunks[i]; s != nil {
			s.cancel()
			delete(u.chunks, i)
		}
	}
}

// dropUpload ends the upload. A write lease that no commit has used up expires, and its chunks are collected.
func (c *content) dropUpload() {
	if c.upload != nil {
		c.upload.cancel()
		c.upload = nil
	}
}
