package recovery

// A tree that went on from old disks has left a branch behind in the bucket, and that may have had more epochs than
// the tree has had since:
//
//	epoch 1 ─┬─ 2 ── 3 ── 4         abandoned
//	         └───────────────── 2'  written last
//
// Only what one register could never have stored counts as proof of that. The dates then say which branch is which.

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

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

// forksFrom reports whether s, which began after other had ended, cannot be of the same register as that.
func (s *sample) forksFrom(other *sample) bool {
	switch {
	case s.Number == other.Number:
		return true
	case s.Number > other.Number:
		return other.published >= s.start
	}
	return s.published >= other.start || s.checkpointed // No commit is dated before its parent.
}

// rivals reports whether s began after other had ended, and on another branch.
func (s *sample) rivals(other *sample) bool {
	return s.earlyMs > other.lastMs && s.forksFrom(other)
}

// withoutFalseStart returns the epochs and their samples, less the last branch if that has changed no file.
// Whoever stops the members as soon as they are seen to have old disks wants the tree from before that start.
func (s *search) withoutFalseStart(ctx context.Context, epochs []*epoch) ([]*epoch, []*sample) {
	samples := s.sampleAll(ctx, epochs)
	byDate := slices.SortedFunc(slices.Values(samples), func(a, b *sample) int { return cmp.Compare(a.earlyMs, b.earlyMs) })
	hasRival := func(e *sample) bool { return slices.ContainsFunc(byDate, e.rivals) }
	if !slices.ContainsFunc(byDate, hasRival) {
		return epochs, samples
	}
	written := len(byDate) - 1
	for written > 0 && s.log.changesNoFile(ctx, byDate[written]) {
		written--
	}
	last, idle := byDate[written], byDate[written+1:]
	isFalse := func(e *sample) bool { return e.rivals(last) || e.Number < last.Number && hasRival(e) }
	start := slices.IndexFunc(idle, isFalse)
	if start < 0 {
		return epochs, samples
	}
	kept := slices.Clone(byDate[written : written+1+start])
	for _, each := range idle[start:] {
		if !isFalse(each) && s.log.followsOneOf(ctx, each, kept) { // The right disks were put back.
			kept = append(kept, each)
			continue
		}
		epochs = slices.DeleteFunc(epochs, func(e *epoch) bool { return e == each.epoch })
		samples = slices.DeleteFunc(samples, func(e *sample) bool { return e == each })
	}
	return epochs, samples
}

// followsOneOf reports whether the parent of an epoch's first commit is of one of some others.
func (l bucketLog) followsOneOf(ctx context.Context, e *sample, others []*sample) bool {
	first := l.peek(ctx, commitlog.ID{Number: e.start, Epoch: e.Epoch})
	return first != nil && slices.ContainsFunc(others, func(other *sample) bool { return other.Epoch == first.Parent.Epoch })
}

// changesNoFile reports whether every commit of an epoch can be read, and leaves the tree as it is.
func (l bucketLog) changesNoFile(ctx context.Context, e *sample) bool {
	for number := e.last; number >= e.start; number-- {
		if c := l.peek(ctx, commitlog.ID{Number: number, Epoch: e.Epoch}); c == nil || len(c.Changes) > 0 {
			return false
		}
	}
	return true
}

// abandonedEpochs returns how many of the highest epochs are of a branch that the tree had left.
func abandonedEpochs(epochs []*epoch, samples []*sample) int {
	var earlier, later []*sample
	for _, e := range samples {
		if e.earlyMs > samples[0].lastMs {
			later = append(later, e)
		} else {
			earlier = append(earlier, e)
		}
	}
	for _, e := range later {
		if slices.ContainsFunc(earlier, e.forksFrom) {
			return slices.Index(epochs, later[0].epoch)
		}
	}
	return 0
}

// leftBehind returns an epoch of a branch that the tree has left, or nil. That may have lower numbers than the tree's.
func leftBehind(epochs []*epoch, abandoned int, samples []*sample) *epoch {
	if abandoned > 0 {
		return epochs[abandoned-1]
	}
	for _, e := range samples {
		if slices.ContainsFunc(samples, func(later *sample) bool { return later.rivals(e) }) {
			return e.epoch
		}
	}
	return nil
}

// sampleAll leaves out the epochs that it cannot read, and those of recoveries.
// It also leaves out all but the last era that has run, since a recovery has chosen among the branches before it.
func (s *search) sampleAll(ctx context.Context, epochs []*epoch) []*sample {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	samples := make([]*sample, len(epochs))
	var reads errgroup.Group
	reads.SetLimit(readAhead)
	for i, e := range epochs {
		if e.last >= e.first && !e.StartsEra() {
			reads.Go(func() error {
				samples[i] = s.log.sample(ctx, e)
				return nil
			})
		}
	}
	_ = reads.Wait()
	samples = slices.DeleteFunc(samples, func(e *sample) bool { return e == nil })
	if end := slices.IndexFunc(samples, func(e *sample) bool { return e.Era() != samples[0].Era() }); end >= 0 {
		return samples[:end]
	}
	return samples
}

func (l bucketLog) sample(ctx context.Context, e *epoch) *sample {
	last := l.peek(ctx, commitlog.ID{Number: e.last, Epoch: e.Epoch})
	if last == nil {
		return nil
	}
	s := &sample{epoch: e, start: last.EpochStart, published: last.KnownPublished(), lastMs: last.TimeMs}
	if last.Checkpoint.Number >= last.EpochStart {
		s.earlyMs = last.Checkpoint.TimeMs
		s.checkpointed = true
	} else if first := l.peek(ctx, commitlog.ID{Number: last.EpochStart, Epoch: e.Epoch}); first != nil {
		s.earlyMs = first.TimeMs
	}
	return s
}

// peek returns a commit, or nil if the store shows no good copy at once.
func (l bucketLog) peek(ctx context.Context, id commitlog.ID) *commitlog.Commit {
	for _, key := range l.copies(id.Epoch, id.Number) {
		pack, _ := l.store.Get(ctx, key, objstore.Range{})
		if c, _ := commitlog.OpenCommit(id, pack); c != nil {
			return c
		}
	}
	return nil
}
