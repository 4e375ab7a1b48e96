package write

import (
	"bytes"
	"context"
	"hash"
	"io"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Upload stores all that r holds under a write lease, several chunks at a time, and returns them in order.
// All but the last have chunkSize, unless that is 0. A hash, if there is one, is given all the bytes.
func (f *Files) Upload(
	ctx context.Context, lease conn.Lease, r io.Reader, chunkSize int, sum hash.Hash,
) ([]*api.Chunk, error) {
	h := f.Open(Target{}, Options{})
	defer h.Close()
	h.chunkSize = int64(chunkSize)
	h.uploader.lease = &lease
	h.uploader.stream = true
	if err := h.stream(ctx, r, sum); err != nil {
		return nil, err
	}
	h.uploadDirty(ctx, false)
	if err := h.uploader.flush(ctx); err != nil {
		return nil, err
	}
	var chunks []*api.Chunk
	for _, u := range h.uploader.uploads {
		chunks = append(chunks, u.chunk)
	}
	return chunks, nil
}

// stream appends all that r holds, never saves, and stops at the first upload that fails.
// Each block is hashed while the next is read.
func (h *Handle) stream(ctx context.Context, r io.Reader, sum hash.Hash) error {
	var hashing sync.WaitGroup
	defer hashing.Wait()
	var blocks [2]bytes.Buffer
	for i := 0; ; i++ {
		block := &blocks[i%2]
		block.Reset()
		block.Grow(copyBytes + bytes.MinRead)
		// Unlike io.CopyN, this drops no error that comes with the last bytes, and takes only io.EOF itself for the
		// end.
		_, err := block.ReadFrom(io.LimitReader(r, copyBytes))
		if err == nil && h.uploader.failed.Load() {
			err = h.uploader.flush(ctx)
		}
		switch {
		case err != nil || block.Len() == 0:
			return err
		case len(h.uploader.uploads) >= api.MaxChunks:
			return api.Errorf(api.Code_INVALID, "", "the file is over %d chunks", api.MaxChunks)
		}
		hashing.Wait()
		if sum != nil {
			hashing.Go(func() { sum.Write(block.Bytes()) })
		}
		err = h.write(ctx, &h.appended, block.Bytes(), h.appended.end())
		if err != nil || block.Len() < copyBytes {
			return err
		}
	}
}
