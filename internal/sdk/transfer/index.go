package transfer

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
)

// describeChunk fills in the chunk for some data, and returns the index that is stored after the data.
func describeChunk(chunk *api.Chunk, data []byte) (index []byte) {
	chunk.Size = uint64(len(data))
	var indexing sync.WaitGroup
	if api.IndexSize(chunk.Size) > 0 {
		indexing.Go(func() {
			index = hashPieces(data)
			sum := sha256.Sum256(index)
			chunk.IndexSha256 = sum[:]
		})
	}
	whole := sha256.New()
	whole.Write(data)
	indexing.Wait()
	whole.Write(index)
	chunk.Sha256 = whole.Sum(nil)
	return index
}

// hashPieces returns the hash of each piece of data in turn.
func hashPieces(data []byte) []byte {
	hashes := make([]byte, 0, api.IndexSize(uint64(len(data))))
	for piece := range slices.Chunk(data, api.PieceSize) {
		sum := sha256.Sum256(piece)
		hashes = append(hashes, sum[:]...)
	}
	return hashes
}

// MatchesIndex reports whether data is the pieces of a chunk from an offset on.
func MatchesIndex(index []byte, offset int64, data []byte) bool {
	first := offset / api.PieceSize * sha256.Size
	return 0 <= first && first <= int64(len(index)) && bytes.HasPrefix(index[first:], hashPieces(data))
}
