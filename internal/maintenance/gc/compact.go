package gc

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var (
	// A merge ends at a pack's size, or at so many pieces or sources: its rows go in one commit.
	maxMergePieces  = 8 << 10
	maxMergeSources = 128
	// mergesPerRound is how many new packs wait together for the store to show them.
	mergesPerRound = 256
)

const (
	// parallelMerges is how many new packs are in memory at a time, each reading parallelSources.
	parallelMerges  = 4
	parallelSources = 8
	// roomTimeout is how long a new pack may wait for room in a full bucket.
	roomTimeout = 30 * time.Second
)

// merge is a new pack, made of what lives in some sparse ones. No block is
// rewritten, so no ref changes: the catalog says where each piece went.
type merge struct {
	id      block.PackID
	sources []*candidate
	size    uint64
	pieces  int
}

// tenants yields those of all the sources.
func (m *merge) tenants(yield func(tenant) bool) {
	for _, o := range m.sources {
		for _, t := range o.tenants {
			if !yield(t) {
				return
			}
		}
	}
}

// merges groups neighbours in age, since they tend to die together.
func merges(sparse []*candidate) (all []*merge) {
	filling := map[block.Kind]*merge{}
	for _, o := range sparse {
		m := filling[o.id.Kind]
		if m == nil || m.size+o.live > block.PackSize || m.pieces > maxMergePieces || len(m.sources) == maxMergeSources {
			m = &merge{id: block.PackID{Kind: o.id.Kind}, size: uint64(len(block.PackHeader))}
			filling[o.id.Kind], all = m, append(all, m)
		}
		m.sources, m.size = append(m.sources, o), m.size+o.live
		for _, t := range o.tenants {
			m.pieces += len(t.pieces)
		}
	}
	return all
}

// edit switches readers from the sources to the new pack. A pack that was
// forwarded before has its row replaced, so that forwarding never chains.
func (m *merge) edit() (e edit) {
	row, at := &catalog.Pack{Size: m.size, Oldest: m.sources[0].oldest()}, uint32(len(block.PackHeader))
	for _, o := range m.sources {
		row.Added = max(row.GetAdded(), o.row.GetAdded())
		e.change = append(e.change, o.removal()...)
		for _, t := range o.tenants {
			f := &catalog.Forward{Target: m.id.String()}
			for _, p := range t.pieces {
				f.From, f.Length, f.To = append(f.From, p.start), append(f.Length, p.length()), append(f.To, at)
				at += p.length()
			}
			if len(t.pieces) > 0 {
				e.change = append(e.change, catalog.Forwards.Set(t.id.String(), f))
			}
		}
	}
	e.change = append(e.change, catalog.Packs.Set(m.id.String(), row))
	return e
}

// compact reports whether it has dealt with all the sparse packs. An old tree's take many traces,
// so a routine collection that has spent its time on them, and has gained something, leaves the rest to the next.
// In a full bucket any collection does so, after any copy: those go one at a time, and only the next collection can free what is deleted meanwhile.
// But the copies get at least as long as the trace for them took, or an old tree would gain only one from each collection.
func (c *collection) compact(ctx context.Context, k *kept, sparse []*candidate) (done bool, err error) {
	left := merges(sparse)
	if c.DryRun {
		return true, c.forward(ctx, left)
	}
	began := c.cfg.Now()
	timeIsUp := func() bool { return c.report.GetCompactedPacks() > 0 && c.cfg.Now().Sub(began) > c.sweepFor }
	for len(left) > 0 {
		if (c.Routine || c.cfg.Full()) && timeIsUp() {
			return false, nil
		}
		tracing := c.cfg.Now()
		d, err := c.gatherDigests(ctx, k, left)
		if err != nil {
			return false, err
		}
		copying := c.cfg.Now()
		left = left[len(d.merges):]
		for ready := d.merges; len(ready) > 0; {
			c.cfg.AtPoint(ctx, BeforeCopy)
			copied, err := c.copySome(ctx, ready[:min(len(ready), mergesPerRound)], d)
			if err != nil {
				return false, err
			}
			c.cfg.AtPoint(ctx, BeforeForward)
			if err := c.forward(ctx, ready[:copied]); err != nil {
				return false, err
			}
			ready = ready[copied:]
			traceHasPaid := c.cfg.Now().Sub(copying) >= copying.Sub(tracing)
			if len(ready) > 0 && c.cfg.Full() && timeIsUp() && traceHasPaid {
				return false, nil
			}
		}
	}
	return true, nil
}

// forward commits the merges of a round, and deletes their sources.
func (c *collection) forward(ctx context.Context, round []*merge) error {
	for _, m := range round {
		if len(m.sources) == 0 {
			continue
		}
		if err := c.amend(ctx, m.edit()); err != nil {
			return err
		}
		c.report.CompactedPacks += uint64(len(m.sources))
		c.report.CopiedBytes += m.size
		c.doom(m.sources)
	}
	return c.deleteDoomed(ctx, AfterForward)
}

