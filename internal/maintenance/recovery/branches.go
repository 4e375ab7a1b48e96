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
)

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

// branch is the part of the log from which a tree is recovered.
type branch struct {
	epochs     []*epoch
	falseStart bool   // A later branch is left out, since it has changed no file.
	left       *epoch // If this is set, it is of an earlier branch that the tree has left.
}

// chooseBranch fails if the store refuses a commit on which the choice may rest.
func chooseBranch(ctx context.Context, log bucketLog, epochs []*epoch) (branch, error) {
	if err := log.findSkippedEnds(ctx, epochs); err != nil {
		return branch{}, err
	}
	s := &sampler{log: log}
	samples := s.sampleAll(ctx, epochs)
	dropped := s.falseStart(ctx, samples)
	if err := cmp.Or(ctx.Err(), s.failure()); err != nil {
		return branch{}, err
	}
	b := branch{epochs: slices.Clone(epochs), falseStart: len(dropped) > 0}
	for _, each := range dropped {
		b.epochs = slices.DeleteFunc(b.epochs, func(e *epoch) bool { return e == each.epoch })
		samples = slices.DeleteFunc(samples, func(e *sample) bool { return e == each })
	}
	b.left = leftBehind(samples)
	for later := afterFork(samples); later != nil; later = afterFork(later) {
		top := slices.Index(b.epochs, later[0].epoch)
		b.left, b.epochs = b.epochs[top-1], b.epochs[top:]
	}
	return b, nil
}

// falseStart returns the epochs of the last branch, if that has changed no file.
// Whoever stops the members as soon as they are seen to have old disks wants the tree from before that start.
func (s *sampler) falseStart(ctx context.Context, samples []*sample) (dropped []*sample) {
	byDate := slices.SortedFunc(slices.Values(samples), func(a, b *sample) int { return cmp.Compare(a.earlyMs, b.earlyMs) })
	hasRival := func(e *sample) bool { return slices.ContainsFunc(byDate, e.rivals) }
	if !slices.ContainsFunc(byDate, hasRival) {
		return nil
	}
	written := len(byDate) - 1
	for written > 0 && s.changesNoFile(ctx, byDate[written]) {
		written--
	}
	last := byDate[written]
	kept := []*sample{last}
	for _, e := range byDate[written+1:] {
		forks := e.rivals(last) || e.Number < last.Number && hasRival(e)
		if !forks && (dropped == nil || s.followsOneOf(ctx, e, kept)) { // The right disks may have been put back.
			kept = append(kept, e)
		} else {
			dropped = append(dropped, e)
		}
	}
	return dropped
}

// afterFork returns the epochs that began after the highest had ended, if they are of another branch than that.
func afterFork(samples []*sample) (later []*sample) {
	var earlier []*sample
	for _, e := range samples {
		if e.earlyMs > samples[0].lastMs {
			later = append(later, e)
		} else {
			earlier = append(earlier, e)
		}
	}
	if slices.ContainsFunc(later, func(e *sample) bool { return slices.ContainsFunc(earlier, e.forksFrom) }) {
		return later
	}
	return nil
}

// leftBehind returns an epoch of a branch that the tree has left, or nil. That may have lower numbers than the tree's.
func leftBehind(samples []*sample) *epoch {
	for _, e := range samples {
		if slices.ContainsFunc(samples, func(later *sample) bool { return later.rivals(e) }) {
			return e.epoch
		}
	}
	return nil
}
