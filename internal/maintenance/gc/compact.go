package gc

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/maintenance/packs"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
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
	damaged []*candidate // These have been taken out of sources.
}

// merges groups neighbours in age, since they tend to die together.
func merges(sparse []*candidate) (all []*merge) {
	filling := map[block.Kind]*merge{}
	for _, o := range sparse {
		m := filling[o.id.Kind]
		if m == nil || m.size+o.live > block.PackSize || m.pieces > maxMergePieces || len(m.sources) == maxMergeSources {
			m = &merge{id: block.PackID{Kind: o.id.Kind}, size: uint64(o.id.Kind.Overhead())}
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
			f, end := t.forwardTo(at)
			f.Target = m.id.String()
			at = end
			if len(t.pieces) > 0 {
				row.Tenants = append(row.Tenants, t.id.String())
				e.change = append(e.change, catalog.Forwards.Set(t.id.String(), f))
			}
		}
	}
	e.change = append(e.change, catalog.Packs.Set(m.id.String(), row))
	return e
}

// compact copies what lives in the sparse packs. A routine collection that has spent its time on that, and has gained
// something, leaves the rest to the next. In a full bucket any collection does so: there copies go one at a time,
// and only the next collection can free what is deleted meanwhile.
func (c *collection) compact(ctx context.Context, sparse []*candidate) error {
	left := merges(sparse)
	if c.DryRun {
		return c.forward(ctx, left)
	}
	// The copies get at least as long as it took to find them, or a tree with no counts would gain one from each
	// collection.
	timeIsUp := c.timer(max(c.sweepFor, c.cfg.Now().Sub(c.began)))
	for len(left) > 0 {
		if (c.Routine || c.cfg.Full()) && c.report.GetCompactedPacks() > 0 && timeIsUp() {
			c.behind = true
			return nil
		}
		c.cfg.AtPoint(ctx, BeforeCopy)
		copied, err := c.copySome(ctx, left[:min(len(left), mergesPerRound)])
		if err != nil {
			return err
		}
		c.cfg.AtPoint(ctx, BeforeForward)
		if err := c.forward(ctx, left[:copied]); err != nil {
			return err
		}
		left = left[copied:]
	}
	return nil
}

// forward commits the merges of a round, and deletes their sources.
func (c *collection) forward(ctx context.Context, round []*merge) error {
	for _, m := range round {
		for _, o := range m.damaged {
			if c.mustErase(o) {
				c.noteKeptBy("pack %s, which cannot be rewritten since it is damaged: run 'coppice fsck --data'", o.id)
			}
		}
		if len(m.sources) == 0 {
			continue
		}
		if err := c.amend(ctx, m.edit()); err != nil {
			return err
		}
		c.report.CompactedPacks += uint64(len(m.sources))
		c.report.CopiedBytes += m.size
		c.doom(m.sources)
		if err := c.acquit(m.sources); err != nil {
			return err
		}
	}
	return c.deleteDoomed(ctx, AfterForward)
}

// copySome copies the first merges of a round, and returns how many. That is all of them unless the bucket is full:
// the room that is left is for emptying it, so then the sources of each copy must go before the next is made.
// It returns once the store shows every new pack: no peer has them in memory, so readers would have to wait.
func (c *collection) copySome(ctx context.Context, round []*merge) (copied int, err error) {
	g, copying := errgroup.WithContext(ctx)
	g.SetLimit(parallelMerges)
	for _, m := range round {
		m.id = c.writeLease.nextPack(m.id.Kind)
		g.Go(func() error { return c.copy(copying, m) })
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
func (c *collection) copy(ctx context.Context, m *merge) error {
	live := make([][]byte, len(m.sources))
	g, reading := errgroup.WithContext(ctx)
	g.SetLimit(parallelSources)
	for i, o := range m.sources {
		g.Go(func() (err error) {
			live[i], err = c.readLive(reading, o)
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
		} else {
			m.damaged = append(m.damaged, o)
		}
	}
	pack = block.Seal(m.id.Kind, pack)
	m.sources, m.size = sound, uint64(len(pack))
	if len(sound) == 0 {
		return nil
	}
	if err := c.pace(ctx, len(pack)); err != nil {
		return err
	}
	return c.putPack(ctx, m.id, pack)
}

var errNoRoom = api.Errorf(api.Code_OVER_QUOTA, "", "the bucket is too full to compact its packs")

// putPack gives up on a pack that a full bucket does not take. Only a later collection can make room, and it waits for
// this one.
func (c *collection) putPack(ctx context.Context, id block.PackID, pack []byte) error {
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
	if err := blockstore.PutCopies(ctx, blockStore.Bulk, blockStore.Layout, id, pack); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// readLive returns the live pieces of o. A copy outlives its source, so each live block is checked by its hash.
// Reads that agree prove nothing: a bad gateway or a bad replica damages each of them alike.
func (c *collection) readLive(ctx context.Context, o *candidate) (live []byte, err error) {
	if data := c.recent(o.id); data != nil {
		if live, err := c.cut(o, data); err == nil {
			return live, nil
		}
	}
	_, err = c.read(ctx, stored.Object{Keys: c.cfg.Log.BlockStore.Layout.Copies(o.id), Check: func(data []byte) (err error) {
		live, err = c.cut(o, data)
		return err
	}})
	return live, err
}

// cut takes the live pieces out of the bytes of o, and checks the blocks where it has put them.
// A piece may span dead blocks too, which become zeros. So it does not matter if a truncated pack lacks those.
func (c *collection) cut(o *candidate, data []byte) ([]byte, error) {
	if size := int(o.row.GetSize()); len(data) < size {
		data = slices.Concat(data, make([]byte, size-len(data)))
	}
	live := make([]byte, 0, o.live)
	for _, t := range o.tenants {
		start := uint32(len(live))
		forward, _ := t.forwardTo(start)
		for _, p := range t.pieces {
			if uint64(p.at)+uint64(p.length()) > uint64(len(data)) {
				return nil, api.Errorf(api.Code_CORRUPT, "", "pack %s is too short for its blocks", o.id)
			}
			live = append(live, data[p.at:][:p.length()]...)
		}
		stripes, err := c.stripesOf(t)
		if err != nil {
			return nil, err
		}
		for _, p := range liveSpans(stripes).pieces(forward) {
			clear(live[start:p.at])
			start = p.at + p.length()
		}
		clear(live[start:])
		copied := packs.Source{Data: live, Forward: forward}
		for _, s := range stripes {
			if _, err := copied.Refs(s); err != nil {
				return nil, err
			}
		}
	}
	return live, nil
}

// forwardTo returns the forwarding for the pieces of t, if they are put one after another from an offset on, and their
// end.
func (t tenant) forwardTo(at uint32) (f *catalog.Forward, end uint32) {
	f = new(catalog.Forward)
	for _, p := range t.pieces {
		f.From = append(f.From, p.start)
		f.Length = append(f.Length, p.length())
		f.To = append(f.To, at)
		at += p.length()
	}
	return f, at
}
