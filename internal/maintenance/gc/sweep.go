package gc

import (
	"context"
	"math"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// routineSweep is how many packs a routine collection lists. The next goes on from there.
var routineSweep = 2000

// askedSweep is how many packs, and how many chunks, are listed by a collection that a person asked for.
const askedSweep = 20_000

// verdict is what the catalog says of a listed object.
type verdict int

const (
	keep verdict = iota
	drop
	keepRest // nothing later in the listing is worth a look
)

// sweep deletes listed objects that the catalog has passed by: commits behind the horizon,
// whatever was stored and never committed, and whatever was condemned and is still there.
//
// A listing only ever suggests keys. Each is judged by a catalog that is new enough to know
// of its writer, going by the number in the key, so a stale snapshot can only keep too much.
func (c *collection) sweep(ctx context.Context) error {
	// A backup needs all that was kept when it began, and a newer snapshot may have let go of some.
	on, err := c.lookIfOn(ctx)
	if err != nil {
		return err
	}
	if !on && !c.DryRun {
		return errOff
	}
	// A collection that is under way may trace by an older snapshot than this, and need commits that this one has let
	// go.
	overtaken, err := c.anotherIsAtWork()
	if err != nil {
		return err
	}
	if overtaken && !c.DryRun {
		return errRevoked
	}
	if err := c.awaitFollowers(ctx); err != nil {
		return err
	}
	c.cfg.AtPoint(ctx, BeforeSweep)
	horizon, _, err := c.nextHorizon(0)
	if err != nil {
		return err
	}
	k, err := c.keptFrom(horizon)
	if err != nil {
		return err
	}
	row, err := c.storedCounts()
	if err != nil {
		return err
	}
	c.gone().age(c.cfg.Now())
	layout := c.cfg.Log.BlockStore.Layout
	judgeCommit := func(key string) (verdict, error) { return c.judgeCommit(k, key) }
	if _, err := c.sweepUnder(ctx, layout.LogPrefix(), "", math.MaxInt, judgeCommit); err != nil {
		return err
	}
	if err := c.deleteTablePacks(ctx, 0, row.LastWhole().GetSince()); err != nil {
		return err
	}
	switch {
	case c.Audit:
		_, err = c.sweepUnder(ctx, layout.PackPrefix(), "", math.MaxInt, c.judgePack)
		return err
	case c.Routine:
		cursor, err := c.sweepUnder(ctx, layout.PackPrefix(), c.packCursor, routineSweep, c.judgePack)
		if err != nil {
			return err
		}
		c.packCursor = cursor
		if c.table != nil { // The tree is busy, so the audit will come.
			return nil
		}
		c.chunkCursor, err = c.sweepChunks(ctx, row, c.chunkCursor, quietListing)
		return err
	}
	if _, err := c.sweepUnder(ctx, layout.PackPrefix(), "", askedSweep, c.judgePack); err != nil {
		return err
	}
	_, err = c.sweepChunks(ctx, row, "", askedSweep)
	return err
}

// sweepChunks looks at some chunks for any that were missed when they were judged: a listing lags, and a slow PUT can
// land after its key was deleted. It goes by a stored table alone, and returns the key after which to go on.
func (c *collection) sweepChunks(ctx context.Context, row *catalog.Counts, after string, budget int) (cursor string, err error) {
	if row.GetChunksJudged() == 0 || row.GetMiscount() != "" {
		return "", nil
	}
	row = row.LastWhole()
	table, err := counts.Open(c.tableSource(ctx), row)
	if err != nil {
		return "", err
	}
	spared, err := table.Spared()
	if err != nil {
		return "", err
	}
	var judged counts.References
	layout := c.cfg.Log.BlockStore.Layout
	for o, err := range c.cfg.Log.BlockStore.Bulk.List(ctx, layout.DataPrefix(), after) {
		if err != nil {
			return "", err
		}
		lease, hash, ok := layout.ParseChunk(o.Key)
		known := ok && row.GetChunksKnownFrom() <= lease.Number && lease.Number < row.GetChunksJudged()
		if known && !slices.Contains(spared, lease) && !(c.Routine && c.gone().has(o.Key)) {
			judged = append(judged, counts.Chunk(lease, hash, uint64(o.Size)))
		}
		budget--
		if budget == 0 {
			cursor = o.Key
			break
		}
	}
	dead, err := table.Uncounted(judged)
	if err != nil {
		return "", err
	}
	objects := c.chunkObjects(dead)
	if err := c.deleteChunks(ctx, objects); err != nil {
		return "", err
	}
	c.report.DeadChunks += c.countDeleted(objects)
	return cursor, nil
}

// sweepUnder judges up to budget keys. It returns the key after which to go on, or nothing if it came to the end.
func (c *collection) sweepUnder(
	ctx context.Context, prefix, after string, budget int, judge func(string) (verdict, error),
) (cursor string, err error) {
	var dead []object
	for o, err := range c.cfg.Log.BlockStore.Bulk.List(ctx, prefix, after) {
		if err != nil {
			return "", err
		}
		v, err := judge(o.Key)
		if err != nil {
			return "", err
		}
		if v == drop && !(c.Routine && c.gone().has(o.Key)) {
			dead = append(dead, object{o.Key, uint64(o.Size)})
		}
		if len(dead) == deleteBatch {
			if err := c.delete(ctx, dead); err != nil {
				return "", err
			}
			dead = nil
		}
		budget--
		if budget == 0 {
			cursor = o.Key
		}
		if budget == 0 || v == keepRest {
			break
		}
	}
	return cursor, c.delete(ctx, dead)
}

// judgeCommit relies on the order of the log's keys, by epoch and then by number,
// to list little but garbage. A lost epoch's commits go when the horizon nears them.
func (c *collection) judgeCommit(k *kept, key string) (verdict, error) {
	if epoch, ok := c.cfg.Log.BlockStore.Layout.ParseEpochRecord(key); ok {
		passed, err := commitlog.EpochPassed(c.catalog, epoch)
		if !passed {
			return keep, err
		}
		return drop, nil
	}
	id, ok := segment.Parse(c.cfg.Log.BlockStore.Layout, key)
	if !ok {
		return keep, nil
	}
	for i := id.Count - 1; i >= 0; i-- { // A segment goes once all its commits may.
		v, err := c.judgeOneCommit(k, id.Commit(i))
		if v == keepRest && id.Commit(0).Number < c.discardedBy {
			c.noteKeptBy("the history, whose oldest commit is stored with earlier ones: run it again later")
		}
		if v != drop {
			return v, err
		}
	}
	return drop, nil
}

func (c *collection) judgeOneCommit(k *kept, pack block.PackID) (verdict, error) {
	if pack.Number > c.state.Number {
		return keep, nil
	}
	if !k.replays(pack.Number) {
		return drop, nil
	}
	switch id, err := commitlog.IDAt(c.catalog, pack.Number); {
	case err != nil:
		return keep, err
	case id.Pack() != pack:
		return drop, nil
	case pack.Number > k.horizon.Number:
		return keepRest, nil
	}
	return keep, nil
}

// judgePack keeps a pack that a commit may yet name: a checkpoint later than the newest, or one under a live write
// lease.
func (c *collection) judgePack(key string) (verdict, error) {
	id, ok := c.cfg.Log.BlockStore.Layout.ParsePack(key)
	if !ok || id.Kind == block.Counts || id.Number > c.state.Checkpoint.Number {
		return keep, nil
	}
	if row, err := catalog.Packs.Get(c.catalog, id.String()); err != nil || row.Value != nil {
		return keep, err
	}
	return c.judgeWriteLease(block.WriteLease{Number: id.Number, Nonce: id.Nonce})
}

func (c *collection) judgeWriteLease(t block.WriteLease) (verdict, error) {
	if lease, err := catalog.Leases.Get(c.catalog, t.String()); err != nil || lease.Value != nil {
		return keep, err
	}
	return drop, nil
}
