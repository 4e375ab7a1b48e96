package commit_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Three commits are in flight. The third is stored, then the first, and the second never.
func TestASwingStopsAtTheFirstCommitThatIsNotStored(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("put /earlier")
		firstPut := a.StopAt(commit.BeforeStore)
		first := a.Send(Write("put /first"))
		firstPut.Await()
		secondPut := a.StopAt(commit.BeforeStore)
		second := a.Send(Write("put /second"))
		secondPut.Await()
		third := a.Send(Write("put /third"))
		Pass(time.Second)

		firstPut.Release()
		Pass(time.Second)
		wantCode(t, first, api.Code_OK)
		if head := c.Register.Root().Head.Number; head != first.Outcome().GetVersion() {
			t.Fatalf("the root names commit %d, but the log is stored only up to %d", head, first.Outcome().GetVersion())
		}
		if second.Answered() || third.Answered() {
			t.Error("a write was answered before its commit and all earlier ones were stored")
		}

		a.Kill()
		wantPaths(t, c.Lead("b", commit.Options{}), "/earlier", "/first")
	})
}

// stuckPuts is a store on which a PUT under a prefix never ends, once stuck is set.
type stuckPuts struct {
	objstore.Store
	prefix string
	stuck  atomic.Bool
}

func (s *stuckPuts) Put(ctx context.Context, key string, data []byte) error {
	if s.stuck.Load() && strings.HasPrefix(key, s.prefix) {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Store.Put(ctx, key, data)
}

func TestACommitWhosePutTimesOutIsNeverPublished(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		store := &stuckPuts{Store: c.Store, prefix: "log/"}
		c.Store = store
		a := c.Lead("a", commit.Options{})
		last := a.Do("put /stored")
		store.stuck.Store(true)
		call := a.Send(Write("put /unstored"))
		Pass(10 * time.Minute)
		if head := c.Register.Root().Head.Number; head != last {
			t.Errorf("the root names commit %d, but the log is stored only up to %d", head, last)
		}
		if call.Answered() && call.Code() == api.Code_OK {
			t.Error("the write was acknowledged")
		}
	})
}

func TestACheckpointIsNotAnnouncedUntilItsPacksAreStored(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		store := &stuckPuts{Store: c.Store, prefix: "packs/"}
		store.stuck.Store(true)
		c.Store = store
		a := c.Lead("a", commit.Options{})
		version := a.Do("put /f")
		Pass(10 * time.Minute)
		if announced := a.Latest().Checkpoint.Number; announced >= version {
			t.Fatalf("checkpoint %d was announced", announced)
		}
		a.Kill()
		wantPaths(t, c.Start("b", commit.Options{}), "/f")
	})
}

// Otherwise `coppice recover` could find the announcement, and build across the commit that is missing.
func TestACheckpointIsNotAnnouncedUntilItsCommitIsPublished(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{CheckpointEvery: 100 * time.Millisecond})
		Pass(time.Second)
		before := a.Committer.Checkpoints.Load()
		put := a.StopAt(commit.BeforeStore)
		call := a.Send(Write("put /f"))
		put.Await()
		Pass(time.Second)
		if a.Committer.Checkpoints.Load() != before {
			t.Error("a checkpoint was finished before its commit was stored")
		}
		put.Release()
		wantCode(t, call, api.Code_OK)
		Pass(time.Second)
		if a.Committer.Checkpoints.Load() == before {
			t.Error("no checkpoint was due")
		}
	})
}
