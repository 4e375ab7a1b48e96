package gc

// The counts tell of an object's death only if it was ever counted. Most packs, and many chunks, die before that, or
// are never committed. So each pack and each chunk is also judged once, when it has become old enough.
//
// A commit can name an object in two ways only: under the write lease that it was stored with, while that is live, or
// by taking it from a kept version or the trash. So call a lease settled if it had been granted, and had ended, by the
// horizon. The catalog of the horizon's own checkpoint tells. An object of a settled lease is live only if the roots
// reach it, since they include all that later commits took from older versions. Once they do not, nothing can name it
// again, and its delete is right however late it comes.
//
//	lease numbers   ───────────s────────┬──────────s───────┬──────────────▶     s: spared, since it was live then
//	                judged already      │ judged now       └ the horizon
//
// Packs are found in the catalog. Chunks have no rows, but their keys sort by the number of their lease, so the young
// ones are one run of a listing. One that a listing shows late is left to the sweep (sweep.go) or the audit.

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// judgeBatch is how many listed chunks, or rows of packs, are looked up in the table at a time.
var judgeBatch = 4096

// quietListing is how many chunks are looked at to learn whether a quiet tree is worth a collection.
const quietListing = 1000

// readLeases finds the write leases that were live at the horizon. It must come before settled.
func (k *kept) readLeases(src block.Source) error {
	k.live = map[block.WriteLease]bool{}
	for row, err := range catalog.Leases.Scan(catalog.Open(src, catalog.TreeAt(k.horizon.Catalog)), "") {
		if err != nil {
			k.live = nil
			return err
		}
		if lease, _ := block.ParseWriteLease(row.Key); row.Value.GetPinned() == 0 {
			k.live[lease] = true
		}
	}
	return nil
}

func (k *kept) settled(lease block.WriteLease) bool {
	return k.live != nil && lease.Number <= k.horizon.Number && !k.live[lease]
}

// settle makes suspects of the packs whose leases have become settled, and lists their uncounted chunks as dead.
func (c *collection) settle(ctx context.Context, k *kept) error {
	c.cfg.AtPoint(ctx, BeforeChunks)
	if err := c.settleSpared(ctx, k); err != nil {
		return err
	}
	row, end := c.table.Row, min(k.horizon.Number+1, c.forgotten)
	for _, lease := range k.liveFrom(row.GetChunksJudged()) {
		if err := c.table.Spare(lease); err != nil {
			return err
		}
	}
	for row.GetPacksJudged() < end {
		packs, next, err := packsBetween(c.catalog, row.GetPacksJudged(), end)
		if err != nil {
			return err
		}
		if err := c.suspect(packs); err != nil {
			return err
		}
		row.PacksJudged = next
		if err := c.flushIfDue(ctx); err != nil {
			return err
		}
	}
	return c.judgeChunksBetween(ctx, k, &row.ChunksJudged, end, func() bool { return false })
}

