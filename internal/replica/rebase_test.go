package replica_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/commit"
	. "github.com/coppicefs/coppice/internal/commit/committest"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/objstore"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/replica"
)

// The follower has no peers, and the first fold's packs are gone before it can read them.
func TestARebaseEndsWhenTheHorizonPassesItsFold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		c := New(t, store)
		a := c.Lead("a", commit.Options{FoldEvery: time.Second})
		log := chain.Log{Depot: depot.New(t.Context(), depot.Config{Layout: c.Register.Root().Tree, Store: store, CacheBytes: 1 << 20})}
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
			t.Fatal("the follower was meant to be waiting for the first fold")
		}

		horizon := books.Settings.Set(books.HorizonKey, &books.Setting{Value: second})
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
		Fold()
		reg := cutOff{Register: c.Register.As("follower"), healed: make(chan struct{})}
		reg.view, _ = reg.Register.Watch()
		log := chain.Log{Depot: depot.New(t.Context(), depot.Config{Layout: c.Register.Root().Tree, Store: store, CacheBytes: 1 << 20})}
		old := log.Depot.Layout.Pack(c.Register.Root().Head.Pack())
		second := a.Do("put /second")
		Fold()
		if err := store.Delete(t.Context(), old); err != nil { // as a collection would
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
