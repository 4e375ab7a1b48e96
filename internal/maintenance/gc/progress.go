package gc

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// saveEvery is how often a long trace or sweep saves its progress.
var saveEvery = time.Minute

// trace marks what is live in the packs from a number on, and saves its work now and then.
//
// A later collection may go on from a progress record whatever its own horizon: it adds
// its roots to the old frontier, and can only keep too much. The frontier's blocks
// are still there, since every collection drops the progress record before it condemns.
// A trace that cannot read a block drops it too, or the frontier would lead to that block after the tree had let go of it.
//
// Nothing is saved to a full bucket. Old records stay until the trace has ended, and a dozen large ones would use up the reserve.
// Nor is anything saved after a trace that could not read a block, until one has ended: each would add its records, and fail too.
func (c *collection) trace(ctx context.Context, k *kept, sched *schedule) (*tracer, error) {
	from := sched.from
	t, err := c.resume(ctx, from)
	if err == nil && t == nil {
		t = newTracer(from, c.fetchPack)
		t.chunks = c.newMarks(max(from, sched.chunks.GetNext()), k.horizon.Number+1)
	}
	if err == nil {
		err = k.roots(c.catalog, c.trashReader(ctx), t.root)
	}
	if err != nil {
		return nil, err
	}
	saved := c.cfg.Now()
	err = t.run(ctx, func() error {
		c.report.TracedBlocks, c.report.TracedBytes = t.blocks, t.bytes
		if c.step("tracing"); c.DryRun || c.cfg.Full() || c.metDamage || c.cfg.Now().Sub(saved) < c.saveEvery {
			return nil
		}
		defer func() { saved = c.cfg.Now() }()
		return c.save(ctx, t)
	})
	if block.Unreadable(err) {
		c.metDamage = true
		return nil, errors.Join(err, c.dropProgress(ctx))
	}
	if err == nil {
		c.metDamage = false
	}
	return t, err
}

// save stores a progress record as plain blocks, which nothing else refers to: a later collection finds their packs dead.
func (c *collection) save(ctx context.Context, t *tracer) error {
	blockStore, row := c.cfg.Log.BlockStore, &catalog.TraceProgress{From: t.from}
	var e edit
	for part := range slices.Chunk(t.encode(), block.PackSize) {
		id := c.writeLease.nextPack(block.Bodies)
		var pack []byte
		w := block.NewWriter(id, func(_ block.PackID, p []byte) { pack = p })
		row.Blocks = append(row.Blocks, w.Add(part).Append(nil))
		w.Flush()
		if err := blockStore.Bulk.Put(ctx, blockStore.Layout.Pack(id), pack); err != nil {
			return err
		}
		e.change = append(e.change, catalog.Packs.Set(id.String(), &catalog.Pack{Added: id.Number, Size: uint64(len(pack))}))
	}
	e.change = append(e.change, catalog.UnfinishedTraces.Set("", row))
	if err := c.amend(ctx, e); err != nil {
		return err
	}
	c.savedProgress = true
	c.cfg.AtPoint(ctx, AfterProgress)
	return nil
}

// dropProgress must come before anything is moved or condemned.
func (c *collection) dropProgress(ctx context.Context) error {
	if !c.savedProgress {
		return nil
	}
	return c.amend(ctx, changing(catalog.UnfinishedTraces.Delete("")))
}

// resume returns the tracer that the last collection left unfinished, or nil if there is none that can be used.
func (c *collection) resume(ctx context.Context, from uint64) (*tracer, error) {
	row, err := catalog.UnfinishedTraces.Get(c.catalog, "")
	if c.savedProgress = row.Value != nil; !c.savedProgress || row.Value.GetFrom() != from {
		return nil, err
	}
	t := newTracer(from, c.fetchPack)
	t.chunks.limit = c.maxMarks
	data, err := c.readParts(ctx, row.Value.GetBlocks())
	if err == nil {
		err = t.decode(data)
	}
	if err != nil {
		c.cfg.Logger.Warn("tracing afresh: the progress record cannot be read", "error", err)
		return nil, ctx.Err()
	}
	return t, nil
}

func (c *collection) readParts(ctx context.Context, refs [][]byte) (string, error) {
	var all strings.Builder
	for _, encoded := range refs {
		in, ref := codec.NewReader(string(encoded)), new(block.Ref)
		ref.Decode(in)
		if err := in.Close(); err != nil {
			return "", err
		}
		var part string
		err := retry.WhileDamaged(func() error {
			pack, err := c.get(ctx, ref.Pack, objstore.Range{})
			if err == nil {
				part, err = ref.Open(pack, 0)
			}
			return err
		})
		if err != nil {
			return "", err
		}
		all.WriteString(part)
	}
	return all.String(), nil
}

// encode writes the marks of packs, the frontier, and the marks of chunks.
func (t *tracer) encode() []byte {
	b := codec.AppendUint(nil, uint64(len(t.live)))
	for id, live := range t.live {
		b = codec.AppendUint(id.Append(b), uint64(len(live)))
		for _, e := range live {
			b = codec.AppendUint(codec.AppendUint(b, uint64(e.start)), uint64(e.end-e.start))
		}
	}
	b = codec.AppendUint(b, uint64(t.waiting))
	for _, refs := range t.frontier {
		for _, ref := range refs {
			b = ref.Append(b)
		}
	}
	return t.chunks.append(b)
}

func (t *tracer) decode(data string) error {
	in := codec.NewReader(data)
	for range in.Count(12) {
		id, live := block.DecodePackID(in), make(spans, in.Count(2))
		for i := range live {
			live[i].start = in.Uint32()
			live[i].end = live[i].start + in.Uint32()
		}
		t.live[id] = live
	}
	for range in.Count(block.MinRefSize) {
		var ref block.Ref
		ref.Decode(in)
		t.queue(&ref)
	}
	t.chunks.decode(in)
	return in.Close()
}
