// Package recovery rebuilds the root from the bucket, when the register is lost for good.
//
// A commit is stored before it is acknowledged, and an epoch builds on the root
// that it took over. So the longest unbroken log of the highest epoch has every
// acknowledged write, and beyond them only writes whose outcome was unknown.
//
// This is the one place where Coppice trusts a listing, which is why it waits for
// the listing to settle, and why the root that it returns has collection turned off:
// if a commit was missed, nothing is deleted until someone has looked.
package recovery

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// DefaultSettle is how long listings must stay the same. It should outlast the store's lag.
const DefaultSettle = time.Minute

// epochGap puts the new epoch beyond any that the lost register gave out
// without a trace, and whose commits might still be on their way to the store.
const epochGap = 1 << 20

// ErrLoss means that the bucket lacks more than a crash can explain.
var ErrLoss = api.Errorf(api.Code_CORRUPT, "", "acknowledged commits are missing or damaged")

// Config describes a recovery.
type Config struct {
	Store  objstore.Store
	Tree   block.Layout // may be empty if the bucket holds only one
	Settle time.Duration
	// AcceptLoss goes on even if the bucket shows that acknowledged commits are missing.
	AcceptLoss bool
	Progress   func(step string) // may be nil
}

// Plan is where a tree would carry on from.
type Plan struct {
	Tree   block.Layout
	Head   commitlog.ID
	TimeMs int64 // of Head
	// Stranded counts the later commits, which cannot be used since one before them is missing.
	// A crash leaves a few, none of them acknowledged.
	Stranded int

	checkpoint *commitlog.Checkpoint
	epoch      commitlog.Epoch
}

// Survey finds the newest version that the bucket can rebuild. It writes nothing.
func Survey(ctx context.Context, cfg Config) (*Plan, error) {
	if cfg.Settle = cmp.Or(cfg.Settle, DefaultSettle); cfg.Progress == nil {
		cfg.Progress = func(string) {}
	}
	log, err := settled(ctx, cfg)
	if err != nil {
		return nil, err
	}
	cfg.Progress("reading the newest commits")
	s := &search{store: cfg.Store, log: log, timeout: cfg.Settle, headers: map[block.PackID]*header{}}
	head, err := s.newest(ctx)
	if err != nil {
		return nil, err
	}
	if s.confirmed > head.Number && !cfg.AcceptLoss {
		return nil, fmt.Errorf("%w: the tree may have reached version %d, and %d is the newest that can be rebuilt", ErrLoss, s.confirmed, head.Number)
	}
	highest := log.epochs[len(log.epochs)-1].Number
	if highest > math.MaxUint32-2*epochGap {
		return nil, api.Errorf(api.Code_CORRUPT, "", "the bucket has epoch %d, and there is no room above it", highest)
	}
	return &Plan{
		Tree: log.tree, Head: head.ID, TimeMs: head.timeMs, Stranded: s.stranded,
		checkpoint: head.checkpoint, epoch: commitlog.Epoch{Number: highest + epochGap, Nonce: commitlog.Nonce()},
	}, nil
}

// Root stores one more commit, which turns collection off, and returns the root for
// a new register once the store shows it. If no register takes it, it is an orphan like any other.
func (p *Plan) Root(ctx context.Context, store objstore.Store) (commitlog.Root, error) {
	c := &commitlog.Commit{
		ID: commitlog.ID{Number: p.Head.Number + 1, Epoch: p.epoch}, Parent: p.Head, EpochStart: p.Head.Number + 1,
		TimeMs: p.TimeMs, Checkpoint: p.checkpoint,
	}
	c.Rows = []catalog.Change{commitlog.EpochRow(c), catalog.Settings.Set(catalog.CollectionOffKey, &catalog.Setting{Value: 1})}
	canonical, key := c.Seal(0), p.Tree.Pack(c.Pack())
	err := store.Put(ctx, key, commitlog.PackCommit(c.Hash, canonical))
	if err == nil {
		_, err = getShown(ctx, store, key)
	}
	return commitlog.Root{Tree: p.Tree, Epoch: p.epoch, Head: c.ID}, err
}

// madeByRecovery recognises what Root stores. Whoever else turns collection off does it by a write, which has an outcome.
func madeByRecovery(c *commitlog.Commit) bool {
	return len(c.Outcomes) == 0 && len(c.Rows) == 2 && c.Rows[1].Key == catalog.Settings.Key(catalog.CollectionOffKey)
}
