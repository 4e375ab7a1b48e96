package fsck

import (
	"context"
	"crypto/sha256"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// pieceSize is how much of a chunk is in memory at a time.
const pieceSize = 1 << 20

// file checks that a file's bytes are there, and as many as it says. An object that it only refers to is not ours to check.
func (w *walk) file(at *trail, e *namespace.Entry) (err error) {
	found := summary{Totals: namespace.Totals{Bytes: uint64(len(e.Data))}}
	switch {
	case e.Form == namespace.Foreign:
		return nil
	case e.Form == namespace.Chunked:
		found, err = w.upload(at, e)
	case e.Body != nil:
		found, err = w.once(w.memory.files, identity{e.Body.Pack, e.Body.Offset}, at, func() (summary, error) {
			data, err := w.body(e)
			return summary{Totals: namespace.Totals{Bytes: uint64(len(data))}}, err
		})
	}
	if err == nil && !found.unknown && found.Bytes != e.Size {
		return w.complain(at, "its size is %d, and it has %d bytes", e.Size, found.Bytes)
	}
	return err
}

func (w *walk) body(e *namespace.Entry) (string, error) {
	if e.Body == nil {
		return e.Data, nil
	}
	w.bodies.Add(1)
	return w.block(w.ctx, e.Body)
}

// upload checks a list of chunks wherever it is stored, and the chunks themselves once.
func (w *walk) upload(at *trail, e *namespace.Entry) (summary, error) {
	writeLease := e.Extra.WriteLease
	inspect := func() (summary, error) {
		list, err := w.body(e)
		if err != nil {
			return summary{}, err
		}
		return w.once(w.memory.files, identity{pack: writeLease.Pack(0)}, at, func() (summary, error) { return w.chunkList(writeLease, list) })
	}
	if e.Body == nil {
		return inspect()
	}
	return w.once(w.memory.files, identity{e.Body.Pack, e.Body.Offset}, at, inspect)
}

func (w *walk) chunkList(writeLease block.WriteLease, list string) (sum summary, err error) {
	chunks, err := namespace.DecodeChunks(list)
	if err != nil {
		return sum, damaged("its list of chunks: %v", err)
	}
	if row, err := catalog.Uploads.Get(w.catalog(), writeLease.String()); err != nil {
		return sum, err
	} else if row.Value == nil {
		return sum, damaged("the catalog does not keep its upload, %s", writeLease)
	}
	t := w.tasks()
	for _, chunk := range chunks {
		sum.Bytes += chunk.Size
		t.start(func() error { return w.chunk(w.Layout.Chunk(writeLease, chunk.Hash), chunk) })
	}
	return sum, t.wait()
}

func (w *walk) chunk(key string, chunk namespace.Chunk) error {
	w.chunks.Add(1)
	err := w.insist(w.ctx, key, w.start, func(ctx context.Context) error {
		object, err := w.Store.Head(ctx, key)
		if err == nil && uint64(object.Size) != chunk.Size {
			err = damaged("%s has %d bytes, not %d", key, object.Size, chunk.Size)
		}
		return err
	})
	if err != nil || !w.data {
		return err
	}
	for range retry.MaxDamaged {
		if hash, err := w.hash(key, int64(chunk.Size)); err != nil || hash == chunk.Hash {
			return err
		}
	}
	return damaged("the bytes of %s do not match their hash", key)
}

func (w *walk) hash(key string, size int64) (block.Hash, error) {
	h := sha256.New()
	for offset := int64(0); offset < size; offset += pieceSize {
		err := w.insist(w.ctx, key, w.start, func(ctx context.Context) error {
			piece, err := w.get(ctx, key, objstore.Range{Offset: offset, Length: min(pieceSize, size-offset)})
			if err == nil {
				h.Write(piece)
			}
			return err
		})
		if err != nil {
			return block.Hash{}, err
		}
	}
	return block.Hash(h.Sum(nil)), nil
}
