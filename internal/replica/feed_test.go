package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/depot"
)

func TestARebaseWaitsForASlowFeedButNotForADeadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packs, fed, apart = 8, 4, feedPatience * 3 / 4
		d, fold := depot.New(t.Context(), depot.Config{RecentBytes: 1 << 20}), new(chain.Fold)
		for part := range uint32(packs) {
			fold.Packs = append(fold.Packs, chain.Pack{ID: block.PackID{Number: 1, Part: part}})
		}
		r := New(chain.Log{Depot: d}, nil, nil)
		r.current.Store(&chain.State{Fold: fold})
		for i, p := range fold.Packs[:fed] {
			time.AfterFunc(time.Duration(i+1)*apart, func() { d.Keep(p.ID, []byte{0}) })
		}
		start := time.Now()
		if r.awaitFold(t.Context()); time.Since(start) != fed*apart+feedPatience {
			t.Errorf("it waited %v for %d packs, %v apart", time.Since(start), fed, apart)
		}
	})
}
