package recovery

// Without the root's top block nothing can be read or written. But that block is only the outcome of commits, and history may still have them:
//
//	base ──── later checkpoints, which lack the root ──── head ── the recovery's commit
//	  └─────────────── replay, and write out ───────────────┘     names that as its checkpoint
//
// The collector takes each checkpoint to be built on the one before. So that commit removes the later ones from the catalog,
// and history then finds their versions by a replay from base.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// replyLimits need not be those of the servers, since it is always safe to forget an outcome.
var replyLimits = commitlog.ReplyLimits{Age: time.Hour, Bytes: 192 << 20}

// rebuilt is a state whose tree comes from an earlier checkpoint than its newest.
type rebuilt struct {
	state *commitlog.State
	base  uint64
}

// readRoot fails if a tree's top block cannot be read.
func readRoot(ctx context.Context, log commitlog.Log, root *namespace.Entry) error {
	if root.Children.Empty() {
		return nil
	}
	_, err := namespace.NewReader(log.BlockStore.Urgent(ctx)).Root(root.Children)
	return err
}

// rebuild replays up to a state that lacks its root, from the newest checkpoint that has one. The log must have been guided by that state.
func rebuild(ctx context.Context, log commitlog.Log, rootless *commitlog.State) (*rebuilt, error) {
	newest := rootless.Checkpoint
	base, err := checkpointWithRoot(ctx, log, rootless)
	if err != nil {
		return nil, err
	}
	commits, err := log.Between(ctx, rootless, base.Number, newest.Number)
	if err != nil {
		return nil, err
	}
	replayed, err := log.Start(ctx, base)
	if err != nil {
		return nil, err
	}
	replayed, err = log.Advance(ctx, replayed, commits)
	if err != nil {
		return nil, err
	}

	state, err := log.Start(ctx, newest)
	if err != nil {
		return nil, err
	}
	state.Root = replayed.Root
	// The trash may have lost nodes with the root. But a collection keeps only the newest checkpoint's, so those of base may have gone.
	tail := rootless.Since(newest.Number)
	if !slices.ContainsFunc(slices.Concat(commits, tail), condemns) {
		state.Trash = replayed.Trash
	}
	state, err = log.Advance(ctx, state, tail)
	return &rebuilt{state, base.Number}, err
}

// checkpointWithRoot returns the newest checkpoint whose root can be read, among those that history keeps before that of s.
func checkpointWithRoot(ctx context.Context, log commitlog.Log, s *commitlog.State) (*commitlog.Checkpoint, error) {
	b := log.Catalog(ctx, s)
	horizon, err := b.Horizon()
	if err != nil {
		return nil, err
	}
	for later := s.Checkpoint; ; {
		checkpoint, err := commitlog.CheckpointAt(b, later.Number-1)
		if err != nil {
			return nil, err
		}
		if checkpoint == nil || checkpoint.Number < horizon {
			return nil, api.Errorf(api.Code_CORRUPT, "", "no checkpoint of history has its root")
		}
		if err := readRoot(ctx, log, checkpoint.Root); !block.Unreadable(err) {
			return checkpoint, err
		}
		later = checkpoint
	}
}

// forChecking returns the state with the base that its tree comes from, which a check takes for the live tree.
func (r *rebuilt) forChecking() *commitlog.State {
	state := *r.state
	state.Base = r.base
	return &state
}

// writeRebuilt stores the tree at the plan's head as a checkpoint. It returns that, and the rows for the commit that names it.
// It starts afresh, since a node remembers its block, and an earlier call may have failed to store that.
func (p *Plan) writeRebuilt(ctx context.Context, log commitlog.Log) (*commitlog.Checkpoint, []catalog.Change, error) {
	rootless, err := loadPastDamage(ctx, log, p.Head)
	if err != nil {
		return nil, nil, err
	}
	r, err := rebuild(ctx, log, rootless)
	if err != nil {
		return nil, nil, err
	}
	rows, err := r.forgetLater(log.Catalog(ctx, rootless))
	if err != nil {
		return nil, nil, err
	}
	replies, err := log.ReplyCache(ctx, r.state, replyLimits)
	if err != nil {
		return nil, nil, err
	}
	packer := log.NewPacker(ctx, block.WriteLease{Number: p.Head.Number, Nonce: commitlog.Nonce()})
	checkpoint, err := packer.CheckpointState(ctx, r.state, replies.Snapshot(p.TimeMs))
	return checkpoint, rows, errors.Join(err, packer.Wait())
}

// forgetLater returns the changes that remove from the catalog all that was derived from the checkpoints after the base.
func (r *rebuilt) forgetLater(b catalog.Catalog) ([]catalog.Change, error) {
	rows := []catalog.Change{catalog.UnfinishedTraces.Delete("")} // Its marks may be of another trash.
	for row, err := range catalog.Checkpoints.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		if ^catalog.Number(row.Key) <= r.base {
			break
		}
		rows = append(rows, catalog.Checkpoints.Delete(row.Key))
	}
	for row, err := range catalog.NamedTrees.Scan(b, catalog.Ascending(r.base+1)) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, catalog.NamedTrees.Delete(row.Key))
	}
	for name, err := range catalog.Names.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		if version := name.Value.GetVersion(); version > r.base { // It needs a tree of its own again.
			rows = append(rows, catalog.NewNames.Set(catalog.Ascending(version), &catalog.NewName{TimeMs: r.state.TimeMs}))
		}
	}
	return rows, nil
}
