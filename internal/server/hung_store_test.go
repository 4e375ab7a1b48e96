package server_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// hangingStore answers none of the requests of an idle server while it is hung.
type hangingStore struct {
	objstore.Store
	hung atomic.Bool
}

func (s *hangingStore) wait(ctx context.Context) error {
	for s.hung.Load() && retry.Sleep(ctx, 10*time.Millisecond) {
	}
	return ctx.Err()
}

func (s *hangingStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if err := s.wait(ctx); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, r)
}

func (s *hangingStore) Head(ctx context.Context, key string) (objstore.Object, error) {
	if err := s.wait(ctx); err != nil {
		return objstore.Object{}, err
	}
	return s.Store.Head(ctx, key)
}

func (s *hangingStore) Put(ctx context.Context, key string, data []byte) error {
	if err := s.wait(ctx); err != nil {
		return err
	}
	return s.Store.Put(ctx, key, data)
}

func TestTheStatusTellsOfAStoreThatHangsWhileNobodyWrites(t *testing.T) {
	t.Parallel()
	var store hangingStore
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		store.Store, cfg.Store = cfg.Store, &store
		storeTime := cfg.StoreTime
		cfg.StoreTime = func(ctx context.Context) (time.Time, error) {
			if err := store.wait(ctx); err != nil {
				return time.Time{}, err
			}
			return storeTime(ctx)
		}
	})
	c.Await(0, (*api.ServerStatus).GetCommitting)
	await := func(what string, done func(health.Cluster) bool) {
		ctx, cancel := context.WithTimeout(t.Context(), 75*time.Second)
		defer cancel()
		for !done(health.Survey(t.Context(), c.Config(c.Admin))) {
			if !retry.Sleep(ctx, 100*time.Millisecond) {
				t.Fatal("still waiting until", what)
			}
		}
	}
	store.hung.Store(true)
	await("the store is named", func(c health.Cluster) bool {
		return !c.Whole() && slices.ContainsFunc(c.Findings, func(f health.Finding) bool { return strings.Contains(f.Problem, "the store has failed") })
	})
	store.hung.Store(false)
	await("all is well again", health.Cluster.Whole)
}

func TestRoutineCollectionLeavesAMemberThatCannotReachTheStore(t *testing.T) {
	t.Parallel()
	var stores [3]hangingStore
	c := servertest.Start(t, 3, servertest.RealTick, func(i int, cfg *server.NodeConfig) {
		cfg.History, cfg.Trash, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 200*time.Millisecond, 50*time.Millisecond
		store, storeTime := &stores[i], cfg.StoreTime
		store.Store, cfg.Store = cfg.Store, store
		cfg.StoreTime = func(ctx context.Context) (time.Time, error) {
			if err := store.wait(ctx); err != nil {
				return time.Time{}, err
			}
			return storeTime(ctx)
		}
	})
	committer := c.Committer()
	onDuty := slices.Index(c.Addresses, slices.Min(slices.Delete(slices.Clone(c.Addresses), committer, committer+1)))
	stores[onDuty].hung.Store(true)

	writer := c.Client(committer)
	noError(t)(writer.Put(t.Context(), "/lost", bytes.Repeat([]byte("ACGT"), api.MaxInline), client.PutOptions{}))
	noError(t)(writer.Remove(t.Context(), "/lost", client.RemoveOptions{SkipTrash: true}))
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		usage, err := c.Store.Control.Usage(t.Context(), c.Store.Config.Prefix+"data/")
		must(t, err)
		if usage.Objects == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("nobody collects")
		}
	}
}
