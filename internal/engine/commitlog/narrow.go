package commitlog

import (
	"runtime"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/parallel"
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
		changes += c.changeCount()
	}
	if changes >= manyChanges {
		if narrowed, ok := (interest{dir}).narrow(commits); ok {
			return narrowed, true
		}
	}
	whole := make([]*Commit, len(commits))
	parallel.Each(len(commits), runtime.GOMAXPROCS(0), func(_, i int) { whole[i] = commits[i].unskimmed() })
	return whole, false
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

// meets reports whether a change with this scope may be of concern.
func (in interest) meets(s namespace.Scope) bool {
	return s == "" || in.covers(string(s)) || in.passes(string(s))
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
		for change := range c.changesNear(in.meets) {
			switch {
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
