package gc

// A version between two checkpoints needs the first of them and all the commits since, which may be
// far larger than the tree. So soon after a version is named it is written out, as a checkpoint would be,
// and from then on it costs only the blocks that it alone holds.
//
// Naming a version adds a row to catalog.NewNames, and the commit that records its tree removes that, so any
// server can take the work up. It runs beside collections, under a write lease of its own. That is safe because:
//   - The tree refers only to its own packs, and to blocks that the version's checkpoint and commits
//     refer to. A collection whose snapshot lacks the tree keeps all those, if it keeps the version.
//   - A version that is no longer kept never is again. So if it was released meanwhile, nobody will
//     read or trace its tree, and the next collection removes the row.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

var (
	// A round of names shares one write lease, its packs and one commit. It ends at so many names, or packs.
	maxRoundNames = 64
	maxRoundPacks = 256
)

// openTimeout is how long the replay of one version may take. Its commits may be lost, and other names are waiting.
const openTimeout = 10 * time.Minute

// needEvery is how often a slow replay asks whether its version still needs a tree.
const needEvery = 2 * time.Second

var errNeedless = errors.New("the version no longer needs a tree")

// nameDelay is how long a name must last before it is worth a tree. Many are only held for moments.
func (c Config) nameDelay() time.Duration { return min(c.History/2, time.Minute) }

type newName = catalog.Item[*catalog.NewName]

// writeNames gives a tree of its own to each named version that is due one. One that fails does not stop the others.
func (g *Collector) writeNames(ctx context.Context) error {
	var failure error
	for from := ""; ctx.Err() == nil; {
		c := &collection{Collector: g}
		if on, err := c.lookIfOn(ctx); err != nil || !on {
			return err
		}
		due, err := c.dueNames(from)
		if err != nil || len(due) == 0 {
			return cmp.Or(failure, err)
		}
		tried, err := c.writeRound(ctx, due)
		failure = cmp.Or(failure, err)
		from = due[max(tried, 1)-1].Key + "\x00"
	}
	return ctx.Err()
}

// dueNames returns a round of names, from a key on. A version waits for a checkpoint
// at or after it: only then is it certain which checkpoint the collector keeps for it.
func (c *collection) dueNames(from string) (due []newName, err error) {
	for row, err := range catalog.NewNames.Scan(c.catalog, from) {
		if err != nil || len(due) == maxRoundNames || catalog.Number(row.Key) > c.state.Checkpoint.Number {
			return due, err
		}
		if c.nowMs()-row.Value.GetTimeMs() >= c.cfg.nameDelay().Milliseconds() {
			due = append(due, row)
		}
	}
	return due, nil
}

// needsTree reports whether a version is still held, and would have to be replayed.
func (c *collection) needsTree(version uint64) (bool, error) {
	held, err := c.catalog.Held(version)
	if err != nil || !held {
		return false, err
	}
	written, err := catalog.NamedTrees.Has(c.catalog, catalog.Ascending(version))
	if err != nil || written {
		return false, err
	}
	checkpointed, err := catalog.Checkpoints.Has(c.catalog, catalog.Descending(version))
	return !checkpointed, err
}

// writeRound deals with the first of some names, and returns how many it has tried.
func (c *collection) writeRound(ctx context.Context, due []newName) (tried int, err error) {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	if err := c.lease(ctx, commitlog.Nonce(), edit{}); err != nil {
		return len(due), err
	}
	defer c.writeLease.keepAlive(ctx, c.renewEvery, abandon)()

	packer := c.cfg.Log.NewPacker(ctx, c.writeLease.WriteLease)
	var (
		done    edit
		failure error
		last    *commitlog.Version
	)
	for _, name := range due {
		if len(packer.Packs) >= maxRoundPacks {
			break
		}
		tried++
		version := catalog.Number(name.Key)
		needed, err := c.needsTree(version)
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		if needed {
			var row *catalog.NamedTree
			last, row, err = c.writeTree(ctx, packer, version, last)
			if errors.Is(err, errNeedless) { // The snapshot is as stale for the other names.
				break
			}
			if err != nil {
				failure = cmp.Or(failure, fmt.Errorf("version %d: %w", version, err))
				continue
			}
			done.change = append(done.change, catalog.NamedTrees.Set(name.Key, row))
			done.expect = append(done.expect, catalog.NamedTrees.Delete(name.Key))
		}
		done.change = append(done.change, catalog.NewNames.Delete(name.Key))
		done.expect = append(done.expect, catalog.NewNames.Set(name.Key, name.Value)) // It may have been named again.
	}
	return tried, cmp.Or(c.commitRound(ctx, packer, done), failure)
}

// writeTree replays a version and writes it out. Near is the one before it in the round, or nil.
func (c *collection) writeTree(ctx context.Context, packer *commitlog.Packer, version uint64, near *commitlog.Version) (*commitlog.Version, *catalog.NamedTree, error) {
	v, err := c.openWhileNeeded(ctx, version, near)
	if err != nil {
		return nil, nil, err
	}
	root, err := packer.Append(nil, v.Root)
	return v, &catalog.NamedTree{Root: root, TimeMs: v.TimeMs, Written: c.writeLease.Number}, err
}

// openWhileNeeded replays a version, but gives up with errNeedless once that is released, or has a tree from another
// server. A collection may then delete its commits, and the replay would take them for hidden ones and wait.
func (c *collection) openWhileNeeded(ctx context.Context, version uint64, near *commitlog.Version) (*commitlog.Version, error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watching.Go(func() {
		for retry.Sleep(ctx, needEvery) {
			now := &collection{Collector: c.Collector}
			if err := now.look(ctx); err != nil {
				continue
			}
			if needed, err := now.needsTree(version); err == nil && !needed {
				giveUp(errNeedless)
			}
		}
	})
	v, err := c.cfg.Log.Open(ctx, c.state, version, near, "/")
	if errors.Is(context.Cause(ctx), errNeedless) {
		return nil, errNeedless
	}
	return v, err
}

// commitRound records the trees once the store shows their packs: a reader must not have to wait for a name that it could read before.
func (c *collection) commitRound(ctx context.Context, packer *commitlog.Packer, done edit) error {
	packer.Flush()
	if err := packer.Wait(); err != nil {
		return err
	}
	for _, pack := range packer.Packs {
		if err := c.awaitPack(ctx, pack.ID); err != nil {
			return err
		}
		done.change = append(done.change, catalog.Packs.Set(pack.ID.String(), &catalog.Pack{Added: pack.ID.Number, Size: pack.Size}))
	}
	c.cfg.AtPoint(ctx, BeforeNamedTree)
	err := c.writeLease.finish(ctx, done)
	if errors.Is(err, api.Code_CONFLICT) {
		return fmt.Errorf("another server got there first, or the write lease has ended: %w", err)
	}
	return err
}
