package replica_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// The follower has no peers, and the first checkpoint's packs are gone before it can read them.
func TestAReloadEndsWhenTheHorizonPassesItsCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		c := New(t, store)
		a := c.Lead("a", commit.Options{CheckpointEvery: time.Second})
		log := commitlog.Log{BlockStore: blockstore.New(t.Context(), blockstore.Config{Layout: c.Register.Root().Tree, Store: store, CacheBytes: 1 << 20})}
		follower := replica.New(log, c.Register.As("follower"), slog.New(slog.DiscardHandler))
		go follower.Run(t.Context())

		stored := a.StopAt(commit.BeforeAnnounce)
		a.Do("put /first")
		stored.Await()
		for pack, err := range store.List(t.Context(), "packs/", "") {
			if err != nil || store.Delete(t.Context(), pack.Key) != nil {
				t.Fatal("a pack was not deleted")
			}
		}
		stored.Release()
		Pass(2 * time.Second)
		second := a.Do("put /second")
		if Pass(5 * time.Second); follower.Current().Base != 1 {
			t.Fatal("the follower was meant to be waiting for the first checkpoint")
		}

		horizon := catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: second})
		a.SendRequest(&commit.Request{Write: WriteOf(), Amendment: &commit.Amendment{Change: commit.RowsOf(horizon)}}).Outcome()
		if Pass(5 * time.Second); follower.Current().Base < second {
			t.Errorf("the horizon is at %d, and the follower still builds on %d", second, follower.Current().Base)
		}
	})
}

// cutOff shows one view of the register until it is healed.
type cutOff struct {
	register.Register
	view   register.View
	healed chan struct{}
}

func (c cutOff) Watch() (register.View, <-chan struct{}) {
	select {
	case <-c.healed:
		return c.Register.Watch()
	default:
		return c.view, c.healed
	}
}

func TestAFollowerThatWasCutOffDoesNotWaitOutAnOldRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		c := New(t, store)
		a := c.Lead("a", commit.Options{})
		a.Do("put /first")
		Checkpoint()
		reg := cutOff{Register: c.Register.As("follower"), healed: make(chan struct{})}
		reg.view, _ = reg.Register.Watch()
		log := commitlog.Log{BlockStore: blockstore.New(t.Context(), blockstore.Config{Layout: c.Register.Root().Tree, Store: store, CacheBytes: 1 << 20})}
		old := log.BlockStore.Layout.Copies(c.Register.Root().Head.Pack())
		second := a.Do("put /second")
		Checkpoint()
		if err := store.Delete(t.Context(), old...); err != nil { // as a collection would
			t.Fatal(err)
		}

		follower := replica.New(log, reg, slog.New(slog.DiscardHandler))
		go follower.Run(t.Context())
		Pass(70 * time.Second) // by now each attempt is given a minute
		close(reg.healed)
		if Pass(time.Second); follower.Current() == nil || follower.Current().Number < second {
			t.Error("the follower still waits for a commit that is gone")
		}
	})
}