// settleSpared judges the objects of the spared leases that are now settled.
func (c *collection) settleSpared(ctx context.Context, k *kept) error {
	spared, err := c.table.Spared()
	if err != nil {
		return err
	}
	spared = slices.DeleteFunc(spared, func(lease block.WriteLease) bool { return !k.settled(lease) })
	for leases := range slices.Chunk(spared, parallelStripes) {
		for i, listing := range c.lister().listLeases(ctx, leases) {
			packs, err := packsOf(c.catalog, leases[i])
			if err != nil {
				return err
			}
			if err := c.suspect(packs); err != nil {
				return err
			}
			if err := c.judgeChunks(k, listing, func(uint64) error { return c.flushIfDue(ctx) }); err != nil {
				return err
			}
			if err := c.table.Unspare(leases[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *collection) suspect(packs []block.PackID) error {
	for _, id := range packs {
		if err := c.table.Suspect(id); err != nil {
			return err
		}
	}
	return nil
}

// packsBetween returns a batch of the tree's packs, as refs name them, from a number up to next. That is at most end.
func packsBetween(b catalog.Catalog, first, end uint64) (packs []block.PackID, next uint64, err error) {
	next = end
	// A batch ends between two numbers.
	add := func(id block.PackID, taken int) (more bool) {
		if taken >= judgeBatch {
			next = min(next, max(id.Number, first+1))
		}
		if id.Number < next {
			packs = append(packs, id)
		}
		return id.Number < next
	}
	for row, err := range catalog.Packs.Scan(b, catalog.Ascending(first)) {
		id, err := packOf(row.Key, err)
		if err != nil {
			return nil, 0, err
		}
		if id.Number < next && (id.Kind == block.Catalog || row.Value.GetOldest() != 0) {
			continue
		}
		if !add(id, len(packs)) {
			break
		}
	}
	uncompacted := len(packs)
	for row, err := range catalog.Forwards.Scan(b, catalog.Ascending(first)) {
		id, err := packOf(row.Key, err)
		if err != nil {
			return nil, 0, err
		}
		if !add(id, len(packs)-uncompacted) {
			break
		}
	}
	return slices.DeleteFunc(packs, func(id block.PackID) bool { return id.Number >= next }), next, nil
}

func packsOf(b catalog.Catalog, lease block.WriteLease) ([]block.PackID, error) {
	packs, _, err := packsBetween(b, lease.Number, lease.Number+1)
	return slices.DeleteFunc(packs, func(id block.PackID) bool { return id.Nonce != lease.Nonce }), err
}

var errTimeIsUp = errors.New("the time for this step is up")

// judgeChunksBetween judges the listed chunks whose leases are numbered from *next up to end, and keeps *next up to
// date.
func (c *collection) judgeChunksBetween(ctx context.Context, k *kept, next *uint64, end uint64, timeIsUp func() bool) error {
	first := *next
	if first >= end {
		return nil
	}
	err := c.judgeChunks(k, c.lister().list(ctx, first, end), func(reached uint64) error {
		*next = reached
		if reached > first && timeIsUp() {
			return errTimeIsUp
		}
		return c.flushIfDue(ctx)
	})
	if errors.Is(err, errTimeIsUp) {
		return nil
	}
	if err == nil {
		*next = end
	}
	return err
}

// judgeChunks lists as dead the uncounted chunks of a listing. Between batches it tells which lease number it has
// reached.
func (c *collection) judgeChunks(k *kept, listing iter.Seq2[objstore.Object, error], between func(uint64) error) error {
	var batch counts.References
	judge := func() error {
		uncounted, err := c.table.Uncounted(batch)
		if err != nil {
			return err
		}
		c.report.LiveBytes += sizeOf(batch) - sizeOf(uncounted)
		batch = nil
		return c.listDead(k, uncounted)
	}
	for o, err := range listing {
		if err != nil {
			return err
		}
		lease, hash, ok := c.cfg.Log.BlockStore.Layout.ParseChunk(o.Key)
		if !ok || !k.settled(lease) {
			continue
		}
		if len(batch) == judgeBatch {
			if err := judge(); err != nil {
				return err
			}
			if err := between(lease.Number); err != nil {
				return err
			}
		}
		batch = append(batch, counts.Chunk(lease, hash, uint64(o.Size)))
	}
	return judge()
}

func sizeOf(objects counts.References) (size uint64) {
	for _, o := range objects {
		size += uint64(o.Length)
	}
	return size
}

// hasUnjudged reports whether there are objects that could be judged now, and never have been.
// An abandoned upload changes no version, so nothing else would call for a collection of a quiet tree.
func (c *collection) hasUnjudged(ctx context.Context, k *kept, table *counts.Table, from uint64) (bool, error) {
	spared, err := table.Spared()
	if err != nil {
		return false, err
	}
	spared = slices.DeleteFunc(spared, func(lease block.WriteLease) bool { return !k.settled(lease) })
	if len(spared) > parallelStripes {
		return true, nil
	}
	for _, lease := range spared {
		if packs, err := packsOf(c.catalog, lease); err != nil || len(packs) > 0 {
			return true, err
		}
	}
	listings := c.lister().listLeases(ctx, spared)
	if from <= k.horizon.Number {
		listings = append(listings, c.lister().list(ctx, from, k.horizon.Number+1))
	}
	listed := 0
	for _, listing := range listings {
		for o, err := range listing {
			listed++
			lease, _, ok := c.cfg.Log.BlockStore.Layout.ParseChunk(o.Key)
			if err != nil || ok && k.settled(lease) || listed == quietListing {
				return true, err
			}
		}
	}
	return false, nil
}
