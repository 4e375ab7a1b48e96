package commit

import (
	"context"
	"math"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	maxParked   = 16384
	parkTimeout = 20 * time.Second
)

// A rehearsal keeps the nodes that it has copied while it waits for the store, and no batch has been charged for them. So the more
// work rehearsals may do, the fewer run at once. One that turns out to need more than its class allows starts again in the next.
var rehearsalClasses = [...]struct{ work, atOnce int }{
	{256 << 10, maxParked},
	{2 << 20, 256},
	{16 << 20, 32},
	{128 << 20, 4},
	{math.MaxInt, 2},
}

// rehearsalSlots has a slot for each rehearsal that is under way, by class.
type rehearsalSlots [len(rehearsalClasses)]chan struct{}

func newRehearsalSlots() (slots rehearsalSlots) {
	for i, class := range rehearsalClasses {
		slots[i] = make(chan struct{}, class.atOnce)
	}
	return slots
}

// loopSource is the batch loop's way to blocks.
type loopSource struct {
	block.Source
	held map[block.Hash]any
}

func (s *loopSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	value, err := s.Source.Load(ref, decode) // first, so that the block gets into the commit's base blocks
	if held, ok := s.held[ref.Hash]; ok && err != nil {
		return held, nil
	}
	return value, err
}

// park takes a request off the loop, so that one cold path stalls nobody else.
// A rehearsal of it fetches just the blocks that it needs, and then it queues again.
func (seq *sequencer) park(ctx context.Context, p *pending) {
	p.why = "cold"
	seq.ahead.noteMiss()
	seq.parkUntil(ctx, p, func() *api.Error {
		ctx, cancel := context.WithTimeout(ctx, parkTimeout)
		defer cancel()
		if p.plan.OneStep && !p.lookedUp {
			p.lookedUp = true
			if seq.lookUp(ctx, p) {
				return nil
			}
			if ctx.Err() != nil {
				return api.Errorf(api.Code_UNAVAILABLE, "", "a block has not come from the store: %v", ctx.Err())
			}
		}
		return seq.rehearse(ctx, p)
	})
}

// lookUp fetches the blocks on the paths of p, which is nearly always all that one step needs, and far cheaper than
// a rehearsal. It reports whether some were missing, and have come.
func (seq *sequencer) lookUp(ctx context.Context, p *pending) (fetched bool) {
	blocks, root := seq.cfg.Log.BlockStore, seq.head.Load().Root
	src := &fetchingSource{Source: blocks.Editing(ctx), resident: blocks.Resident()}
	for place := range p.plan.Places() {
		if _, err := namespace.NewReader(src).Lookup(root, place.Path); err != nil && !namespace.Absent(err) {
			return false
		}
	}
	return src.fetched
}

// fetchingSource notes whether it has had to wait for a block.
type fetchingSource struct {
	block.Source
	resident block.Source
	fetched  bool
}

func (s *fetchingSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if value, err := s.resident.Load(ref, decode); err == nil {
		return value, nil
	}
	s.fetched = true
	return s.Source.Load(ref, decode)
}

// parkUntil runs wait beside the loop. Then it queues p again, or fails it if wait has failed.
func (seq *sequencer) parkUntil(ctx context.Context, p *pending, wait func() *api.Error) {
	select {
	case seq.parking <- struct{}{}:
	default:
		seq.Shed.Add(1)
		p.fail(api.Errorf(api.Code_OVERLOADED, "", "too many writes are waiting for the store"))
		return
	}
	seq.Parked.Add(1)
	seq.tasks.Go(func() {
		defer func() { <-seq.parking }()
		if err := wait(); err != nil && ctx.Err() == nil {
			p.fail(err)
		} else {
			seq.queue.giveBack(p)
		}
	})
}

// rehearse applies p to a draft that is thrown away. It fails only if a block cannot be had.
func (seq *sequencer) rehearse(ctx context.Context, p *pending) *api.Error {
	if p.held == nil {
		p.held = map[block.Hash]any{}
	}
	for i, class := range rehearsalClasses {
		if class.work < freeWorkPerOp*p.count {
			continue
		}
		select {
		case seq.rehearsals[i] <- struct{}{}:
		case <-ctx.Done():
			return api.Errorf(api.Code_OVERLOADED, "", "too many large writes are waiting for the store")
		}
		enough, err := seq.rehearseWithin(ctx, p, class.work)
		<-seq.rehearsals[i]
		if enough || err != nil {
			return err
		}
	}
	return nil
}

