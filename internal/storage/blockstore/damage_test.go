package blockstore

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// liar is a peer that answers every question with the same bytes.
type liar struct {
	data  []byte
	asked int
}

func (l *liar) Ask(context.Context, Want, bool) []byte {
	l.asked++
	return l.data
}

// spoiled returns the pack that holds ref, with the last bit of that block flipped.
func spoiled(t *testing.T, d *Store, ref *block.Ref) []byte {
	t.Helper()
	pack, err := d.Store.Get(t.Context(), d.Layout.Pack(ref.Pack), objstore.Range{})
	if err != nil {
		t.Fatal(err)
	}
	pack = bytes.Clone(pack)
	pack[ref.Offset+ref.Length-1] ^= 1
	return pack
}

func TestAWrongBlockFromAPeerIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1<<20, 1, 2000)
		peer := &liar{data: []byte("another block")}
		d.Peers = peer
		reads(t, d, d.Urgent(t.Context()), refs[0])
		if peer.asked == 0 {
			t.Error("the peer was never asked")
		}
	})
}

func TestAWrongPackFromAPeerIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1<<20, 1, 2000)
		peer := &liar{data: spoiled(t, d, refs[0])}
		d.Peers = peer
		var opened string
		err := d.Pack(t.Context(), refs[0].Pack, func(pack []byte) (err error) {
			opened, err = refs[0].Open(pack, 0)
			return err
		})
		if err != nil || block.Sum([]byte(opened)) != refs[0].Hash || peer.asked == 0 {
			t.Errorf("opened %d bytes, %v, after %d questions to the peer", len(opened), err, peer.asked)
		}
	})
}

func TestWrongBytesThatWereStreamedAreNeverUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1<<20, 1, 2000)
		d.RecentBytes = 1 << 20
		d.Receive(Fresh{ID: refs[0].Pack, Pack: spoiled(t, d, refs[0]), BaseBlocks: [][]byte{[]byte("another block")}})
		if len(d.Offer(Want{Pack: refs[0].Pack})) == 0 {
			t.Fatal("the pack was not kept")
		}
		if offered := d.Offer(Want{Ref: refs[0]}); len(offered) > 0 {
			t.Errorf("%d wrong bytes are offered to peers", len(offered))
		}
		reads(t, d, d.Source(t.Context()), refs[0])
	})
}

// A block comes from the store alone, with a neighbour, or in the run of a scan.
func TestADamagedBlockInTheStoreIsCorruptOnEveryPath(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *Store, []*block.Ref) block.Source{
		"alone": func(t *testing.T, d *Store, _ []*block.Ref) block.Source { return d.Source(t.Context()) },
		"with a neighbour": func(t *testing.T, d *Store, refs []*block.Ref) block.Source {
			reads(t, d, d.Source(t.Context()), refs[2])
			return d.Source(t.Context())
		},
		"in a scan": func(t *testing.T, d *Store, refs []*block.Ref) block.Source {
			scan := d.Scan(t.Context(), time.Minute)
			scan.Prefetch(refs, plain)
			return scan
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, refs := stocked(t, 1<<20, 3, 500)
			if err := d.Store.Put(t.Context(), d.Layout.Pack(refs[1].Pack), spoiled(t, d, refs[1])); err != nil {
				t.Fatal(err)
			}
			_, err := prepare(t, d, refs).Load(refs[1], plain)
			if !errors.Is(err, api.Code_CORRUPT) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
