package blockstore

import (
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
)

func TestACheckpointDoesNotPushOutTheCommitBeforeIt(t *testing.T) {
	r, commit := newRecent(1<<10, 0), block.PackID{Kind: block.Commit, Number: 7}
	r.Keep(commit, make([]byte, 100))
	for _, kind := range []block.Kind{block.Nodes, block.Bodies, block.Catalog} {
		r.Keep(block.PackID{Kind: kind, Number: 7}, make([]byte, 4<<10))
	}
	if r.pack(commit) == nil {
		t.Error("the commit is gone")
	}
	for part := range uint32(minRecent) {
		r.Keep(block.PackID{Kind: block.Nodes, Number: 8, Part: part}, make([]byte, 4<<10))
	}
	if len(r.packs) != minRecent {
		t.Errorf("%d packs are kept with no room for one, want %d", len(r.packs), minRecent)
	}
}
