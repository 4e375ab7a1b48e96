package fsck_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// appendChunk adds a chunk of two pieces to a file, and returns its key. Spoil changes the index before it is hashed.
func (w *world) appendChunk(path string, fill, spoil byte) string {
	lease := &api.Lease{Nonce: 1}
	lease.Version = w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: 1, Seconds: 600}}})
	piece := bytes.Repeat([]byte{fill}, api.PieceSize)
	pieceHash := block.Sum(piece)
	index := slices.Concat(pieceHash[:], pieceHash[:])
	index[0] ^= spoil
	object := slices.Concat(piece, piece, index)
	hash, indexHash := block.Sum(object), block.Sum(index)
	key := w.layout.Chunk(namespace.WriteLeaseOf(lease), hash)
	w.must(w.Store.Put(w.t.Context(), key, object))
	chunk := &api.ChunkRange{WriteLease: lease, Chunk: &api.Chunk{Sha256: hash[:], IndexSha256: indexHash[:], Size: 2 * api.PieceSize}}
	edits := []*api.Edit{{Append: true, Content: &api.Edit_Chunk{Chunk: chunk}}}
	w.DoOps(&api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Create: true, Edits: edits}}})
	return key
}

func TestDamageBeneathAFilesExtentsIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		var last string
		for i := range byte(3) {
			w.appendChunk("/sound", i, 0)
			w.appendChunk("/node", i, 0)
			w.appendChunk("/index", i, i/2)
			last = w.appendChunk("/lost", i, 0)
		}
		Checkpoint()
		w.remove(last)
		w.Flip(w.entry("/node").Extents().Ref)
		awaitStore()
		w.wantDamage(w.check(&api.CheckRequest{Data: true}),
			"/index in the live tree: the index of", "/lost in the live tree: ...is missing", "/node in the live tree: ...do not match their hash")
	})
}
