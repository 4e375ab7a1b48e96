package recovery_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// pageOnce answers one HEAD of a key as a gateway does that serves a page from a file.
type pageOnce struct {
	objstore.Store
	key   string
	heads atomic.Int64 // The one that takes this to zero gets the page.
}

func (s *pageOnce) Head(ctx context.Context, key string) (objstore.Object, error) {
	if key == s.key && s.heads.Add(-1) == 0 {
		return objstore.Object{Key: key, Size: 497, ETag: "5f3a-1f1", Modified: time.Now()}, nil
	}
	return s.Store.Head(ctx, key)
}

func TestAGatewaysPageDoesNotLeaveTheOldClusterRunning(t *testing.T) {
	for heads := range int64(2) {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			old := c.Lead("old", commit.Options{})
			old.Do("put /before")
			store := &pageOnce{Store: c.Store, key: c.Register.Root().Tree.StopMarker(0)}
			store.heads.Store(heads + 1)
			_, err := recovery.Survey(t.Context(), recovery.Config{Store: store})
			must(t, err)
			if old.Send(Write("put /after")).Code() == api.Code_OK {
				t.Error("the old cluster still acknowledges writes")
			}
		})
	}
}
