package commitlog

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
)

// child seals an empty commit that follows parent. Another time gives it another hash.
func child(parent ID, timeMs int64) (c *Commit, pack []byte) {
	c = &Commit{ID: ID{Number: parent.Number + 1, Epoch: Epoch{Number: 1}}, Parent: parent, EpochStart: 2, TimeMs: timeMs, Checkpoint: genesis()}
	canonical := c.Seal(0)
	return c, PackCommit(c.Hash, canonical)
}

// The impostor is sound in itself, and has the key of the true parent. Only its child can tell them apart.
func TestACommitThatIsNotTheParentIsCorrupt(t *testing.T) {
	start := genesis().state()
	parent, parentPack := child(start.Head, 1)
	impostor, impostorPack := child(start.Head, 2)
	last, _ := child(parent.ID, 3)

	for _, c := range []struct {
		first *Commit
		pack  []byte
		want  error
	}{{parent, parentPack, nil}, {impostor, impostorPack, api.Code_CORRUPT}} {
		log := newLog(t.Context())
		if err := log.BlockStore.Put(t.Context(), c.first.Pack(), c.pack); err != nil {
			t.Fatal(err)
		}
		if _, err := ancestry(t.Context(), log.Commit, start.Number, last); !errors.Is(err, c.want) {
			t.Errorf("fetching: got %v, want %v", err, c.want)
		}
		if _, err := log.Advance(t.Context(), start, []*Commit{c.first, last}); !errors.Is(err, c.want) {
			t.Errorf("replaying: got %v, want %v", err, c.want)
		}
	}
}
