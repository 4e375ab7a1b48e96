package recovery_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// pagesForCommits answers the first HEADs of commits with a page. It ends a search that goes on for ever.
type pagesForCommits struct {
	objstore.Store
	pages int64
	heads atomic.Int64
}

func (s *pagesForCommits) Head(ctx context.Context, key string) (objstore.Object, error) {
	if strings.Contains(key, "/stop-") || !strings.HasPrefix(key, "log/") {
		return s.Store.Head(ctx, key)
	}
	switch n := s.heads.Add(1); {
	case n <= s.pages:
		return objstore.Object{Key: key, Size: 497, ETag: "5f3a-1f1", Modified: time.Now()}, nil
	case n > 20_000:
		return objstore.Object{}, errors.New("the search does not end")
	}
	return s.Store.Head(ctx, key)
}

func TestAGatewaysPagesDoNotMoveTheEndOfTheLog(t *testing.T) {
	for _, pages := range []int64{1, 10, 63, 64, 200} {
		simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
			c.Lead("old", commit.Options{}).Do("put /before")
			plan, err := recovery.Survey(t.Context(), recovery.Config{Store: &pagesForCommits{Store: c.Store, pages: pages}})
			if err != nil {
				t.Fatalf("with %d pages: %v", pages, err)
			}
			if head := c.Register.Root().Head; plan.Head != head {
				t.Errorf("with %d pages, the log ends at %v and not at %v", pages, plan.Head, head)
			}
		})
	}
}

// pageLikeAMarker answers each HEAD of a key, and so many GETs, with a page of a marker's size.
type pageLikeAMarker struct {
	objstore.Store
	key  string
	gets atomic.Int64
}

func (s *pageLikeAMarker) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if key == s.key && s.gets.Add(-1) >= 0 {
		return make([]byte, len(stopmarker.Content)), nil
	}
	return s.Store.Get(ctx, key, r)
}

func (s *pageLikeAMarker) Head(ctx context.Context, key string) (objstore.Object, error) {
	if key == s.key {
		return objstore.Object{Key: key, Size: int64(len(stopmarker.Content)), ETag: "5f3a-51", Modified: time.Now()}, nil
	}
	return s.Store.Head(ctx, key)
}

func TestAPageOfAMarkersSizeDoesNotLeaveTheOldClusterRunning(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		old := c.Lead("old", commit.Options{})
		old.Do("put /before")
		store := &pageLikeAMarker{Store: c.Store, key: c.Register.Root().Tree.StopMarker(0)}
		store.gets.Store(5)
		_, err := recovery.Survey(t.Context(), recovery.Config{Store: store})
		must(t, err)
		if store.gets.Load() >= 0 {
			t.Error("the recovery went on before it had seen its marker")
		}
		if old.Send(Write("put /after")).Code() == api.Code_OK {
			t.Error("the old cluster still acknowledges writes")
		}
	})
}
