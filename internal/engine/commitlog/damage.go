package commitlog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// mendPause is the time between tries at a block that the tail changes, and that was damaged.
const mendPause = 5 * time.Second

// Mend builds a state again from its checkpoint. The result has no Damage if the
// block has been put back, or if what was unknown has been discarded. Otherwise that says what is left.
func (l Log) Mend(ctx context.Context, now *State) (*State, error) {
	s, err := l.Start(ctx, now.Checkpoint)
	if err != nil {
		return nil, err
	}
	s, err = l.AdvancePastDamage(ctx, s, now.Since(s.Number))
	if err != nil {
		return nil, err
	}
	s.Damage = s.findUnknown()
	if s.Damage == nil {
		s.Missing = nil
	}
	return s, nil
}

// withPacksOf returns some blocks, and one more for each other pack among refs.
func withPacksOf(blocks, refs []block.Ref) []block.Ref {
	for _, ref := range refs {
		if !slices.ContainsFunc(blocks, func(b block.Ref) bool { return b.Pack == ref.Pack }) {
			blocks = append(slices.Clip(blocks), ref)
		}
	}
	return blocks
}

// findUnknown returns an error that tells an operator of one thing in s that a checkpoint could not write, if there is any.
func (s *State) findUnknown() error {
	const remedy = "%s needs a damaged or missing block: put back a good copy, or give up what is lost with 'coppice %s': %w"
	if dir, why := s.Root.FindUnknown("/"); why != nil {
		return fmt.Errorf(remedy, dir, "discard "+dir, why)
	}
	for item := range trash.NewReader(nil).Recent(s.Trash) {
		if _, why := item.Entry.FindUnknown(item.Path); why != nil {
			return fmt.Errorf(remedy, "the trash's "+item.Path, "trash empty "+item.ID.String(), why)
		}
	}
	return nil
}
