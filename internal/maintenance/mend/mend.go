// Package mend keeps two good copies of each commit, and of each pack of directories or of the catalog.
//
// It hears of a bad copy in four ways. A read or a check falls back on the other copy. One of the newest commits does not show.
// A patrol of the bucket, at a fixed pace, finds a key without its twin.
// Or the tree is older than second copies, and one patrol goes through all of it.
//
// Invariants:
//   - A copy is written only once package stored has found it lost or damaged, so the store's delay starts no repair.
//   - Bytes that exist are replaced only by bytes that a hash or a checksum vouches for.
//   - It needs no lease. A copy that arrives after the collector has deleted its object is an orphan,
//     which a sweep finds.
package mend

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// parallelRepairs bounds the objects that are in memory, each up to four times.
const parallelRepairs = 8

// maxTries bounds the tries at what a read has met. After that it is left to a later read, or a patrol.
const maxTries = 3

// Config is what a Mender needs of its server.
type Config struct {
	Log    commitlog.Log
	Latest func(context.Context) (*commitlog.State, error)
	// Set commits a row of the catalog.
	Set func(context.Context, catalog.Change) error
	// OnDuty reports whether patrols fall to this server. Every server repairs what its own reads have met.
	OnDuty func(context.Context) bool
	// MayWrite reports whether this server may add to the bucket now.
	MayWrite func() bool
	Rate     int // It may read so many bytes a second.
	Logger   *slog.Logger
}

// Mender repairs the copies of one tree.
type Mender struct {
	// Written counts the copies that it has stored.
	Written atomic.Uint64

	cfg  Config
	pace *rate.Limiter
}

// New returns a Mender that does nothing until it is Run.
func New(cfg Config) *Mender {
	return &Mender{cfg: cfg, pace: rate.NewLimiter(rate.Limit(cfg.Rate), block.PackSize)}
}

// Run repairs until ctx ends.
func (m *Mender) Run(ctx context.Context) {
	var patrols sync.WaitGroup
	defer patrols.Wait()
	patrols.Go(func() { m.patrol(ctx) })
	patrols.Go(func() { m.watchNewest(ctx) })
	for ctx.Err() == nil {
		suspects := m.cfg.Log.BlockStore.NextSuspects(ctx)
		for try := 0; try < maxTries && len(suspects) > 0; try++ {
			retry.Sleep(ctx, time.Duration(try)*m.cfg.Log.BlockStore.MissingAfter)
			suspects = m.repairAll(ctx, suspects)
		}
	}
}

// repairAll returns the suspects that it could not see to, because the store or the register failed.
func (m *Mender) repairAll(ctx context.Context, suspects []blockstore.Suspect) (failed []blockstore.Suspect) {
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(parallelRepairs)
	for _, suspect := range suspects {
		g.Go(func() error {
			err := m.repair(ctx, suspect)
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, suspect)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil && ctx.Err() == nil {
		m.cfg.Logger.Warn("some copies could not be checked or repaired", "objects", len(failed), "error", err)
	}
	return failed
}
