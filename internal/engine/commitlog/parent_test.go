package commitlog

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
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

// Versions 2 to 20 are of one epoch, and 21 to 40 of the next. The bucket has them up to 35, mostly in segments.
func TestAnyStoredVersionIsBuiltAsideThoughTheHeadIsNotStored(t *testing.T) {
	log, store, start := newLog(t.Context()), objstore.NewMemory(), genesis().state()
	head := start.Head
	for i, last := range []uint64{20, 40} {
		first := ID{Number: head.Number + 1, Epoch: Epoch{Number: uint32(i + 1), Nonce: segment.Mark(7)}}
		var packs [][]byte
		for head.Number < last {
			c := &Commit{ID: ID{Number: head.Number + 1, Epoch: first.Epoch}, Parent: head, EpochStart: first.Number, Checkpoint: genesis()}
			canonical := c.Seal(0)
			head = c.ID
			if c.Number <= 35 {
				packs = append(packs, PackCommit(c.Hash, canonical))
			}
		}
		for id, object := range segment.Cover(first.Pack(), packs) {
			if err := store.Put(t.Context(), id.Copies(log.BlockStore.Layout)[0], object); err != nil {
				t.Fatal(err)
			}
		}
	}
	for number := uint64(2); number <= 41; number++ {
		v, err := log.Aside(t.Context(), store, start, head, number)
		if built := err == nil && v.Number == number; built != (number <= 35) {
			t.Errorf("version %d gives %v", number, err)
		}
	}
}
