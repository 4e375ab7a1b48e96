package commit

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/chain"
)

const (
	maxParked    = 16384
	parkPatience = 20 * time.Second
)

// loopSource is the batch loop's way to blocks.
type loopSource struct {
	block.Source
	held map[block.Hash]any
}

func (s *loopSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	value, err := s.Source.Load(ref, decode) // first, so that the block gets into the commit's kit
	if held, ok := s.held[ref.Hash]; ok && err != nil {
		return held, nil
	}
	return value, err
}

// park takes a request off the loop, so that one cold path stalls nobody else.
// A rehearsal of it fetches just the blocks that it needs, and then it queues again.
func (t *term) park(ctx context.Context, p *pending) {
	select {
	case t.parking <- struct{}{}:
	default:
		t.Shed.Add(1)
		p.fail(api.Errorf(api.Code_OVERLOADED, "", "too many writes are waiting for the store"))
		return
	}
	t.Parked.Add(1)
	t.tasks.Go(func() {
		defer func() { <-t.parking }()
		if err := t.rehearse(ctx, p); err != nil && ctx.Err() == nil {
			p.fail(err)
		} else {
			t.queue.giveBack(p)
		}
	})
}

// rehearse applies p to a draft that is thrown away. It fails only if a block cannot be had.
func (t *term) rehearse(ctx context.Context, p *pending) *api.Error {
	ctx, cancel := context.WithTimeout(ctx, parkPatience)
	defer cancel()
	if p.held == nil {
		p.held = map[block.Hash]any{}
	}
	head, cold := t.head.Load(), t.cfg.Log.Depot.Editing(ctx)
	if p.count > 1 {
		t.cfg.Log.Warm(cold, head.Root, pathsOf([]*pending{p}))
	}
	src := &holdingSource{Source: cold, held: p.held}
	c := &chain.Commit{ID: chain.ID{Number: head.Number + 1}, TimeMs: head.TimeMs, Fold: head.Fold}
	if draft := chain.NewDraft(src, head); draft.Begin(c) == nil {
		_ = apply(draft, c, p.Request) // the loop will decide; src has what matters
	}
	switch err := api.AsError(src.err); {
	case err == nil || err.GetCode() == api.Code_CORRUPT:
		return err
	default:
		return api.Errorf(api.Code_UNAVAILABLE, "", "%s", err.GetDetail())
	}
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
