package commitlog

import (
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

var (
	// manyChanges is the length of tail from which it pays to replay only a part of it: each may be on a cold path.
	manyChanges = 2_000
	// maxInterest is how many paths may be followed before the whole tail is simpler.
	maxInterest = 8
)

// narrow returns commits with only the changes that decide what is at and
// beneath dir. If that would save little, it returns them whole, and false.
func narrow(commits []*Commit, dir string) ([]*Commit, bool) {
	changes := 0
	for _, c := range commits {
		changes += len(c.Changes)
	}
	if changes < manyChanges {
		return commits, false
	}
	return interest{dir}.narrow(commits)
}

// interest is the paths at and beneath which a replay must come out right. For
// that, the directories that lead to them must also exist at the right times.
type interest []string

func (in interest) covers(path string) bool {
	return slices.ContainsFunc(in, func(dir string) bool { return api.Within(path, dir) })
}

func (in interest) passes(path string) bool {
	return slices.ContainsFunc(in, func(dir string) bool { return api.Within(dir, path) })
}

func (in interest) concerns(c *namespace.Change) bool {
	return in.covers(c.Path) || in.passes(c.Path) ||
		c.Parents > 0 && in.passes(c.Paths()[0]) ||
		c.Type == namespace.Move && (in.covers(c.From) || in.passes(c.From))
}

// narrow starts again, with a wider interest, whenever something is moved or copied across its edge.
func (in interest) narrow(commits []*Commit) (narrowed []*Commit, ok bool) {
	if len(in) > maxInterest || in.covers("/") {
		return commits, false
	}
	for _, c := range commits {
		part := &Commit{
			ID: c.ID, Parent: c.Parent, TimeMs: c.TimeMs, Checkpoint: c.Checkpoint, OldFormat: c.OldFormat, Size: c.Size,
		}
		for i := range c.Changes {
			switch change := &c.Changes[i]; {
			case !in.concerns(change):
			case change.From != "" && !in.covers(change.From):
				return append(in, change.From).narrow(commits)
			case change.From != "" && !in.covers(change.Path):
				return append(in, change.Path).narrow(commits)
			default:
				part.Changes = append(part.Changes, *change)
			}
		}
		narrowed = append(narrowed, part)
	}
	return narrowed, true
}
