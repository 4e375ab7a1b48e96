package commit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// maxFlights bounds the commits that are sealed but not published.
const maxFlights = 48

// MaxUnpublished is how far beyond the root a commit can be stored: the publisher
// and its channel each hold maxFlights, and the loop one more.
const MaxUnpublished = 2*maxFlights + 1

// flight is a sealed commit on its way to being published.
type flight struct {
	id      commitlog.ID
	answers []*pending
	timeMs  int64     // This is the commit's own time,
	dated   time.Time // and this is the same instant by the monotonic clock.
	sealed  time.Time
	ready   chan struct{} // It is closed once the commit is stored, or else has its pack for the backlog.
	pack    []byte
}

func (f *flight) isReady() bool {
	select {
	case <-f.ready:
		return true
	default:
		return false
	}
}

func (seq *sequencer) store(ctx context.Context, f *flight, canonical []byte, baseBlocks [][]byte) {
	seq.cfg.AtPoint(ctx, BeforeStore)
	fresh := blockstore.Fresh{ID: f.id.Pack(), Pack: commitlog.PackCommit(f.id.Hash, canonical), BaseBlocks: baseBlocks}
	seq.cfg.Log.BlockStore.Send(fresh)
	if seq.backlog.await(ctx, seq.root.Head.Number) != nil {
		return
	}
	first := f.id.Number == seq.root.Head.Number+1
	if seq.root.Replicated && (!first || planted.On(planted.CarryFirst)) {
		f.pack = fresh.Pack
		close(f.ready)
		return
	}
	var record errgroup.Group
	if first {
		record.Go(func() error { return seq.storeEpochRecord(ctx) })
	}
	doubled := 0
	if !seq.root.Replicated {
		doubled = doubledKeys(len(fresh.Pack), len(f.answers))
	}
	err := seq.raceCopies(ctx, segment.ID{First: fresh.ID, Count: 1}, fresh.Pack, doubled)
	if err = errors.Join(err, record.Wait()); err != nil {
		seq.end(fmt.Errorf("%w: %w", errNoStore, err))
		return
	}
	close(f.ready)
}

func (seq *sequencer) storeEpochRecord(ctx context.Context) error {
	blocks, record := seq.cfg.Log.BlockStore, commitlog.EpochRecord{Epoch: seq.epoch, First: seq.root.Head.Number + 1}
	return seq.putWhileMoving(ctx, blocks.Layout.EpochRecord(seq.epoch.Number), record.Encode())
}

// publisher swings the root along an epoch's flights, in order, each time as far as the gate allows: see backlog.go.
type publisher struct {
	*sequencer
	swungTo commitlog.Root
	waiting []*flight // These are not published.
	atGate  int       // So many of them are ready, and the backlog has them.
	held    []*flight // These are published, and have the answers that wait for the bucket.
}

// publish runs a publisher. When the epoch is over it returns the requests that it has not answered.
func (seq *sequencer) publish(ctx context.Context) (unanswered []*pending) {
	storing, finish := context.WithCancel(context.WithoutCancel(ctx))
	defer finish()
	seq.tasks.Go(func() { seq.storeBacklog(storing) })

	p := &publisher{sequencer: seq, swungTo: seq.root}
	err := seq.inheritBacklog(ctx)
	for err == nil && ctx.Err() == nil {
		err = p.step(ctx)
	}
	seq.end(err)
	seq.writes.setOldest(time.Time{})
	for f := range seq.flights {
		p.waiting = append(p.waiting, f)
	}
	for _, f := range slices.Concat(p.held, p.waiting) {
		unanswered = append(unanswered, f.answers...)
	}
	return unanswered
}

// step makes one swing, or waits for something that may allow one.
func (p *publisher) step(ctx context.Context) error {
	select {
	case replicated := <-p.newRule:
		return p.changeRule(ctx, replicated)
	default:
	}
	for len(p.flights) > 0 && len(p.waiting) < maxFlights {
		p.waiting = append(p.waiting, <-p.flights)
	}
	for ; p.atGate < len(p.waiting) && p.waiting[p.atGate].isReady(); p.atGate++ {
		f := p.waiting[p.atGate]
		p.backlog.add(unstored{id: f.id, pack: f.pack, sealed: f.sealed})
	}
	var oldest time.Time
	if len(p.waiting) > 0 {
		oldest = p.waiting[0].sealed
	}
	p.writes.setOldest(oldest)

	passage := p.backlog.gate(p.swungTo, p.mayCarry())
	if passage.head > p.swungTo.Head.Number || passage.stored > p.swungTo.Stored() {
		return p.swingThrough(ctx, passage)
	}
	var sealed <-chan *flight
	var ready <-chan struct{}
	if p.atGate < len(p.waiting) {
		ready = p.waiting[p.atGate].ready
	} else if len(p.waiting) < maxFlights {
		sealed = p.flights
	}
	select {
	case f, ok := <-sealed:
		if ok {
			p.waiting = append(p.waiting, f)
		}
	case replicated := <-p.newRule:
		return p.changeRule(ctx, replicated)
	case <-ready:
	case <-passage.advanced:
	case <-ctx.Done():
	}
	return nil
}

