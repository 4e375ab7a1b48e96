package objstore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// overloaded takes half a minute over the first Put, and tells all others to slow down.
type overloaded struct {
	objstore.Store
	puts atomic.Int64
}

func (s *overloaded) Put(ctx context.Context, _ string, _ []byte) error {
	if s.puts.Add(1) > 1 {
		return objstore.ErrThrottled
	}
	select {
	case <-time.After(30 * time.Second):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAThrottledPutIsNotSentAgainWhileAnAttemptRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &overloaded{Store: objstore.NewMemory()}
		hedged := objstore.Hedge(store, objstore.HedgeConfig{Link: &uplink.Link{LastAnswer: time.Now}})
		defer hedged.Close()
		if err := hedged.Put(t.Context(), "key", []byte("data")); err != nil {
			t.Fatal(err)
		}
		if more := store.puts.Load() - 2; more > 0 {
			t.Errorf("it was sent %d more times after the store had asked for less", more)
		}
	})
}

// recovering swallows the first Put, and throttles the others for as long as it is down.
type recovering struct {
	objstore.Store
	up   time.Time
	puts atomic.Int64
}

func (s *recovering) Put(ctx context.Context, _ string, _ []byte) error {
	switch n := s.puts.Add(1); {
	case n == 1:
		<-ctx.Done()
		return ctx.Err()
	case time.Now().Before(s.up):
		return objstore.ErrThrottled
	}
	return nil
}

func TestAThrottledPutIsSentAgainOnceTheStoreTakesAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &recovering{Store: objstore.NewMemory(), up: time.Now().Add(10 * time.Second)}
		hedged := objstore.Hedge(store, objstore.HedgeConfig{Link: &uplink.Link{LastAnswer: time.Now}})
		defer hedged.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		time.AfterFunc(11*time.Second, func() { _ = hedged.Put(ctx, "another", []byte("data")) })
		if err := hedged.Put(ctx, "key", []byte("data")); err != nil {
			t.Fatal(err)
		}
	})
}
