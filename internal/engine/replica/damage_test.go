package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// truncating cuts short every read of a whole pack of blocks.
type truncating struct{ objstore.Store }

func (s truncating) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	if strings.HasPrefix(key, "packs/") && r == (objstore.Range{}) {
		data = data[:len(data)/2]
	}
	return data, err
}

// Peers and the collector take a pack in memory for the pack itself.
func TestAStartingServerKeepsNoUncheckedPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		c := New(t, truncating{store})
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /d; put /d/first")
		Checkpoint()
		var puts []string
		for i := range 2000 {
			puts = append(puts, fmt.Sprint("put /d/", i))
		}
		n.Do("%s", strings.Join(puts, ";"))
		n.Kill()

		n = c.Lead("b", commit.Options{})
		for _, pack := range n.Latest().Checkpoint.Packs {
			stored, _ := store.Get(t.Context(), n.Log.BlockStore.Layout.Pack(pack.ID), objstore.Range{})
			if kept := n.Log.BlockStore.Offer(blockstore.Want{Pack: pack.ID}); kept != nil && !bytes.Equal(kept, stored) {
				t.Errorf("%d bytes are kept as pack %s, which has %d", len(kept), pack.ID, len(stored))
			}
		}
	})
}
