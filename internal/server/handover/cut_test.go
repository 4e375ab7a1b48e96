package handover

import (
	"math"
	"testing"

	"github.com/coppicefs/coppice/api"
)

func TestACutThatLeavesItsPieceIsRefused(t *testing.T) {
	const size = api.PieceSize + 10
	for _, c := range [][3]uint64{{size, size, 1}, {size, size - 1, 2}, {size, 1, api.PieceSize}, {size, 1, math.MaxUint64}, {math.MaxUint64, 0, 1}} {
		_, err := New(0, nil, nil).readCut(t.Context(), "key", &api.Chunk{Size: c[0]}, c[1], c[2])
		if api.CodeOf(err) != api.Code_INVALID {
			t.Errorf("%v: %v", c, err)
		}
	}
}
