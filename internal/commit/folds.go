package commit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/chain"
)

const (
	// foldWeight is how much unfolded work starts a fold before its time. It
	// bounds what a server holds in memory, and replays when it starts.
	foldWeight = 384 << 20
	// changeWeight is about what a change costs in memory, beyond its bytes.
	changeWeight = 256
	// foldPatience is how long a fold or a rebase may wait for the store.
	foldPatience = 2 * time.Minute
)

// folds is the state of a term's cycle: fold, announce, rebase, and wait for the next to be due.
type folds struct {
	stored   chan *chain.Fold
	rebased  chan *chain.State
	busy     bool
	weight   int         // of the commits that no fold has begun on
	due      *time.Timer // started by the first of them
	deadline time.Time
}

func (f *folds) count(c *chain.Commit) {
	if !c.Idle() {
		f.weight += c.Size + changeWeight*(len(c.Changes)+len(c.Outcomes))
	}
}

// inherit counts the commits that earlier terms left unfolded, and the time that
// those have waited. Otherwise a run of short terms would never fold.
func (f *folds) inherit(tail []*chain.Commit, nowMs int64, every time.Duration) {
	for _, c := range tail {
		if f.count(c); f.weight > 0 && f.due == nil {
			waited := time.Duration(nowMs-c.TimeMs) * time.Millisecond
			f.dueIn(max(every-waited, time.Millisecond))
		}
	}
}

func (f *folds) dueIn(d time.Duration) {
	f.deadline = time.Now().Add(d) // first, or the timer could fire too early, and for the only time
	f.due = time.NewTimer(d)
}

// behind reports whether requests must wait for folding to catch up.
func (f *folds) behind() bool { return f.busy && f.weight > 2*foldWeight }

// tendFolds starts the next step of the cycle, if one is due. If time is all that
// it waits for, it returns a channel for the loop to wait on.
func (t *term) tendFolds(ctx context.Context) <-chan time.Time {
	f, head := &t.folds, t.head.Load()
	if f.weight > 0 && f.due == nil {
		f.dueIn(t.cfg.FoldEvery)
	}
	switch {
	case f.busy:
	case head.Base < head.Fold.Number:
		f.busy = true
		t.rebase(ctx, nil)
	case f.weight == 0:
	case f.weight < foldWeight && time.Now().Before(f.deadline):
		return f.due.C
	default:
		f.busy, f.weight, f.due = true, 0, nil
		ledger := t.ledger.Snapshot(head.TimeMs - t.cfg.Memory.Milliseconds())
		t.background(ctx, func(ctx context.Context) error { return t.fold(ctx, head, ledger) })
	}
	return nil
}

// background runs a step beside the loop. If it fails, so does the term.
func (t *term) background(ctx context.Context, step func(context.Context) error) {
	t.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, foldPatience)
		defer cancel()
		if err := step(ctx); err != nil {
			t.end(fmt.Errorf("folding: %w", err))
		}
	})
}

// fold writes s out, which may not be published yet. It is announced only once s
// is: otherwise a recovery could build on it across a commit that was never stored.
func (t *term) fold(ctx context.Context, s *chain.State, ledger []byte) error {
	packer := t.cfg.Log.NewPacker(ctx, block.Ticket{Number: s.Number, Nonce: t.epoch.Nonce})
	fold, err := packer.FoldState(ctx, s, ledger)
	if putErr := packer.Wait(); err != nil || putErr != nil {
		return errors.Join(err, putErr)
	}
	if _, err := t.cfg.Replica.AtLeast(ctx, s.Number); err != nil {
		return err
	}
	t.Folds.Add(1)
	t.cfg.Reach(ctx, BeforeAnnounce)
	t.folds.stored <- fold
	return nil
}

func (t *term) rebase(ctx context.Context, from *chain.State) {
	t.background(ctx, func(ctx context.Context) error {
		s, err := t.cfg.Log.Rebase(ctx, from, t.head.Load)
		if err == nil {
			t.folds.rebased <- s
		}
		return err
	})
}

// adopt makes a rebased state the head, once it has had the last few commits.
// The loop must not wait for a block, so if those need one the rebase goes on beside it.
func (t *term) adopt(ctx context.Context, rebased *chain.State) {
	s, err := t.cfg.Log.CatchUpAtOnce(rebased, t.head.Load())
	if err != nil {
		t.rebase(ctx, rebased)
		return
	}
	t.folds.busy = false
	t.setHead(s)
}