// rehearseWithin is one try at a rehearsal. It reports whether so much work was enough.
func (seq *sequencer) rehearseWithin(ctx context.Context, p *pending, work int) (bool, *api.Error) {
	head, cold := seq.head.Load(), packSource{seq.cfg.Log.BlockStore.Editing(ctx), map[block.PackID][]byte{}}
	if p.count > 1 {
		_, enough := seq.cfg.Log.WarmWithin(cold, head.Root, pathsOf([]*pending{p}), work)
		if !enough {
			return false, nil
		}
	}
	if !seq.warmLockedFiles(ctx, cold, head, p, work) {
		return false, nil
	}
	var spots []namespace.Spots
	for i, op := range p.GetWrite().GetOps() {
		patch := op.GetPatch()
		if len(patch.GetEdits()) == 0 {
			continue
		}
		s := namespace.SpotsOf(patch)
		if patch.GetStart() != nil {
			s.File, _ = p.startOf(i).decode() // The loop reports a failure.
		}
		if s.File != nil || !patch.GetToTrash() {
			spots = append(spots, s)
		}
	}
	commitlog.Touch(cold, head.Root, spots)
	src := &holdingSource{Source: cold, held: p.held}
	c := &commitlog.Commit{ID: commitlog.ID{Number: head.Number + 1}, TimeMs: head.TimeMs, Checkpoint: head.Checkpoint}
	draft := commitlog.NewDraft(src, head)
	if draft.Begin(c) == nil {
		_, _ = applyMetered(draft, c, &p.write, newMeter(draft, &p.write).within(work)) // the loop will decide; src has what matters
	}
	switch err := api.AsError(src.err); {
	case err == nil || err.GetCode() == api.Code_CORRUPT:
		return costOf(draft).work <= work, err
	default:
		return false, api.Errorf(api.Code_UNAVAILABLE, "", "%s", err.GetDetail())
	}
}

// warmLockedFiles is for copies that replace a directory, which look for each of its locked files in what they
// bring. It fetches the blocks for that side by side, and reports whether so much work was enough.
func (seq *sequencer) warmLockedFiles(ctx context.Context, cold packSource, head *commitlog.State, p *pending, work int) bool {
	left := min(work, maxWriteWork)
	for i, op := range p.GetWrite().GetOps() {
		if !op.GetCopy().GetReplace() {
			continue
		}
		paths := claims.LockedBeneath(catalog.Open(cold, head.Catalog), op.GetCopy().GetTo(), &left)
		if left < 0 {
			return work > maxWriteWork // There is no higher class, and the rehearsal will find that it costs too much.
		}
		if len(paths) == 0 {
			continue
		}
		source := p.sourceOf(i, cold, head)
		if source == nil || !source.IsDir() {
			continue
		}
		seq.fetchPacks(ctx, p.startOf(i), cold.packs, &left)
		_, enough := seq.cfg.Log.WarmWithin(cold, source, paths, work)
		if !enough {
			return false
		}
	}
	return true
}

// fetchPacks gets the packs that a server has just written for an external subtree, as far as work allows. The store may
// still hide them, and then each of their blocks would take a request there and another to a peer.
func (seq *sequencer) fetchPacks(ctx context.Context, external *ExternalSubtree, packs map[block.PackID][]byte, work *int) {
	for _, pack := range external.GetPacks() {
		id, ok := block.ParsePackID(pack.GetId())
		if !ok || int(pack.GetSize()) > *work {
			return
		}
		*work -= int(pack.GetSize())
		_ = seq.cfg.Log.BlockStore.Pack(ctx, id, func(data []byte) error { // Whoever needs one of its blocks will report a failure.
			packs[id] = data
			return nil
		})
	}
}

// packSource takes a block from one of its packs, if it is there and sound.
type packSource struct {
	block.Source
	packs map[block.PackID][]byte
}

func (s packSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if pack, ok := s.packs[ref.Pack]; ok {
		if data, err := ref.Open(pack, 0); err == nil {
			return ref.Parse(data, decode)
		}
	}
	return s.Source.Load(ref, decode)
}

// sourceOf returns what one of p's copies brings, or nil if that cannot be had. The loop reports why.
func (p *pending) sourceOf(index int, src block.Source, head *commitlog.State) *namespace.Entry {
	op := p.GetWrite().GetOps()[index].GetCopy()
	if op.GetAt().GetWhich() != nil {
		entry, _ := p.startOf(index).decode()
		return entry
	}
	found, _ := namespace.NewReader(src).Lookup(head.Root, op.GetFrom())
	return found.Entry
}

// holdingSource keeps what it loads.
type holdingSource struct {
	block.Source
	held map[block.Hash]any
	err  error
}

func (s *holdingSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	value, err := s.Source.Load(ref, decode)
	if err != nil {
		s.err = err
		return nil, err
	}
	s.held[ref.Hash] = value
	return value, nil
}
