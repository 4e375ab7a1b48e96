package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

func TestAFollowerIsFedAllThatAColdWriteNeeds(t *testing.T) {
	for name, write := range map[string]string{"one step": "put /cold/g", "several": "mkdir /cold/d; mv /warm/f /cold/d/f"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				leaveCold(t, c)
				c.CacheBytes = 1
				leader := c.Lead("leader", commit.Options{})
				follower := c.Start("follower", commit.Options{})
				follower.Latest()
				d := follower.Log.BlockStore
				go func() {
					_ = leader.Log.BlockStore.Feed(t.Context(), func(f blockstore.Fresh) error { d.Receive(f); return nil })
				}()
				leader.Do("mkdir /other") // so that both have the root, and the catalog
				Pass(CheckpointEvery / 10)

				before := d.BlockReads.Load() + d.PeerReads.Load()
				stop := leader.StopAt(commit.BeforeSwing)
				call := leader.Send(Write("%s", write))
				stop.Await()
				Pass(0)
				stop.Release()
				if call.Outcome().GetError() != nil || follower.Latest().Number != call.Outcome().GetVersion() {
					t.Fatalf("the write came to {%v}", call.Outcome())
				}
				if n := d.BlockReads.Load() + d.PeerReads.Load() - before; n != 0 {
					t.Errorf("the follower asked for %d blocks", n)
				}
			})
		})
	}
}
