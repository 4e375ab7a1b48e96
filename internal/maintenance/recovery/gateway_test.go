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

// pageOnce answers the first request of one kind for a key as a gateway does that serves a page from a file.
type pageOnce struct {
	objstore.Store
	key, method string
	served      atomic.Bool
}

func (s *pageOnce) serves(method, key string) bool {
	return method == s.method && key == s.key && !s.served.Swap(true)
}

func (s *pageOnce) Head(ctx context.Context, key string) (objstore.Object, error) {
	if s.serves("HEAD", key) {
		return objstore.Object{Key: key, Size: 497, ETag: "5f3a-1f1", Modified: time.Now()}, nil
	}
	return s.Store.Head(ctx, key)
}

func (s *pageOnce) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if s.serves("GET", key) {
		return make([]byte, 497), nil
	}
	return s.Store.Get(ctx, key, r)
}

// A recovery finds its era with a HEAD of the marker, and decides with a GET whether to store that.
func TestAGatewaysPageDoesNotLeaveTheOldClusterRunning(t *testing.T) {
	for _, method := range []string{"HEAD", "GET"} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			old := c.Lead("old", commit.Options{})
			old.Do("put /before")
			store := &pageOnce{Store: c.Store, key: c.Register.Root().Tree.StopMarker(0), method: method}
			_, err := recovery.Survey(t.Context(), recovery.Config{Store: store})
			must(t, err)
			if !store.served.Load() {
				t.Errorf("no %s met the page", method)
			}
			if old.Send(Write("put /after")).Code() == api.Code_OK {
				t.Errorf("after a page for a %s, the old cluster still acknowledges writes", method)
			}
		})
	}
}
