package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// A store throttles by prefix and counts each key of a batch, and dead commits share their prefix with new ones.
const (
	deletesPerSecond = 1500
	deleteBatch      = 250
	// Chunks share no prefix with commits, so they may be deleted faster, and several batches at a time.
	// This rate is 250 million a day. It rises with Options.Rate.
	chunkDeletesPerSecond = 3000
	parallelChunkDeletes  = 8
)

// condemnBatch bounds what a collector that dies leaves for the sweep to find.
var condemnBatch = 8192

// object is something to delete.
type object struct {
	key  string
	size uint64
}

// removal returns the changes that condemn o.
func (o *candidate) removal() []catalog.Change {
	return append(o.evictions(), catalog.Packs.Delete(o.id.String()))
}

// evictions returns the changes that remove the forwarding of the tenants that have no live block.
func (o *candidate) evictions() (changes []catalog.Change) {
	for _, t := range o.tenants {
		if t.forward != nil && len(t.pieces) == 0 {
			changes = append(changes, catalog.Forwards.Delete(t.id.String()))
		}
	}
	return changes
}

// tidying returns the changes for an object that stays. A copy from before format 6 gets its list of tenants.
func (o *candidate) tidying() []catalog.Change {
	changes := o.evictions()
	if o.compacted() && len(o.row.GetTenants()) == 0 {
		row := proto.CloneOf(o.row)
		for _, t := range o.tenants {
			row.Tenants = append(row.Tenants, t.id.String())
		}
		changes = append(changes, catalog.Packs.Set(o.id.String(), row))
	}
	return changes
}

// doom queues packs for deletion. Their rows must be gone already.
func (c *collection) doom(packs []*candidate) {
	for _, o := range packs {
		for _, key := range c.cfg.Log.BlockStore.Layout.Copies(o.id) {
			c.doomed = append(c.doomed, object{key, o.row.GetSize()})
		}
	}
}

// condemnHistory removes the rows, and dooms the catalog's packs, that only versions no longer kept had a use for.
func (c *collection) condemnHistory(ctx context.Context, k *kept) error {
	spent, hadBytes, err := k.spentRows(c.catalog)
	if err != nil {
		return err
	}
	if hadBytes {
		forget, err := c.forgetBytesUntil()
		if err != nil {
			return err
		}
		spent = slices.Insert(spent, 0, forget)
	}
	if err := c.amend(ctx, spent...); err != nil {
		return err
	}
	if hadBytes && !c.DryRun {
		c.bytesUntil = c.writeLease.version()
	}
	outworn, err := outwornCatalog(c.catalog, k)
	if err != nil {
		return err
	}
	return c.condemn(ctx, outworn, nil)
}

// condemn removes the rows of the dead packs and dooms them. It tidies the rows of those that stay.
func (c *collection) condemn(ctx context.Context, dead, staying []*candidate) error {
	var edits []edit
	for _, o := range dead {
		edits = append(edits, changing(o.removal()...))
	}
	for _, o := range staying {
		if changes := o.tidying(); len(changes) > 0 {
			edits = append(edits, changing(changes...))
		}
	}
	if err := c.amend(ctx, edits...); err != nil {
		return err
	}
	c.report.DeadPacks += uint64(len(dead))
	c.doom(dead)
	if len(c.doomed) < condemnBatch {
		return nil
	}
	return c.deleteDoomed(ctx, BeforeDelete)
}

// deleteDoomed deletes what has just been condemned.
func (c *collection) deleteDoomed(ctx context.Context, at Point) error {
	doomed := c.doomed
	c.doomed = nil
	if !c.DryRun && len(doomed) > 0 {
		if !retry.Sleep(ctx, c.cfg.slack()) {
			return ctx.Err()
		}
		if err := c.awaitFollowers(ctx); err != nil {
			return err
		}
		c.cfg.AtPoint(ctx, at)
	}
	return c.delete(ctx, doomed)
}

func (c *collection) delete(ctx context.Context, objects []object) error {
	for batch := range slices.Chunk(objects, deleteBatch) {
		if err := c.deleteBatch(ctx, c.deletes, batch); err != nil {
			return err
		}
		c.countDeleted(batch)
	}
	return nil
}

// countDeleted reports objects as deleted, and returns how many of them had not been already.
func (c *collection) countDeleted(objects []object) (count uint64) {
	for _, o := range objects {
		if !c.gone().has(o.key) {
			count++
			c.report.DeletedBytes += o.size
		}
		c.gone().add(o.key, c.cfg.Now())
	}
	c.report.DeletedObjects += count
	c.step(c.report.GetStep())
	return count
}

func (c *collection) deleteBatch(ctx context.Context, limiter *rate.Limiter, batch []object) error {
	if c.DryRun {
		return nil
	}
	keys := make([]string, len(batch))
	for i, o := range batch {
		keys[i] = o.key
	}
	if err := limiter.WaitN(ctx, len(keys)); err != nil {
		return err
	}
	return c.cfg.Log.BlockStore.Bulk.Delete(ctx, keys...)
}

// gone returns the keys that have been deleted lately, or in a dry run would have been.
func (c *collection) gone() *recentKeys {
	if !c.DryRun {
		return &c.deleted
	}
	if c.wouldDelete == nil {
		c.wouldDelete = c.deleted.clone()
	}
	return c.wouldDelete
}

// recentKeys remembers deleted keys for about as long as listings go on showing
// them, so that they are neither deleted nor counted twice. Forgetting is harmless.
type recentKeys struct {
	young, old map[string]bool
	since      time.Time
}

const (
	recentFor     = time.Minute
	maxRecentKeys = 1 << 17
)

func (r *recentKeys) age(now time.Time) {
	if r.young == nil || now.Sub(r.since) > recentFor || len(r.young) >= maxRecentKeys {
		r.young, r.old, r.since = map[string]bool{}, r.young, now
	}
}

func (r *recentKeys) add(key string, now time.Time) {
	r.age(now)
	r.young[key] = true
}

func (r *recentKeys) has(key string) bool { return r.young[key] || r.old[key] }

func (r *recentKeys) clone() *recentKeys {
	return &recentKeys{maps.Clone(r.young), r.old, r.since}
}
