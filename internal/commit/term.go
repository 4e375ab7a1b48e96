package commit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/planted"
)

// term is one epoch of one committer. All but head and flights belong to the batch loop.
type term struct {
	*Committer
	root   chain.Root // as the takeover left it
	epoch  chain.Epoch
	head   atomic.Pointer[chain.State] // the newest, published or not
	ledger *chain.Ledger
	folds  folds

	flights  chan *flight
	parking  chan struct{} // a slot for each request whose blocks are being fetched
	lastSize int
	tasks    sync.WaitGroup
	end      context.CancelCauseFunc
}

func newTerm(c *Committer, root chain.Root, head *chain.State, ledger *chain.Ledger) *term {
	t := &term{
		Committer: c, root: root, epoch: root.Epoch, ledger: ledger,
		flights: make(chan *flight, maxFlights), parking: make(chan struct{}, maxParked),
		folds: folds{stored: make(chan *chain.Fold, 1), rebased: make(chan *chain.State, 1)},
	}
	t.head.Store(head)
	for _, commit := range head.Since(head.Fold.Number) {
		t.folds.count(commit)
	}
	return t
}

// run returns once the term has ended and every request that it took is answered or back in the queue.
func (t *term) run(ctx context.Context, end context.CancelCauseFunc) {
	t.end = end
	t.cfg.Replica.Offer(t.head.Load())
	defer t.cfg.Replica.Offer(nil)

	var unpublished []*pending
	t.tasks.Go(func() { unpublished = t.publish(ctx) })
	end(t.loop(ctx))
	close(t.flights)
	t.tasks.Wait()

	// The next term learns from its ledger which of these did land, and checks the others afresh.
	t.Rebased.Add(uint64(len(unpublished)))
	t.queue.giveBack(unpublished...)
}

