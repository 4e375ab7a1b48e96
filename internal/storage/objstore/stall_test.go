package objstore_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// stalling never answers every other listing and delete.
type stalling struct {
	objstore.Store
	requests int
}

func (s *stalling) stall(ctx context.Context) error {
	if s.requests++; s.requests%2 == 1 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (s *stalling) Delete(ctx context.Context, keys ...string) error {
	if err := s.stall(ctx); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys...)
}

func (s *stalling) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	if err := s.stall(ctx); err != nil {
		return func(yield func(objstore.Object, error) bool) { yield(objstore.Object{}, err) }
	}
	return s.Store.List(ctx, prefix, after)
}

func TestAStalledListingOrDeleteIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		memory := objstore.NewMemory()
		store := objstore.Retry(&stalling{Store: memory})
		store.Put(ctx, "a", nil)
		store.Put(ctx, "b", nil)
		for object, err := range store.List(ctx, "", "") {
			time.Sleep(time.Minute) // a slow reader is no stall
			if err := errors.Join(err, store.Delete(ctx, object.Key)); err != nil {
				t.Fatal(err)
			}
		}
		if left := memory.Stats().Objects; left != 0 {
			t.Errorf("%d objects are left", left)
		}
	})
}
