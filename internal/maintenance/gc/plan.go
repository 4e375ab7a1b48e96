package gc

import (
	"cmp"
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// A pack is compacted when no more than this share of it is live. What is
// live in the nursery is often about to die, so there it takes less.
var (
	sparseShare        = 0.6
	sparseNurseryShare = 0.125
)

// plan is what a collection has decided, before it has destroyed anything.
type plan struct {
	dead      []*candidate
	sparse    []*candidate // oldest first
	chunks    chunkMarks
	spent     []edit
	remaining uint64 // bytes, of the tree's packs that were judged
	unripe    uint64 // those of them that are in packs from schedule.unripe on
}

// candidate is an object that the trace can judge.
type candidate struct {
	id      block.PackID
	row     *catalog.Pack
	tenants []tenant // the pack itself or, if compaction wrote it, those that are forwarded to it
	live    uint64
}

// tenant is a pack as refs name it, and the pieces of it that live.
type tenant struct {
	id     block.PackID
	pieces []piece
}

func (o *candidate) compacted() bool { return o.row.GetOldest() != 0 }

// oldest is the lowest number of any pack that has blocks in o.
func (o *candidate) oldest() uint64 { return cmp.Or(o.row.GetOldest(), o.id.Number) }

func (o *candidate) house(id block.PackID, live spans, forward *catalog.Forward) {
	t := tenant{id, live.merge().coarsen(maxSpans).pieces(forward)}
	for _, p := range t.pieces {
		o.live += uint64(p.length())
	}
	o.tenants = append(o.tenants, t)
}

func (c *collection) plan(ctx context.Context, k *kept, sched *schedule) (*plan, error) {
	t, err := c.trace(ctx, k, sched)
	if err != nil {
		return nil, err
	}
	if err := c.markFormerTrash(ctx, k, t); err != nil {
		return nil, err
	}
	candidates, err := c.candidates(k, sched.from, t.live)
	if err != nil {
		return nil, err
	}
	p := &plan{chunks: t.chunks}
	quiet := k.horizon.Root.Changed == c.state.Root.Changed
	for _, o := range candidates {
		before := p.remaining
		p.judge(o, c.Routine && !quiet && o.oldest() >= sched.nursery)
		c.report.LiveBytes += o.live
		if o.oldest() >= sched.unripe {
			p.unripe += p.remaining - before
		}
	}
	outworn, err := outwornCatalog(c.catalog, k)
	if err != nil {
		return nil, err
	}
	p.dead = append(p.dead, outworn...)
	p.spent, err = k.spentRows(c.catalog)
	return p, err
}

func (p *plan) judge(o *candidate, young bool) {
	share := sparseShare
	if young {
		share = sparseNurseryShare
	}
	switch blocks := o.row.GetSize() - uint64(len(block.PackHeader)); {
	case o.live == 0:
		p.dead = append(p.dead, o)
	case float64(o.live) <= share*float64(blocks):
		p.sparse, p.remaining = append(p.sparse, o), p.remaining+o.live
	default:
		p.remaining += o.row.GetSize()
	}
}

// candidates returns the objects of which the trace has seen every user, oldest first.
func (c *collection) candidates(k *kept, from uint64, live map[block.PackID]spans) ([]*candidate, error) {
	var all []*candidate
	compacted := map[block.PackID]*candidate{}
	for row, err := range catalog.Packs.Scan(c.catalog, catalog.Ascending(from)) {
		id, err := packOf(row.Key, err)
		if err != nil {
			return nil, err
		}
		o := &candidate{id: id, row: row.Value}
		if id.Kind == block.Catalog || o.row.GetAdded() > k.horizon.Number || o.oldest() < from {
			continue
		}
		if all = append(all, o); o.compacted() {
			compacted[id] = o
		} else {
			o.house(id, live[id], nil)
		}
	}
	for row, err := range catalog.Forwards.Scan(c.catalog, catalog.Ascending(from)) {
		id, err := packOf(row.Key, err)
		if err != nil {
			return nil, err
		}
		home, err := target(row)
		if err != nil {
			return nil, err
		}
		if o := compacted[home]; o != nil {
			o.house(id, live[id], row.Value)
		}
	}
	slices.SortStableFunc(all, func(a, b *candidate) int { return cmp.Compare(a.oldest(), b.oldest()) })
	return all, nil
}

// packOf reads the key of a row that a scan has yielded with err.
func packOf(key string, err error) (block.PackID, error) {
	id, ok := block.ParsePackID(key)
	if err == nil && !ok {
		err = api.Errorf(api.Code_CORRUPT, "", "the catalog names a pack %q", key)
	}
	return id, err
}

// outwornCatalog returns the catalog's packs from before the horizon's catalog was last written out whole.
func outwornCatalog(b catalog.Catalog, k *kept) (dead []*candidate, err error) {
	last, err := catalog.Schedules.Get(b, "")
	if err != nil {
		return nil, err
	}
	for row, err := range catalog.Packs.Scan(b, catalog.Ascending(last.Value.GetCatalogSince())) {
		id, err := packOf(row.Key, err)
		if err != nil || id.Number >= k.horizon.CatalogSince {
			return dead, err
		}
		if id.Kind == block.Catalog {
			dead = append(dead, &candidate{id: id, row: row.Value})
		}
	}
	return dead, nil
}