func (t *term) loop(ctx context.Context) error {
	pace := time.NewTimer(0)
	defer pace.Stop()
	for {
		due := t.tendFolds(ctx)
		requests := t.queue.ready
		if t.folds.behind() {
			requests = nil
		}
		var err error
		select {
		case <-requests:
			err = t.commit(ctx, pace, nil)
		case fold := <-t.folds.stored:
			t.folds.busy = false
			err = t.commit(ctx, pace, fold)
		case s := <-t.folds.rebased:
			err = t.adopt(ctx, s)
		case <-due:
		case <-ctx.Done():
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// commit waits for its turn, makes one commit of whatever is queued by then,
// and sends it on its way. It announces fold, unless that is nil.
func (t *term) commit(ctx context.Context, pace *time.Timer, fold *chain.Fold) error {
	select {
	case <-pace.C:
	case <-ctx.Done():
		return nil
	}
	pace.Reset(t.cfg.Cadence)
	head := t.head.Load()
	c := &chain.Commit{
		ID:     chain.ID{Number: head.Number + 1, Epoch: t.epoch},
		Parent: head.Head, EpochStart: t.root.Head.Number + 1,
		TimeMs: max(head.TimeMs, t.cfg.Now().UnixMilli()), Fold: head.Fold,
	}
	if fold != nil {
		c.Fold = fold
	}
	b, err := t.newBatch(ctx, head, c)
	if err != nil {
		return err
	}
	b.fill(t.queue.take(t.cfg.MaxBatch))
	if len(b.answers) == 0 && fold == nil {
		return nil
	}
	f := &flight{answers: b.answers, stored: make(chan struct{})}
	next, err := t.seal(ctx, b, f)
	if err != nil {
		t.queue.giveBack(b.answers...)
		return err
	}
	t.Commits.Add(1)
	t.folds.count(c)
	t.setHead(next)
	t.flights <- f // waits while too many are unpublished; the publisher drains it even when the term ends
	return nil
}

// seal finishes the batch's commit, starts storing it, and returns the state after it.
func (t *term) seal(ctx context.Context, b *batch, f *flight) (*chain.State, error) {
	c := b.commit
	var folded *chain.State
	var packer *chain.Packer
	if t.cfg.FoldEvery < 0 {
		s := b.draft.Freeze()
		packer = t.newPacker(ctx, s)
		var err error
		if c.Fold, err = packer.FoldState(s, t.snapshotLedger(s)); err != nil {
			return nil, err
		}
		if folded, err = t.cfg.Log.Start(ctx, c.Fold); err != nil {
			return nil, err
		}
	}
	canonical := c.Seal(t.lastSize + t.lastSize/4)
	t.lastSize, f.id = c.Size, c.ID
	t.tasks.Go(func() {
		if packer != nil {
			var wg sync.WaitGroup
			stored := &flight{id: f.id, stored: make(chan struct{})}
			wg.Go(func() { t.store(ctx, stored, canonical) })
			err := packer.Wait()
			if wg.Wait(); err == nil && stored.isStored() {
				close(f.stored)
			}
			return
		}
		t.store(ctx, f, canonical)
	})
	if folded != nil {
		folded.Head = c.ID
		return folded, nil
	}
	b.draft.End()
	return b.draft.Freeze(), nil
}

func (t *term) setHead(s *chain.State) {
	t.head.Store(s)
	t.cfg.Replica.Offer(s)
}

// batch is one commit being filled.
type batch struct {
	term    *term
	ctx     context.Context
	commit  *chain.Commit
	draft   *chain.Draft
	source  *loopSource
	answers []*pending
}

func (t *term) newBatch(ctx context.Context, head *chain.State, c *chain.Commit) (*batch, error) {
	depot := t.cfg.Log.Depot
	patient, cancel := context.WithTimeout(ctx, 3*t.cfg.StorePatience)
	defer cancel()
	b := &batch{term: t, ctx: ctx, commit: c, source: &loopSource{Source: depot.Urgent(patient)}}
	b.draft = chain.NewDraft(b.source, head)
	err := b.draft.Begin(c)
	if err == nil && c.Number == c.EpochStart {
		err = b.draft.Set(chain.EpochRow(c))
	}
	b.source.Source = depot.Resident() // from here on, a request that would wait is set aside
	return b, err
}

func (b *batch) fill(requests []*pending) {
	b.draft.Tree.Prepare(pathsOf(requests), b.term.cfg.Log.Depot.Passing())
	b.commit.Changes = slices.Grow(b.commit.Changes, len(requests))
	b.commit.Outcomes = slices.Grow(b.commit.Outcomes, len(requests))
	b.answers = make([]*pending, 0, len(requests))
	// The requests of a batch are concurrent, so any order will do. Those that
	// need an undo go last, since taking one discards what was prepared.
	var last []*pending
	for _, p := range requests {
		if p.oneStep {
			b.add(p)
		} else {
			last = append(last, p)
		}
	}
	for _, p := range last {
		b.add(p)
	}
}

func (b *batch) add(p *pending) {
	t, w := b.term, p.GetWrite()
	if known := t.ledger.Recall(w); known != nil && !planted.On(planted.ApplyRetryTwice) {
		if known.GetVersion() != 0 {
			// The commit that it names may not be published yet, but it will be before this one.
			p.outcome, p.tried, b.answers = known, true, append(b.answers, p)
		} else if p.tried {
			p.fail(known.GetError())
		} else {
			p.answer(known)
		}
		return
	}
	if planted.On(planted.SkipRecheck) && p.outcome != nil && p.outcome.GetError() == nil {
		dropPreconditions(w)
	}
	b.source.held = p.held
	err := apply(b.draft, b.commit, p.Request)
	if errors.Is(err, block.ErrCold) {
		t.park(b.ctx, p)
		return
	}
	refusal := api.AsError(err)
	if refusal.GetCode().Transient() {
		p.fail(refusal)
		return
	}
	outcome := chain.Outcome{Client: chain.ClientID(w.GetClient()), Sequence: w.GetSequence(), Awaited: w.GetAwaited(), Refusal: refusal}
	b.commit.Outcomes = append(b.commit.Outcomes, outcome)
	t.ledger.Record(b.commit, outcome)
	t.Writes.Add(1)
	p.outcome, p.tried, p.held = &api.Outcome{Version: b.commit.Number, Error: refusal}, true, nil
	b.answers = append(b.answers, p)
	if refusal != nil && planted.On(planted.RefuseEarly) {
		p.answer(p.outcome)
	}
}

func pathsOf(requests []*pending) []string {
	paths := make([]string, 0, len(requests)*5/4)
	for _, p := range requests {
		for _, op := range p.GetWrite().GetOps() {
			if _, path := Describe(op); path != "" {
				paths = append(paths, path)
			}
			if to := op.GetMove().GetTo(); to != "" {
				paths = append(paths, to)
			}
		}
	}
	return paths
}

// dropPreconditions is the planted bug of replaying a request, rather than checking it again.
func dropPreconditions(w *api.Write) {
	for _, op := range w.GetOps() {
		switch op := op.GetOp().(type) {
		case *api.Op_Put:
			op.Put.Replace = true
		case *api.Op_Move:
			op.Move.Replace = true
		case *api.Op_Remove:
			op.Remove.Seen = 0
		}
	}
}
