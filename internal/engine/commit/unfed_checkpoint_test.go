package commit_test

import (
	"context"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// The feed is slow, the committer dies as soon as it has announced a checkpoint, and the store hides the pack with the reply cache.
func TestAFailoverDoesNotWaitForTheStoreToShowACheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		b := c.Start("b", commit.Options{})
		c.AwaitFed = func(ctx context.Context, ref *block.Ref) { b.Log.BlockStore.Await(ctx, ref.Pack) }
		a := c.Lead("a", commit.Options{})
		feeding, cut := context.WithCancel(t.Context())
		defer cut()
		go func() {
			_ = a.Log.BlockStore.Feed(feeding, func(f blockstore.Fresh) error {
				if f.ID.Kind != block.Commit && retry.Sleep(feeding, 200*time.Millisecond) {
					b.Log.BlockStore.Receive(f)
				}
				return nil
			})
		}()
		a.Do("mkdir /d; put /d/f")
		for b.Latest().Checkpoint.ReplyCache == nil {
			Pass(20 * time.Millisecond)
		}
		cut()
		a.Kill()
		show := hide(t, c, b.Replica.Current().Checkpoint.ReplyCache.Pack)
		c.Register.Lead("b")
		Pass(2 * time.Second)
		if b.Committer.Epochs.Load() == 0 {
			t.Error("nobody commits while the store hides the pack")
		}
		show()
		b.Do("put /d/g")
	})
}

func TestACheckpointIsAnnouncedThoughNobodyIsFed(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		c.AwaitFed = func(ctx context.Context, _ *block.Ref) { <-ctx.Done() }
		a := c.Lead("a", commit.Options{})
		a.Do("put /f")
		Checkpoint()
		if a.Latest().Checkpoint.ReplyCache == nil {
			t.Error("no checkpoint was announced")
		}
	})
}

// The committer dies once it has announced a checkpoint, but before a pack of that has been fed to anybody.
// The other member has every commit, and so all that is in that pack.
func TestAFailoverDoesNotWaitForACheckpointThatNobodyWasFed(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		a, b := c.Lead("a", commit.Options{}), c.Start("b", commit.Options{})
		a.Do("mkdir /d; put /d/f")
		Checkpoint()
		show := hide(t, c, b.Replica.Current().Checkpoint.ReplyCache.Pack)
		a.Kill()
		c.Register.Lead("b")
		Pass(2 * time.Second)
		if b.Committer.Epochs.Load() == 0 {
			t.Error("nobody commits while the store hides the pack")
		}
		show()
		b.Do("put /d/g")
	})
}
