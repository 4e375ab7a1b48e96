package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

func TestAReloadWaitsForASlowFeedButNotForADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs, fed, apart = 8, 4, feedTimeout * 3 / 4
		d, checkpoint := blockstore.New(t.Context(), blockstore.Config{RecentBytes: 1 << 20}), new(commitlog.Checkpoint)
		for part := range uint32(packs) {
			checkpoint.Packs = append(checkpoint.Packs, commitlog.Pack{ID: block.PackID{Number: 1, Part: part}})
		}
		r := New(commitlog.Log{BlockStore: d}, nil, nil)
		r.current.Store(&commitlog.State{Checkpoint: checkpoint})
		for i, p := range checkpoint.Packs[:fed] {
			time.AfterFunc(time.Duration(i+1)*apart, func() { d.Keep(p.ID, []byte{0}) })
		}
		start := time.Now()
		if r.awaitCheckpoint(t.Context()); time.Since(start) != fed*apart+feedTimeout {
			t.Errorf("it waited %v for %d packs, %v apart", time.Since(start), fed, apart)
		}
	})
}
