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
	return s.Era() == other.Era() && s.earlyMs > other.lastMs && s.forksFrom(other)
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
	start := slices.IndexFunc(idle, func(e *sample) bool { return e.rivals(last) || e.Number < last.Number && hasRival(e) })
	if start < 0 {
		return epochs, samples
	}
	for _, dropped := range idle[start:] {
		epochs = slices.DeleteFunc(epochs, func(e *epoch) bool { return e == dropped.epoch })
		samples = slices.DeleteFunc(samples, func(e *sample) bool { return e == dropped })
	}
	return epochs, samples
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
		switch top := samples[0]; {
		case e.Era() != top.Era():
		case e.earlyMs > top.lastMs:
			later = append(later, e)
		default:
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

// sampleAll leaves out the epochs that it cannot read, and those of recoveries.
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
	return slices.DeleteFunc(samples, func(e *sample) bool { return e == nil })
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
