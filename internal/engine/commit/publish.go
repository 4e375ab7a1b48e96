package commit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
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
	stored  chan struct{}
	sealed  time.Time
}

func (f *flight) isStored() bool {
	select {
	case <-f.stored:
		return true
	default:
		return false
	}
}

func (seq *sequencer) store(ctx context.Context, f *flight, canonical []byte, baseBlocks [][]byte) {
	seq.cfg.AtPoint(ctx, BeforeStore)
	fresh := blockstore.Fresh{ID: f.id.Pack(), Pack: commitlog.PackCommit(f.id.Hash, canonical), BaseBlocks: baseBlocks}
	seq.cfg.Log.BlockStore.Send(fresh)
	var record errgroup.Group
	if f.id.Number == seq.root.Head.Number+1 {
		record.Go(func() error { return seq.storeEpochRecord(ctx) })
	}
	err := seq.raceCopies(ctx, f.id, fresh.Pack)
	if err = errors.Join(err, record.Wait()); err != nil {
		seq.end(fmt.Errorf("%w: %w", errNoStore, err))
		return
	}
	close(f.stored)
}

func (seq *sequencer) storeEpochRecord(ctx context.Context) error {
	blocks, record := seq.cfg.Log.BlockStore, commitlog.EpochRecord{Epoch: seq.epoch, First: seq.root.Head.Number + 1}
	return seq.putWhileMoving(ctx, blocks.Layout.EpochRecord(seq.epoch.Number), record.Encode())
}

// publish swings the root along the flights, in order, each time as far as they
// are stored. When the epoch is over it returns the requests that it has not answered.
func (seq *sequencer) publish(ctx context.Context) (unpublished []*pending) {
	root := seq.root
	var waiting []*flight
	for ctx.Err() == nil {
		if len(waiting) == 0 {
			f, ok := <-seq.flights
			if !ok {
				break
			}
			waiting = append(waiting, f)
		}
		seq.writes.setOldest(waiting[0].sealed)
		select {
		case <-waiting[0].stored:
		case <-ctx.Done():
			continue
		}
		for len(seq.flights) > 0 && len(waiting) < maxFlights {
			waiting = append(waiting, <-seq.flights)
		}
		n := 1
		for n < len(waiting) && waiting[n].isStored() {
			n++
		}
		if err := seq.publishUpTo(ctx, &root, waiting[:n]); err != nil {
			seq.end(err)
			break
		}
		waiting = waiting[n:]
		seq.writes.setOldest(time.Time{})
	}
	seq.writes.setOldest(time.Time{})
	for f := range seq.flights {
		waiting = append(waiting, f)
	}
	for _, f := range waiting {
		unpublished = append(unpublished, f.answers...)
	}
	return unpublished
}

func (seq *sequencer) publishUpTo(ctx context.Context, root *commitlog.Root, flights []*flight) error {
	if planted.On(planted.AnswerBeforeSwing) {
		for _, f := range flights {
			f.answer()
		}
	}
	seq.cfg.AtPoint(ctx, BeforeSwing)
	if err := seq.allowPublish(ctx); err != nil {
		return fmt.Errorf("%w: %w", errNoStore, err)
	}
	next := *root
	next.Head = flights[len(flights)-1].id
	if err := seq.swing(ctx, root.Encode(), next.Encode()); err != nil {
		return err
	}
	*root = next
	seq.Swings.Add(1)
	seq.owed.known = next.Head.Number
	seq.published.Store(next.Head.Number)
	seq.cfg.Replica.Learn(next.Head)
	seq.cfg.AtPoint(ctx, BeforeAnswer)
	for _, f := range flights {
		seq.tasks.Go(f.answer)
	}
	return nil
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
func (seq *sequencer) swing(ctx context.Context, old, next []byte) error {
	for {
		err := seq.cfg.Register.Swap(ctx, old, next)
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