// copySome copies the first merges of a round, and returns how many. That is all of them unless the bucket is full:
// the room that is left is for emptying it, so then the sources of each copy must go before the next is made.
// It returns once the store shows every new pack: no peer has them in memory, so readers would have to wait.
func (c *collection) copySome(ctx context.Context, round []*merge, d *digests) (copied int, err error) {
	g, copying := errgroup.WithContext(ctx)
	g.SetLimit(parallelMerges)
	for _, m := range round {
		m.id = c.writeLease.nextPack(m.id.Kind)
		g.Go(func() error { return c.copy(copying, m, d) })
		copied++
		if c.cfg.Full() {
			break
		}
	}
	if err := g.Wait(); err != nil {
		return 0, err
	}
	for _, m := range round[:copied] {
		if len(m.sources) == 0 {
			continue
		}
		if err := c.awaitPack(ctx, m.id); err != nil {
			return 0, err
		}
	}
	return copied, nil
}

// copy stores the new pack. A source whose live blocks cannot all be read sound is taken out of the merge,
// and stays as it is: the store may well have it whole. If no source is left, there is no new pack.
func (c *collection) copy(ctx context.Context, m *merge, d *digests) error {
	live := make([][]byte, len(m.sources))
	g, reading := errgroup.WithContext(ctx)
	g.SetLimit(parallelSources)
	for i, o := range m.sources {
		g.Go(func() (err error) {
			live[i], err = c.readLive(reading, o, d)
			if block.Unreadable(err) {
				c.cfg.Logger.Warn("leaving a pack uncompacted: its live blocks cannot be read", "pack", o.id, "error", err)
				return nil
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	pack := append(make([]byte, 0, m.size), block.PackHeader...)
	var sound []*candidate
	for i, o := range m.sources {
		if live[i] != nil {
			pack = append(pack, live[i]...)
			sound = append(sound, o)
		}
	}
	m.sources, m.size = sound, uint64(len(pack))
	if len(sound) == 0 {
		return nil
	}
	if err := c.pace(ctx, len(pack)); err != nil {
		return err
	}
	return c.putCopy(ctx, m.id, pack)
}

var errNoRoom = api.Errorf(api.Code_OVER_QUOTA, "", "the bucket is too full to compact its packs")

// putCopy gives up on a pack that a full bucket does not take. Only a later collection can make room, and it waits for this one.
func (c *collection) putCopy(ctx context.Context, id block.PackID, pack []byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for retry.Sleep(ctx, roomTimeout) {
			if c.cfg.Full() {
				cancel(errNoRoom)
			}
		}
	}()
	blockStore := c.cfg.Log.BlockStore
	if err := blockStore.Bulk.Put(ctx, blockStore.Layout.Pack(id), pack); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// readLive returns the live pieces of o, checked.
func (c *collection) readLive(ctx context.Context, o *candidate, d *digests) (live []byte, err error) {
	if data := c.recent(o.id); data != nil {
		if live, err := o.cut(data, d); err == nil {
			return live, nil
		}
	}
	err = retry.WhileDamaged(func() error {
		data, err := c.get(ctx, o.id, objstore.Range{})
		if err != nil {
			return err
		}
		live, err = o.cut(data, d)
		return err
	})
	return live, err
}

// cut takes the live pieces out of the bytes of o, if each live block is in one of them and matches its digest.
// A piece may span dead blocks too. What a truncated pack lacks of those is made up with zeros.
func (o *candidate) cut(data []byte, d *digests) ([]byte, error) {
	if size := int(o.row.GetSize()); len(data) < size {
		data = slices.Concat(data, make([]byte, size-len(data)))
	}
	live := make([]byte, 0, o.live)
	for _, t := range o.tenants {
		for _, p := range t.pieces {
			if uint64(p.at)+uint64(p.length()) > uint64(len(data)) {
				return nil, api.Errorf(api.Code_CORRUPT, "", "pack %s is too short for its blocks", o.id)
			}
			live = append(live, data[p.at:][:p.length()]...)
		}
		for _, b := range d.packs[t.id].all {
			at, found := t.locate(b.span)
			if !found || !b.matches(data[at:][:b.end-b.start]) {
				return nil, api.Errorf(api.Code_CORRUPT, "", "the block at %d of pack %s does not match its hash", b.start, t.id)
			}
		}
	}
	return live, nil
}

// locate returns where a block of t lies in the object that holds it now, if one piece has it all.
func (t tenant) locate(b span) (at uint32, found bool) {
	i := sort.Search(len(t.pieces), func(i int) bool { return t.pieces[i].end >= b.end })
	if i == len(t.pieces) || t.pieces[i].start > b.start {
		return 0, false
	}
	return t.pieces[i].at + b.start - t.pieces[i].start, true
}
