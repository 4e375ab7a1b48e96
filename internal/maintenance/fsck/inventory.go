package fsck

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Visitor is told of an object that the store has shown. It is called from many goroutines, and may be told of one twice.
type Visitor func(ctx context.Context, key string, size uint64) error

// Inventory checks a state whose objects are not being collected, and visits each object that a server needs to start from it.
// The state's horizon must be its newest checkpoint.
//
// A pack cannot be checked by itself, so packs are visited last, and only if no damage was found.
func Inventory(ctx context.Context, store objstore.Store, log commitlog.Log, s *commitlog.State, visit Visitor, found func(*api.Damage)) error {
	c := newOfflineCheck(ctx, store, log, s, DefaultTimeout, found)
	c.visit = visit
	for _, part := range []func(context.Context) error{c.checkCatalog, c.checkLive, c.checkCommits, c.checkHolds, c.checkTrash, c.checkPacks} {
		if err := part(ctx); err != nil {
			return err
		}
		if c.damaged.Load() > 0 {
			return damaged("the tree is damaged")
		}
	}
	return nil
}

// newOfflineCheck returns a check of a state that no server is changing. The store may hide an object for as long as timeout.
func newOfflineCheck(ctx context.Context, store objstore.Store, log commitlog.Log, s *commitlog.State, timeout time.Duration, found func(*api.Damage)) *check {
	blocks := log.BlockStore
	cfg := Config{Layout: blocks.Layout, Store: store, Replica: unchanging{s}, Rate: offlineRate, Catalog: blocks.Scan(ctx, DefaultTimeout)}
	c := newCheck(cfg, &api.CheckRequest{TimeoutMs: uint32(timeout.Milliseconds())}, func(r *api.CheckReport) {
		if r.GetDamage() != nil {
			found(r.GetDamage())
		}
	})
	c.state = s
	c.start = time.Now()
	return c
}
