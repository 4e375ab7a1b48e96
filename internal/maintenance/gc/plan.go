package gc

import (
	"cmp"
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
)

var (
	// A pack is compacted when no more than this share of it is live. What is live in a pack
	// that is judged for the first time is often about to die, so there it takes less.
	sparseShare        = 0.6
	sparseNurseryShare = 0.125
	// maxSparseBytes bounds the memory of the packs that wait for one collection's compaction.
	maxSparseBytes = 64 << 20
)

// candidate is an object of the store that holds blocks of the tree.
type candidate struct {
	id      block.PackID
	row     *catalog.Pack
	tenants []tenant // the pack itself or, if compaction wrote it, those that are forwarded to it
	live    uint64   // A copy would have so many bytes. It may keep the room of some dead blocks.
	used    uint64   // The live blocks have so many.
}

// tenant is a pack as refs name it, and the pieces of it that live.
type tenant struct {
	id      block.PackID
	forward *catalog.Forward // It is nil if the pack is still its own object.
	pieces  []piece
	former  []*block.Ref // These nodes of a former trash are kept without being counted.
}

func (o *candidate) compacted() bool { return o.row.GetOldest() != 0 }

// oldest is the lowest number of any pack that has blocks in o.
func (o *candidate) oldest() uint64 { return cmp.Or(o.row.GetOldest(), o.id.Number) }

// room is how many bytes o has for blocks.
func (o *candidate) room() uint64 { return o.row.GetSize() - uint64(o.id.Kind.Overhead()) }

func (o *candidate) sparserThan(share float64) bool {
	return float64(o.live) <= share*float64(o.room())
}

// memory is about what o takes.
func (o *candidate) memory() (bytes int) {
	const perTenant, perPiece = 400, 24
	for _, t := range o.tenants {
		bytes += perTenant + perPiece*len(t.pieces)
	}
	return bytes
}

// judgePacks condemns the suspects that are dead, and returns sparse ones, the oldest first. Those stay suspects until
// they have been compacted. The counts must be final from a number on.
func (c *collection) judgePacks(ctx context.Context, k *kept, final uint64) (sparse []*candidate, err error) {
	former, err := c.formerTrash(ctx, k, final)
	if err != nil {
		return nil, err
	}
	canJudge := func(o *candidate) bool {
		return o.row.GetAdded() <= k.horizon.Number && !slices.ContainsFunc(o.tenants, func(t tenant) bool {
			return t.id.Number < final || t.id.Number >= c.forgotten || !k.settled(counts.LeaseOf(t.id))
		})
	}
	busy := c.Routine && k.horizon.Root.Changed != c.state.Root.Changed
	taken, memory := map[block.PackID]bool{}, 0
	err = c.table.Suspects(judgeBatch, func(suspects []block.PackID) error {
		candidates, err := c.candidates(suspects)
		if err != nil {
			return err
		}
		candidates = slices.DeleteFunc(candidates, func(o *candidate) bool { return taken[o.id] || !canJudge(o) })
		if err := c.measure(candidates, former); err != nil {
			return err
		}
		var dead, dense []*candidate
		for _, o := range candidates {
			c.report.LiveBytes += o.live
			switch {
			case o.live == 0:
				dead = append(dead, o)
			case !o.sparserThan(sparseShare) && c.mayHaveToErase(o, k):
				c.unfinished = true
			case !o.sparserThan(sparseShare) && !c.mustErase(o):
				dense = append(dense, o)
			case !o.sparserThan(sparseShare) && c.cfg.Full(): // Its copy would take room and free almost none.
				c.unfinished = true
			case busy && o.oldest() >= c.nursery && !o.sparserThan(sparseNurseryShare):
				c.unfinished = true
			case memory > maxSparseBytes:
				c.behind = true
			default:
				sparse = append(sparse, o)
				taken[o.id] = true
				memory += o.memory()
			}
		}
		if err := c.condemn(ctx, dead, dense); err != nil {
			return err
		}
		if err := c.acquit(slices.Concat(dead, dense)); err != nil {
			return err
		}
		return c.flushIfDue(ctx)
	})
	slices.SortStableFunc(sparse, func(a, b *candidate) int { return cmp.Compare(a.oldest(), b.oldest()) })
	return sparse, err
}

