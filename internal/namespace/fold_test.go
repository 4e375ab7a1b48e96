package namespace_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/namespace"
)

// The directories are large enough for piles, and grow until those are tidied.
func TestSharingAFoldChangesNothingAndWritesEachBodyOnce(t *testing.T) {
	const bodySize = 200
	h, random := newHistory(t, 16), rand.New(rand.NewPCG(1, 2))
	h.do("mkdir /a; mkdir /b")
	for fold := uint64(1); fold <= 10; fold++ {
		files := 250 * int(fold) // at first each directory is one twig, and in the end it has leaves for every lane
		for range files {
			h.do("put /%c/%x %s", 'a'+random.IntN(2), random.Uint64(), strings.Repeat("x", bodySize))
		}
		var lanes []*namespace.Folder
		var writers []*block.Writer
		bodies := new(block.Memory)
		for lane := range uint32(2) {
			nodes := block.NewWriter(block.PackID{Number: fold, Part: lane << 20, Kind: block.Nodes}, h.blocks.Store)
			writers = append(writers, nodes, block.NewWriter(block.PackID{Number: fold, Part: lane << 20, Kind: block.Bodies}, bodies.Store))
			lanes = append(lanes, namespace.NewFolder(h.Reader, nodes, writers[len(writers)-1]))
		}
		dirty := h.next()
		must(t, namespace.Share(dirty, lanes))
		folded, err := lanes[0].Fold(dirty)
		must(t, err)
		for _, w := range writers {
			w.Flush()
		}
		h.Reset(&folded)

		if !slices.EqualFunc(describeAll(t, h.Reader, dirty), describeAll(t, h.Reader, &folded), func(a, b *api.Entry) bool { return proto.Equal(a, b) }) {
			t.Fatalf("fold %d changed the tree", fold)
		}
		stored, _ := block.Compress(nil, []byte(strings.Repeat("x", bodySize)), nil)
		if _, bytes := bodies.Counts(); bytes > files*len(stored)+len(lanes)*len(block.PackHeader) {
			t.Errorf("fold %d wrote %d bytes for %d bodies of %d", fold, bytes, files, len(stored))
		}
	}
}
