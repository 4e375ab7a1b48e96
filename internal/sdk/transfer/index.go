package transfer

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/twinsha"
)

// describeChunk returns the chunk for some data, and the index that is stored after the data.
func describeChunk(data *io.SectionReader) (_ *api.Chunk, index []byte, _ error) {
	chunk := &api.Chunk{Size: uint64(data.Size())}
	whole := sha256.New()
	buffer := make([]byte, min(data.Size(), api.PieceSize))
	for left := data.Size(); left > 0; left -= api.PieceSize {
		piece := buffer[:min(left, api.PieceSize)]
		if _, err := io.ReadFull(data, piece); err != nil {
			return nil, nil, err
		}
		sum := twinsha.WriteAndSum(whole, piece)
		index = append(index, sum[:]...)
	}
	index = index[:api.IndexSize(chunk.Size)] // A chunk of one piece has none.
	if len(index) > 0 {
		sum := sha256.Sum256(index)
		chunk.IndexSha256 = sum[:]
	}
	whole.Write(index)
	chunk.Sha256 = whole.Sum(nil)
	return chunk, index, nil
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
