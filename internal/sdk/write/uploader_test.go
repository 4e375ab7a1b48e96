package write

import (
	"testing"

	"github.com/coppicefs/coppice/api"
)

func TestChunksReachFiveTerabytes(t *testing.T) {
	var total int64
	for i := range api.MaxChunks {
		total += int64(chunkSize(i))
	}
	if total < 5<<40 {
		t.Fatalf("the largest file is %d bytes", total)
	}
}
