package commitlog

// The committer sorts most writes by scope, and applies those side by side. Others come before, between and after
// them in any order, and a commit does not say which are which. So a replay looks for the sorted runs, spreads each
// over several cores, and does what is left one by one.

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// replayRuns applies the changes of c, and notes what each displaced. It returns how many it did one by one.
func (d *Draft) replayRuns(c *Commit, displaced []*namespace.Entry) (serial int, err error) {
	var left []int
	scopes := make([]namespace.Scope, 0, len(c.Changes))
	for first := 0; first < len(c.Changes); first += len(scopes) {
		scopes = appendRun(scopes[:0], c.Changes[first:])
		if !d.Tree.WorthSpreading(len(scopes)) {
			for i := range scopes {
				left = append(left, first+i)
			}
			continue
		}
		if err := d.replayInOrder(c.Changes, left, displaced); err != nil {
			return 0, err
		}
		serial += len(left)
		left = d.Tree.Spread(scopes, namespace.Totals{}, d.quick, func(e *namespace.Editor, i int) bool {
			var err error
			displaced[first+i], err = e.Replay(&c.Changes[first+i])
			return err == nil
		})
		for i := range left {
			left[i] += first
		}
	}
	return serial + len(left), d.replayInOrder(c.Changes, left, displaced)
}

// appendRun returns scopes for the first changes, at least one, that are in the order which Spread needs.
// A change that is out of order gets a wider scope, which is always safe. The committer's was wider too, if the write
// had a guard. But if that scope would hold many of the changes that follow, a new run has begun.
func appendRun(scopes []namespace.Scope, changes []namespace.Change) []namespace.Scope {
	const lookAhead = 16
	scopes = append(scopes, changes[0].Scope())
	for i := 1; i < len(changes) && changes[i-1].Type != namespace.Copy && changes[i].Type != namespace.Copy; i++ {
		scope := changes[i].Scope()
		if scopes[i-1].Compare(scope) > 0 {
			scope = scope.With(string(scopes[i-1]))
			if i+lookAhead < len(changes) && scope.Compare(changes[i+lookAhead].Scope()) > 0 {
				break
			}
		}
		scopes = append(scopes, scope)
	}
	return scopes
}

// replayInOrder applies the changes that have these indexes.
func (d *Draft) replayInOrder(changes []namespace.Change, indexes []int, displaced []*namespace.Entry) error {
	if d.Tree.WorthSpreading(len(indexes)) {
		var paths []string
		for _, i := range indexes {
			if c := &changes[i]; c.Type == namespace.Move {
				paths = append(paths, c.Path, c.From)
			} else if c.Type != namespace.ToTrash {
				paths = append(paths, c.Path)
			}
		}
		d.Tree.Prepare(paths, d.quick)
	}
	for ; len(indexes) > 0; indexes = indexes[1:] {
		var err error
		displaced[indexes[0]], err = d.Tree.ReplayFrom(d.quick, &changes[indexes[0]])
		if err != nil {
			return d.replayCold(changes, indexes, displaced)
		}
	}
	return nil
}

// replayCold is replayInOrder, for changes that need blocks from the store. It fetches those side by side.
func (d *Draft) replayCold(changes []namespace.Change, indexes []int, displaced []*namespace.Entry) error {
	var needed origins
	var spots []namespace.Spots
	for _, i := range indexes {
		needed.add(&changes[i])
		spots = append(spots, spotsOf(changes[i:i+1])...)
	}
	if cold := d.Tree.Prepare(needed.paths, d.quick); len(cold) > 0 && d.fetch != nil {
		d.fetch(cold)
	}
	if cold := d.Tree.Lacking(spots, d.quick); len(cold) > 0 && d.fetchSpots != nil {
		d.fetchSpots(cold)
	}
	for _, i := range indexes {
		var err error
		displaced[i], err = d.Tree.Replay(&changes[i])
		if d.pastDamage && block.Unreadable(err) {
			d.state.Damage = err
			displaced[i], err = d.Tree.Skip(&changes[i], err)
		}
		if namespace.Absent(err) {
			err = api.Errorf(api.Code_CORRUPT, "", "change %d does not fit the tree: %v", i, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
