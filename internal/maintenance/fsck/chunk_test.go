package fsck_test

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func TestAChunkOfTheWrongLengthIsFoundWithoutReadingIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		key := w.upload("/short", 1)
		Checkpoint()
		if err := w.Store.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
		awaitStore()
		w.wantDamage(w.check(nil), "/short in the live tree: "+key+" has 0 bytes")
	})
}

// Each object matches its own hash, so only a reader of a range would fail on it.
func TestAChunkWhoseIndexIsWrongIsFound(t *testing.T) {
	data := make([]byte, 2*api.PieceSize)
	piece := block.Sum(data[:api.PieceSize])
	right := slices.Concat(piece[:], piece[:])
	wrong := make([]byte, len(right))
	for _, index := range []struct{ stored, declared []byte }{{wrong, wrong}, {wrong, right}} {
		simulate(t, func(t *testing.T, w *world) {
			lease := &api.Lease{Nonce: commitlog.Nonce()}
			lease.Version = w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: lease.GetNonce(), Seconds: 600}}})
			object := slices.Concat(data, index.stored)
			hash := block.Sum(object)
			indexHash := block.Sum(index.declared)
			key := w.layout.Chunk(namespace.WriteLeaseOf(lease), hash)
			w.must(w.Store.Put(t.Context(), key, object))
			chunk := &api.Chunk{Sha256: hash[:], IndexSha256: indexHash[:], Size: uint64(len(data))}
			upload := &api.Upload{WriteLease: lease, Chunks: []*api.Chunk{chunk}}
			w.DoOps(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/f", Content: &api.Put_Upload{Upload: upload}}}})
			Checkpoint()
			awaitStore()
			w.wantDamage(w.check(&api.CheckRequest{Data: true}), "/f in the live tree: the index of "+key)
		})
	}
}
