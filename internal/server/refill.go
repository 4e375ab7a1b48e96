package server

// Once the block that some skipped writes needed is back, a discard of their directory brings them back, and so gives
// up nothing. The committer's server makes such discards by itself.

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

const (
	// refillEvery is the least time between two rounds of the directories that wait.
	refillEvery = 10 * time.Second
	// maxWaiting and maxWaitingBytes bound the paths that one round takes on.
	maxWaiting, maxWaitingBytes = 10_000, 2 << 20
)

var errEnoughWaiting = errors.New("the other directories must wait for a later round")

// refiller remembers, from round to round, where the live tree has placeholders.
type refiller struct {
	*core
	waiting map[string]bool
	// searched is a checkpoint that has none in other directories than those, or 0.
	searched uint64
}

// keepRefilling fills in the directories that wait, until ctx ends. It rests for as long as it has worked.
func (s *Server) keepRefilling(ctx context.Context, t *core) {
	f := &refiller{core: t, waiting: map[string]bool{}}
	for pause := refillEvery; retry.Sleep(ctx, pause); {
		if !t.committer.Accepting() || t.replica.Current() == nil {
			continue
		}
		began := time.Now()
		searchErr := f.search(ctx)
		refillErr := f.refillAll(ctx)
		if err := errors.Join(searchErr, refillErr); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("skipped writes cannot be brought back yet", "error", err)
		}
		pause = max(refillEvery, time.Since(began))
	}
}

// search adds the directories that have come to wait.
func (f *refiller) search(ctx context.Context) error {
	state := f.replica.Current()
	oldest, err := oldestSkipped(f.log.Catalog(ctx, state))
	if err != nil || oldest == 0 {
		clear(f.waiting)
		f.searched = 0
		return err
	}
	searched, bytes := state.Base, 0
	for dir := range f.waiting {
		bytes += len(dir)
	}
	search := namespace.PlaceholderSearch{Reader: namespace.NewReader(f.impatient(ctx)), Oldest: oldest}
	search.Visit = func(dir string, why error) error {
		switch {
		case btree.AsPlaceholder(why) == nil:
			searched = f.searched // This node may hide some.
		case f.waiting[dir]:
		case len(f.waiting) == maxWaiting || bytes > maxWaitingBytes:
			return errEnoughWaiting
		default:
			f.waiting[dir] = true
			bytes += len(dir)
		}
		return ctx.Err()
	}
	if err := search.In(state.Root, "/", f.searched); err != nil {
		return err
	}
	f.searched = searched
	return nil
}

// refillAll tries each directory that waits. It returns the last failure that a lost block does not explain.
func (f *refiller) refillAll(ctx context.Context) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, externalLease*time.Second)
	defer cancel()
	r := f.recaller(ctx, f.impatient(ctx))
	for dir := range f.waiting {
		err := r.refill(ctx, dir)
		switch {
		case err == nil || namespace.Absent(err):
			delete(f.waiting, dir)
			f.searched = 0 // It may have been moved, or have got back entries that wait in their turn.
		case !block.Unreadable(err):
			failure = api.Errorf(api.CodeOf(err), dir, "%v", err)
		}
	}
	return failure
}

// refill replaces the placeholders of a directory. It fails as block.Unreadable if that would give something up.
func (r *recaller) refill(ctx context.Context, path string) (err error) {
	const tries = 10 // A change anywhere beneath the directory refuses one.
	for range tries {
		err = r.refillOnce(ctx, path)
		if !errors.Is(err, api.Code_CONFLICT) {
			break
		}
	}
	return err
}

func (r *recaller) refillOnce(ctx context.Context, path string) error {
	v, reader := &r.replica.Current().Version, namespace.NewReader(r.source)
	dir, err := reader.Lookup(v.Root, path)
	if err != nil || !dir.IsDir() {
		return err
	}
	salvaged, err := reader.Salvage(dir.Entry, r.recall)
	if err != nil {
		return err
	}
	if len(salvaged.Losses) > 0 || salvaged.Totals() != dir.Totals() {
		return api.Errorf(api.Code_CORRUPT, path, "some of its entries are still lost")
	}
	if salvaged.Recalled > 0 {
		_, err = r.replaceDirectory(ctx, v, path, salvaged.Entry, r.names)
	}
	return err
}
