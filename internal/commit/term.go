package commit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/chain"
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
	t.clock.See(head.TimeMs)
	t.folds.inherit(head.Since(head.Fold.Number), t.clock.Ms(c.cfg.Now()), c.cfg.FoldEvery)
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
	t.Rechecked.Add(uint64(len(unpublished)))
	t.queue.giveBack(unpublished...)
}

func (t *term) loop(ctx context.Context) error {
	pace := time.NewTimer(0)
	defer pace.Stop()
	for {
		due := t.tendFolds(ctx)
		requests := t.queue.ready
		// A rebased state goes first: each commit that it misses is one more to replay on this loop.
		if t.folds.behind() || len(t.folds.rebased) > 0 {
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
			t.adopt(ctx, s)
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
		TimeMs: t.clock.Ms(t.cfg.Now()), Fold: head.Fold,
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
	canonical := b.seal(t.lastSize + t.lastSize/4)
	f := &flight{id: c.ID, answers: b.answers, stored: make(chan struct{})}
	t.tasks.Go(func() { t.store(ctx, f, canonical, b.kit.Blocks()) })
	t.lastSize = c.Size
	t.Commits.Add(1)
	t.folds.count(c)
	t.setHead(b.draft.Freeze())
	t.flights <- f // waits while too many are unpublished; the publisher drains it even when the term ends
	return nil
}

func (t *term) setHead(s *chain.State) {
	t.clock.See(s.TimeMs)
	t.head.Store(s)
	t.cfg.Replica.Offer(s)
}
