package mend

// Running servers have the newest commits in memory, so no read would miss them until the next start needs them.
// They are looked for while a server can still store them again.

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	newestEvery = 10 * time.Second
	// maxNewest bounds the commits of one look. A longer tail is busy, and so is soon passed by a checkpoint.
	maxNewest = 16
)

// watchNewest looks for the commits that were the newest at its last look, until ctx ends.
func (m *Mender) watchNewest(ctx context.Context) {
	var newest []blockstore.Suspect
	var seen uint64
	for retry.Sleep(ctx, newestEvery) {
		if !m.cfg.MayWrite() || !m.cfg.OnDuty(ctx) {
			newest = nil
			continue
		}
		var missing []blockstore.Suspect
		for _, suspect := range newest {
			if m.lacks(ctx, suspect.Pack) {
				missing = append(missing, suspect)
			}
		}
		m.repairAll(ctx, missing)
		newest = m.newestSince(ctx, seen)
		if len(newest) > 0 {
			seen = newest[0].Pack.Number
		}
	}
}

// newestSince returns the last stored commits that come after a version or after the checkpoint, the newest first.
func (m *Mender) newestSince(ctx context.Context, seen uint64) (newest []blockstore.Suspect) {
	ctx, cancel := context.WithTimeout(ctx, newestEvery)
	defer cancel()
	s, err := m.cfg.Latest(ctx)
	if err != nil {
		return nil
	}
	after := max(min(seen, s.Checkpoint.Number), 1) // Version 1 is the empty tree, which has no object.
	for number := s.Number; number > after && len(newest) < maxNewest; number-- {
		id, err := commitlog.IDAt(m.cfg.Log.Catalog(ctx, s), number)
		if err != nil {
			break
		}
		newest = append(newest, blockstore.Suspect{Pack: id.Pack(), Since: time.Now()})
		if id.Epoch.StartsEra() {
			break // A gap comes before it.
		}
	}
	return newest
}

// lacks reports whether the store says that it has no copy of an object.
func (m *Mender) lacks(ctx context.Context, id block.PackID) bool {
	blocks := m.cfg.Log.BlockStore
	for _, key := range blocks.Layout.Copies(id) {
		_, err := m.store().Head(ctx, key)
		if err == nil {
			blocks.ForgetDamage([]block.Ref{{Pack: id}})
		}
		if !errors.Is(err, objstore.ErrMissing) {
			return false
		}
	}
	return true
}