// mayCarry is false for a lone member, whose one disk is not enough to answer a write by.
func (p *publisher) mayCarry() bool {
	if !p.root.Replicated {
		return false
	}
	view, _ := p.cfg.Register.Watch()
	return view.Members > 1
}

func (p *publisher) swingThrough(ctx context.Context, passage passage) error {
	flights := p.waiting[:passage.head-p.swungTo.Head.Number]
	if planted.On(planted.AnswerBeforeSwing) {
		for _, f := range flights {
			f.answer()
		}
	}
	p.cfg.AtPoint(ctx, BeforeSwing)
	if err := p.allowPublish(ctx); err != nil {
		return fmt.Errorf("%w: %w", errNoStore, err)
	}
	next := p.swungTo
	if len(flights) > 0 {
		next.Head = flights[len(flights)-1].id
	}
	next.Unstored = passage.head - passage.stored
	next.Delay = p.delayOf(flights)
	if err := p.swing(ctx, p.swungTo.Encode(), next.Encode(), passage.cargo); err != nil {
		return err
	}
	if next.Delay != p.swungTo.Delay {
		p.delays.add(next.Delay)
	}
	p.swungTo = next
	p.Swings.Add(1)
	p.owed.known = next.Stored()
	p.published.Store(next.Head.Number)
	signal(p.swung)
	p.cfg.Replica.Learn(next.Head)
	p.cfg.AtPoint(ctx, BeforeAnswer)
	for len(p.held) > 0 && p.held[0].id.Number <= passage.stored {
		p.tasks.Go(p.held[0].answer)
		p.held = p.held[1:]
	}
	for _, f := range flights {
		if f.id.Number > passage.stored {
			p.holdBack(f, passage.stored)
		}
		p.tasks.Go(f.answer)
	}
	p.waiting = p.waiting[len(flights):]
	p.atGate -= len(flights)
	return nil
}

// holdBack takes the answers that wait for the bucket out of a flight that is not stored, and has the others say so.
func (p *publisher) holdBack(f *flight, stored uint64) {
	held := &flight{id: f.id}
	prompt := f.answers[:0]
	for _, request := range f.answers {
		version := request.outcome.GetVersion()
		if version > stored && request.waitsForBucket() {
			held.answers = append(held.answers, request)
			continue
		}
		request.outcome.Unstored = version - min(version, stored)
		prompt = append(prompt, request)
	}
	f.answers = prompt
	if len(held.answers) > 0 {
		p.held = append(p.held, held)
		p.backlog.want(f.id.Number)
	}
}

// waitsForBucket reports whether a request is answered only once it is stored, under either rule. Amendments are how
// tokens are revoked, and how maintenance commits. Those of the read leases matter only to running servers.
func (p *pending) waitsForBucket() bool {
	names := func(op *api.Op) bool { return op.GetNameVersion() != nil }
	amends := p.GetAmendment() != nil && p.rowsOf == nil && !planted.On(planted.DeleteUnstored)
	return amends || p.who == Discarder || slices.ContainsFunc(p.GetWrite().GetOps(), names)
}

// OfferRule asks the epoch under way to give the tree another rule, and end. Only the root shows whether it has.
func (c *Committer) OfferRule(ctx context.Context, replicated bool) {
	select {
	case c.newRule <- replicated:
	case <-ctx.Done():
	}
}

func (p *publisher) changeRule(ctx context.Context, replicated bool) error {
	if replicated == p.root.Replicated {
		return nil
	}
	next := p.swungTo
	next.Replicated, next.Epoch = replicated, next.Epoch.Next()
	return cmp.Or(p.swing(ctx, p.swungTo.Encode(), next.Encode(), register.Cargo{}), errNewRule)
}

func (seq *sequencer) allowPublish(ctx context.Context) error {
	if seq.cfg.AllowPublish == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*seq.cfg.StoreTimeout) // It may need several tries, each as slow as a PUT.
	defer cancel()
	return seq.cfg.AllowPublish(ctx)
}

func (f *flight) answer() {
	for _, p := range f.answers {
		p.answer(p.outcome)
	}
}

// swing moves the root from old to next. A lost reply is not a lost race: no
// root ever recurs, so reading the register tells the two apart.
func (seq *sequencer) swing(ctx context.Context, old, next []byte, cargo register.Cargo) error {
	for {
		err := seq.cfg.Register.SwapCarrying(ctx, old, next, cargo)
		if err == nil {
			return nil
		}
		switch now, readErr := seq.cfg.Register.Read(ctx); {
		case readErr != nil:
		case bytes.Equal(now, next):
			return nil
		case !bytes.Equal(now, old) || errors.Is(err, register.ErrConflict):
			return errOutrun
		}
		if !retry.Sleep(ctx, 5*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
}
