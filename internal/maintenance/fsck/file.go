package fsck

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// readSize is how much of a chunk is in memory at a time.
const readSize = 16 * api.PieceSize

// file checks that a file's bytes are there, and as many as it says.
func (w *walk) file(at *trail, e *namespace.Entry, limit uint64) (err error) {
	found := summary{Totals: namespace.Totals{Bytes: uint64(len(e.Data))}}
	switch {
	case e.Form == namespace.Foreign:
		return w.reference(at, e.Data, e.Size)
	case e.Form == namespace.Large:
		return w.extents(at, e.Extents(), limit)
	case e.Body != nil:
		if has, err := w.taker.HasBlock(e.Body); has || err != nil {
			return err
		}
		found, err = w.once(w.memory.files, identity{pack: e.Body.Pack, offset: e.Body.Offset}, at, func() (summary, error) {
			w.bodies.Add(1)
			data, err := w.block(w.ctx, e.Body)
			return summary{Totals: namespace.Totals{Bytes: uint64(len(data))}}, err
		})
	}
	if err == nil && !found.unknown && found.Bytes != e.Size {
		return w.complain(at, "its size is %d, and it has %d bytes", e.Size, found.Bytes)
	}
	return err
}

// extents checks a file's extents, and each block and chunk among them once. Limit is the highest pack number that they may refer to.
func (w *walk) extents(at *trail, tree extent.Tree, limit uint64) error {
	t := w.tasks()
	once := func(id identity, inspect func() error) {
		t.start(func() error {
			_, err := w.once(w.memory.files, id, at, func() (summary, error) { return summary{}, inspect() })
			return err
		})
	}
	tree.Walk(func(x extent.Extent) {
		if x.Kind == extent.Foreign {
			t.start(func() error { return w.reference(at, x.Data, x.Size) })
		}
		if x.Kind == extent.Stored {
			once(identity{pack: x.Chunk.Lease.Pack(0), chunk: x.Chunk.Hash, size: x.Chunk.Size}, func() error { return w.chunk(x.Chunk) })
		}
	}, func(stored extent.Tree) {
		once(identity{pack: stored.Ref.Pack, offset: stored.Ref.Offset}, func() error { return w.extentNode(at, stored, limit) })
	})
	return t.wait()
}

func (w *walk) extentNode(at *trail, tree extent.Tree, limit uint64) error {
	if tree.Ref.Pack.Number > limit {
		return damaged("its extents refer to a pack that is newer than their own")
	}
	if has, err := w.taker.HasBlock(tree.Ref); has || err != nil {
		return err
	}
	w.nodes.Add(1)
	n, err := extent.Reader{Source: source{w.check, w.ctx}}.Root(tree)
	if err != nil {
		return err
	}
	return w.extents(at, n.Tree(), tree.Ref.Pack.Number)
}

func (w *walk) chunk(chunk *extent.Chunk) error {
	key := w.Layout.Chunk(chunk.Lease, chunk.Hash)
	w.chunks.Add(1)
	if has, err := w.taker.HasChunk(Object{Key: key, Size: chunk.ObjectSize()}); has || err != nil {
		return err
	}
	err := w.insist(w.ctx, key, w.start, func(ctx context.Context) error {
		object, err := w.Store.Head(ctx, key)
		if err == nil && uint64(object.Size) != chunk.ObjectSize() {
			err = damaged("%s has %d bytes, not %d", key, object.Size, chunk.ObjectSize())
		}
		return w.unlessLetGo(err)
	})
	if err != nil {
		return err
	}
	if w.data {
		err = w.insist(w.ctx, key, w.start, func(context.Context) error { return w.chunkData(key, chunk) })
		if err != nil {
			return err
		}
	}
	return w.taker.Visit(w.ctx, Object{Key: key, Size: chunk.ObjectSize()})
}

// chunkData reads a chunk, and checks it as a reader of all of it would, and as readers of its pieces would.
func (w *walk) chunkData(key string, chunk *extent.Chunk) error {
	whole := sha256.New()
	pieces := sha256.New() // This hashes the index that the data calls for.
	stored := sha256.New() // This hashes the index that is there.
	err := w.readObject(key, 0, chunk.Size, func(data []byte) {
		whole.Write(data)
		for piece := range slices.Chunk(data, api.PieceSize) {
			sum := sha256.Sum256(piece)
			pieces.Write(sum[:])
		}
	})
	if err != nil {
		return err
	}
	err = w.readObject(key, chunk.Size, chunk.ObjectSize(), func(data []byte) {
		whole.Write(data)
		stored.Write(data)
	})
	if err != nil {
		return err
	}
	if block.Hash(whole.Sum(nil)) != chunk.Hash {
		return damaged("the bytes of %s do not match their hash", key)
	}
	if api.IndexSize(chunk.Size) > 0 && (block.Hash(pieces.Sum(nil)) != chunk.Index || block.Hash(stored.Sum(nil)) != chunk.Index) {
		return damaged("the index of %s does not match its bytes", key)
	}
	return nil
}

// readObject passes the bytes of an object from start up to end to use, a few at a time.
func (w *walk) readObject(key string, start, end uint64, use func([]byte)) error {
	for offset := start; offset < end; offset += readSize {
		err := w.insist(w.ctx, key, w.start, func(ctx context.Context) error {
			data, err := w.get(ctx, key, objstore.Range{Offset: int64(offset), Length: int64(min(readSize, end-offset))})
			if err != nil {
				return err
			}
			use(data)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
