package commit

import (
	"context"
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/planted"
)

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
	b.source.held = p.held
	err := apply(b.draft, b.commit, p.Request)
	if planted.On(planted.SkipRecheck) && p.outcome != nil && p.outcome.GetError() == nil && !errors.Is(err, block.ErrCold) {
		err = nil // it passed on the tree of a swing that was lost
	}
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
