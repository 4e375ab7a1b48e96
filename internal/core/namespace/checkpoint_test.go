package namespace_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// The directories are large enough for insert buffers, and grow until those are compacted.
func TestSharingACheckpointChangesNothingAndWritesEachBodyOnce(t *testing.T) {
	const bodySize = 200
	h, random := newHistory(t, 16), rand.New(rand.NewPCG(1, 2))
	h.do("mkdir /a; mkdir /b")
	for checkpoint := uint64(1); checkpoint <= 10; checkpoint++ {
		files := 250 * int(checkpoint) // each directory starts as one leaf parent, and ends with leaves for every lane
		for range files {
			h.do("put /%c/%x %s", 'a'+random.IntN(2), random.Uint64(), strings.Repeat("x", bodySize))
		}
		var lanes []*namespace.Checkpointer
		var writers []*block.Writer
		bodies := new(block.Memory)
		for lane := range uint32(2) {
			nodes := block.NewWriter(block.PackID{Number: checkpoint, Part: lane << 20, Kind: block.Nodes}, h.blocks.Store)
			writers = append(writers, nodes, block.NewWriter(block.PackID{Number: checkpoint, Part: lane << 20, Kind: block.Bodies}, bodies.Store))
			lanes = append(lanes, namespace.NewCheckpointer(h.Reader, nodes, writers[len(writers)-1]))
		}
		dirty := h.next()
		must(t, namespace.Share(dirty, lanes))
		checkpointed, err := lanes[0].Checkpoint(dirty)
		must(t, err)
		for _, w := range writers {
			w.Flush()
		}
		h.Reset(&checkpointed)

		if !slices.EqualFunc(describeAll(t, h.Reader, dirty), describeAll(t, h.Reader, &checkpointed), func(a, b *api.Entry) bool { return proto.Equal(a, b) }) {
			t.Fatalf("checkpoint %d changed the tree", checkpoint)
		}
		stored, _ := block.Compress(nil, []byte(strings.Repeat("x", bodySize)), nil)
		if _, bytes := bodies.Counts(); bytes > files*len(stored)+len(lanes)*len(block.PackHeader) {
			t.Errorf("checkpoint %d wrote %d bytes for %d bodies of %d", checkpoint, bytes, files, len(stored))
		}
	}
}
