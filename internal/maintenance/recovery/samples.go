package recovery

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// sample is what the last known commit of an epoch says of it.
type sample struct {
	*epoch
	start, published uint64
	earlyMs, lastMs  int64 // It had begun by the first time, and lasted until the second.
	checkpointed     bool  // Then earlyMs is the date of a commit that it published.
}

// sampler reads the few commits by which branches are told apart.
type sampler struct {
	log        bucketLog
	unanswered atomic.Pointer[error] // If this is set, a commit that it has taken for lost may be there.
}

func (s *sampler) failure() error {
	if err := s.unanswered.Load(); err != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the store did not give a commit, so it is not known what is lost: %v", *err)
	}
	return nil
}

// commit returns nil if the store has no good copy, or has failed.
func (s *sampler) commit(ctx context.Context, e *epoch, number uint64) *commitlog.Commit {
	if s.unanswered.Load() != nil {
		return nil
	}
	c, err := s.log.peek(ctx, commitlog.ID{Number: number, Epoch: e.Epoch})
	if err != nil {
		s.unanswered.Store(&err)
	}
	return c
}

// sampleAll leaves out the epochs whose last commits are lost, and those of recoveries.
// It takes only the last era that has run, since a recovery has chosen among the branches before that.
func (s *sampler) sampleAll(ctx context.Context, epochs []*epoch) []*sample {
	epochs = slices.DeleteFunc(slices.Clone(epochs), func(e *epoch) bool { return e.last < e.first || e.StartsEra() })
	samples := make([]*sample, len(epochs))
	var reads errgroup.Group
	reads.SetLimit(readAhead)
	for i, e := range epochs {
		if e.Era() == epochs[0].Era() {
			reads.Go(func() error {
				samples[i] = s.sample(ctx, e)
				return nil
			})
		}
	}
	_ = reads.Wait()
	return slices.DeleteFunc(samples, func(e *sample) bool { return e == nil })
}

func (s *sampler) sample(ctx context.Context, e *epoch) *sample {
	last := s.commit(ctx, e, e.last)
	if last == nil {
		return nil
	}
	found := &sample{epoch: e, start: last.EpochStart, published: last.KnownPublished(), lastMs: last.TimeMs}
	if last.Checkpoint.Number >= last.EpochStart {
		found.earlyMs = last.Checkpoint.TimeMs
		found.checkpointed = true
	} else if first := s.commit(ctx, e, last.EpochStart); first != nil {
		found.earlyMs = first.TimeMs
	}
	return found
}

// followsOneOf reports whether the parent of an epoch's first commit is of one of some others.
func (s *sampler) followsOneOf(ctx context.Context, e *sample, others []*sample) bool {
	first := s.commit(ctx, e.epoch, e.start)
	return first != nil && slices.ContainsFunc(others, func(other *sample) bool { return other.Epoch == first.Parent.Epoch })
}

// changesNoFile reports whether every published commit of an epoch can be read, and no client has changed the tree in any.
func (s *sampler) changesNoFile(ctx context.Context, e *sample) bool {
	for number := e.start; number <= e.last; number++ {
		switch c := s.commit(ctx, e.epoch, number); {
		case c == nil:
			return number > e.published // Nothing beyond a gap was published either.
		case c.HasClientsChange():
			return false
		}
	}
	return true
}

// peek returns a commit, or nil if the store shows no good copy at once. It then fails if the store has refused one.
func (l bucketLog) peek(ctx context.Context, id commitlog.ID) (_ *commitlog.Commit, refusal error) {
	for _, key := range l.copies(id.Epoch, id.Number) {
		pack, err := l.store.Get(ctx, key, objstore.Range{})
		if c, _ := commitlog.OpenCommit(id, pack); c != nil {
			return c, nil
		}
		if err != nil && !errors.Is(err, objstore.ErrMissing) {
			refusal = err
		}
	}
	return nil, refusal
}
