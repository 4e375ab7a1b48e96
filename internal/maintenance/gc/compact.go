package gc

import (
	"bytes"
	"cmp"
	"context"
	"slices"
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

func (c *collection) compact(ctx context.Context, sparse []*candidate) error {
	for left := merges(sparse); len(left) > 0; {
		round := left[:min(len(left), mergesPerRound)]
		if !c.DryRun {
			c.cfg.AtPoint(ctx, BeforeCopy)
			copied, err := c.copySome(ctx, round)
			if err != nil {
				return err
			}
			round = round[:copied]
			c.cfg.AtPoint(ctx, BeforeForward)
		}
		left = left[len(round):]
		for _, m := range round {
			if err := c.amend(ctx, m.edit()); err != nil {
				return err
			}
			c.report.CompactedPacks += uint64(len(m.sources))
			c.report.CopiedBytes += m.size
			c.doom(m.sources)
		}
		if err := c.deleteDoomed(ctx, AfterForward); err != nil {
			return err
		}
	}
	return nil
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
		if err := c.awaitPack(ctx, m.id); err != nil {
			return 0, err
		}
	}
	return copied, nil
}

func (c *collection) copy(ctx context.Context, m *merge) error {
	pack := make([]byte, m.size)
	rest := pack[copy(pack, block.PackHeader):]
	g, reading := errgroup.WithContext(ctx)
	g.SetLimit(parallelSources)
	for _, o := range m.sources {
		into := rest[:0:o.live]
		rest = rest[o.live:]
		g.Go(func() error { return c.copyLive(reading, o, into) })
	}
	if err := g.Wait(); err != nil {
		return err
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

// copyLive appends the live pieces of o to into, which has just the room for them.
func (c *collection) copyLive(ctx context.Context, o *candidate, into []byte) error {
	data, err := c.readSound(ctx, o)
	if err != nil {
		return err
	}
	for _, t := range o.tenants {
		for _, p := range t.pieces {
			if uint64(p.at)+uint64(p.length()) > uint64(len(data)) {
				return api.Errorf(api.Code_CORRUPT, "", "pack %s is too short for its blocks", o.id)
			}
			into = append(into, data[p.at:][:p.length()]...)
		}
	}
	return nil
}

// readSound reads an object until two reads in a row agree. Damage on the way would
// outlive the source, and a trace cannot afford to keep each body's hash.
//
// What a truncated pack lacks is made up with zeros. A live block there stays as damaged as it was, and the others live on.
func (c *collection) readSound(ctx context.Context, o *candidate) ([]byte, error) {
	if data := c.recent(o.id); data != nil {
		return data, nil
	}
	size := int(o.row.GetSize())
	var last []byte
	for try := range 8 * retry.MaxDamaged {
		data, err := c.get(ctx, o.id, objstore.Range{})
		if err != nil {
			return nil, err
		}
		if try == 0 || !bytes.Equal(data, last) {
			last = data
			continue
		}
		if len(data) >= size {
			return data, nil
		}
		stored, err := c.sizeOf(ctx, o.id)
		if err != nil {
			return nil, err
		}
		if stored == len(data) {
			return slices.Concat(data, make([]byte, size-stored)), nil
		}
	}
	return nil, api.Errorf(api.Code_CORRUPT, "", "no two reads of pack %s agree with each other and its size", o.id)
}