// acquit notes that some packs need no further look until they lose a counted block.
func (c *collection) acquit(candidates []*candidate) error {
	for _, o := range candidates {
		for _, t := range o.tenants {
			note := c.table.Acquit
			if len(t.former) > 0 {
				note = c.table.Suspect
			}
			if err := note(t.id); err != nil {
				return err
			}
		}
	}
	return nil
}

// candidates returns the objects that hold some packs, each with all its tenants. It acquits a pack that has gone.
func (c *collection) candidates(suspects []block.PackID) ([]*candidate, error) {
	var all []*candidate
	seen, unlisted := map[block.PackID]bool{}, map[block.PackID]*candidate{}
	for _, suspect := range suspects {
		home, _, err := c.catalog.Home(suspect)
		if err != nil {
			return nil, err
		}
		row, err := catalog.Packs.Get(c.catalog, home.String())
		if err != nil {
			return nil, err
		}
		if row.Value == nil {
			if err := c.table.Acquit(suspect); err != nil {
				return nil, err
			}
			continue
		}
		if seen[home] {
			continue
		}
		seen[home] = true
		o := &candidate{id: home, row: row.Value}
		all = append(all, o)
		switch {
		case !o.compacted():
			o.tenants = []tenant{{id: home}}
		case len(o.row.GetTenants()) == 0:
			unlisted[home] = o
		default:
			if err := o.findListedTenants(c.catalog); err != nil {
				return nil, err
			}
		}
	}
	return all, findUnlistedTenants(c.catalog, unlisted)
}

func (o *candidate) findListedTenants(b catalog.Catalog) error {
	for _, key := range o.row.GetTenants() {
		id, err := packOf(key, nil)
		if err != nil {
			return err
		}
		home, forward, err := b.Home(id)
		if err != nil {
			return err
		}
		if home == o.id {
			o.tenants = append(o.tenants, tenant{id: id, forward: forward})
		}
	}
	return nil
}

// findUnlistedTenants searches the forwarding for the tenants of copies from before format 6.
func findUnlistedTenants(b catalog.Catalog, copies map[block.PackID]*candidate) error {
	if len(copies) == 0 {
		return nil
	}
	first, last := ^uint64(0), uint64(0)
	for _, o := range copies {
		first, last = min(first, o.oldest()), max(last, o.id.Number)
	}
	for row, err := range catalog.Forwards.Scan(b, catalog.Ascending(first)) {
		id, err := packOf(row.Key, err)
		if err != nil || id.Number > last {
			return err
		}
		home, err := catalog.Target(row)
		if err != nil {
			return err
		}
		if o := copies[home]; o != nil {
			o.tenants = append(o.tenants, tenant{id: id, forward: row.Value})
		}
	}
	return nil
}

// measure finds the live pieces of some objects.
func (c *collection) measure(candidates []*candidate, former map[block.PackID][]*block.Ref) error {
	var packs []block.PackID
	for _, o := range candidates {
		for _, t := range o.tenants {
			packs = append(packs, t.id)
		}
	}
	if err := c.table.PrefetchStripes(packs); err != nil {
		return err
	}
	for _, o := range candidates {
		for i := range o.tenants {
			t := &o.tenants[i]
			t.former = former[t.id]
			stripes, err := c.stripesOf(*t)
			if err != nil {
				return err
			}
			live := liveSpans(stripes)
			o.used += lengthOf(live.pieces(t.forward))
			t.pieces = live.coarsen(maxSpans).pieces(t.forward)
			o.live += lengthOf(t.pieces)
		}
	}
	return nil
}

// stripesOf returns all the live blocks of a pack.
func (c *collection) stripesOf(t tenant) ([]*counts.Stripe, error) {
	stripes, err := c.table.Stripes(t.id)
	for _, ref := range t.former {
		members := []counts.Member{{Offset: ref.Offset, Length: ref.Length}}
		stripes = append(stripes, &counts.Stripe{Pack: t.id, Members: members, Sum: counts.Digest(ref.Hash)})
	}
	return stripes, err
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
