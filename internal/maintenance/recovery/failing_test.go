package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// failingStore refuses to give some objects, or stalls, for a time after it is first asked for one.
type failingStore struct {
	objstore.Store
	keys  []string
	stall bool
	end   func() time.Time
}

func failFor(d time.Duration, store objstore.Store, stall bool, keys ...string) failingStore {
	return failingStore{store, keys, stall, sync.OnceValue(func() time.Time { return time.Now().Add(d) })}
}

func (s failingStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if slices.Contains(s.keys, key) && time.Now().Before(s.end()) {
		if !s.stall {
			return nil, objstore.ErrRefused
		}
		if !retry.Sleep(ctx, time.Until(s.end())) {
			return nil, ctx.Err()
		}
	}
	return s.Store.Get(ctx, key, r)
}

// Recovery may fail with the store, and be run again. But what it gives up never comes back.
func TestAStoreThatFailsForAWhileCostsNothing(t *testing.T) {
	for _, object := range []string{"the newest catalog", "the earlier root", "the earlier trash"} {
		for _, stall := range []bool{false, true} {
			t.Run(fmt.Sprint(object, "/stall=", stall), func(t *testing.T) {
				simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
					n := c.Lead("a", commit.Options{})
					tree := c.Register.Root().Tree
					for _, name := range []string{"a", "b", "c"} {
						n.Do("put /%s", name)
						Checkpoint()
					}
					Pass(time.Hour)
					n.Do("rm /a -trash")
					Checkpoint()
					keys := map[string][]string{"the earlier trash": tree.Copies(n.Latest().Checkpoint.Trash.Runs[0].Root.Pack)}
					n.Do("put /d")
					Checkpoint()
					keys["the earlier root"] = tree.Copies(n.Latest().Checkpoint.Root.Children.Ref().Pack)
					n.Do("rm /b -trash")
					Checkpoint()
					if object == "the earlier trash" { // Only then does the rebuild read it.
						collectKeepingTrash(t, n)
					}
					newest := n.Latest().Checkpoint
					keys["the newest catalog"] = tree.Copies(newest.Catalog.Pack)
					last := n.Do("put /e")
					n.Kill()
					c.Lose(newest.Root.Children.Ref().Pack)

					cfg := recovery.Config{Store: failFor(5*time.Minute, c.Store, stall, keys[object]...), AcceptLoss: true}
					plan, err := recovery.Survey(t.Context(), cfg)
					if errors.Is(err, api.Code_UNAVAILABLE) {
						Pass(5 * time.Minute)
						plan, err = recovery.Survey(t.Context(), cfg)
					}
					must(t, err)
					if plan.Head.Number < last {
						t.Fatalf("the tree goes on from version %d, and %d was acknowledged", plan.Head.Number, last)
					}
					root, err := plan.Root(t.Context(), c.Store)
					must(t, err)
					n = At(t, c.Store, root).Lead("new", commit.Options{})
					must(t, n.Latest().Damage)
					wantPaths(t, n, "/c", "/d", "/e")
					if got := trashPaths(t, n); !slices.Equal(got, []string{"/a", "/b"}) {
						t.Errorf("the trash holds %v", got)
					}
				})
			})
		}
	}
}
