package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/planted"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/retry"
)

// maxFlights bounds the commits that are sealed but not published.
const maxFlights = 48

// MaxUnpublished is how far beyond the root a commit can be stored: the publisher
// and its channel each hold maxFlights, and the loop one more.
const MaxUnpublished = 2*maxFlights + 1

// flight is a sealed commit on its way to being published.
type flight struct {
	id      chain.ID
	answers []*pending
	stored  chan struct{}
}

func (f *flight) isStored() bool {
	select {
	case <-f.stored:
		return true
	default:
		return false
	}
}

func (t *term) store(ctx context.Context, f *flight, canonical []byte, kit [][]byte) {
	t.cfg.Reach(ctx, BeforeStore)
	ctx, cancel := context.WithTimeout(ctx, t.cfg.StorePatience)
	defer cancel()
	fresh := depot.Fresh{ID: f.id.Pack(), Pack: chain.PackCommit(f.id.Hash, canonical), Kit: kit}
	t.cfg.Log.Depot.Send(fresh)
	if err := t.cfg.Log.Depot.Put(ctx, fresh.ID, fresh.Pack); err != nil {
		t.end(fmt.Errorf("%w: %w", errNoStore, err))
		return
	}
	close(f.stored)
}

// publish swings the root along the flights, in order, each time as far as they
// are stored. When the term is over it returns the requests that it has not answered.
func (t *term) publish(ctx context.Context) (unpublished []*pending) {
	root := t.root
	var waiting []*flight
	for ctx.Err() == nil {
		if len(waiting) == 0 {
			f, ok := <-t.flights
			if !ok {
				break
			}
			waiting = append(waiting, f)
		}
		select {
		case <-waiting[0].stored:
		case <-ctx.Done():
			continue
		}
		for len(t.flights) > 0 && len(waiting) < maxFlights {
			waiting = append(waiting, <-t.flights)
		}
		n := 1
		for n < len(waiting) && waiting[n].isStored() {
			n++
		}
		if err := t.publishUpTo(ctx, &root, waiting[:n]); err != nil {
			t.end(err)
			break
		}
		waiting = waiting[n:]
	}
	for f := range t.flights {
		waiting = append(waiting, f)
	}
	for _, f := range waiting {
		unpublished = append(unpublished, f.answers...)
	}
	return unpublished
}

func (t *term) publishUpTo(ctx context.Context, root *chain.Root, flights []*flight) error {
	if planted.On(planted.AnswerBeforeSwing) {
		for _, f := range flights {
			f.answer()
		}
	}
	t.cfg.Reach(ctx, BeforeSwing)
	next := *root
	next.Head = flights[len(flights)-1].id
	if err := t.swing(ctx, root.Encode(), next.Encode()); err != nil {
		return err
	}
	*root = next
	t.Swings.Add(1)
	t.cfg.Replica.Learn(next.Head)
	t.cfg.Reach(ctx, BeforeAnswer)
	for _, f := range flights {
		t.tasks.Go(f.answer)
	}
	return nil
}

func (f *flight) answer() {
	for _, p := range f.answers {
		p.answer(p.outcome)
	}
}

// swing moves the root from old to next. A lost reply is not a lost race: no
// root ever recurs, so reading the register tells the two apart.
func (t *term) swing(ctx context.Context, old, next []byte) error {
	for {
		err := t.cfg.Register.Swap(ctx, old, next)
		if err == nil {
			return nil
		}
		switch now, readErr := t.cfg.Register.Read(ctx); {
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
