package chain

import (
	"path"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/namespace"
)

// manyChanges is the length of tail from which it pays to replay only a part of it.
const manyChanges = 20_000

// narrow returns commits with only the changes that decide what is at and
// beneath dir, and the directory for which that holds: dir, or one above it if
// things were moved or copied across its edge. A short tail is returned whole, for "/".
func narrow(commits []*Commit, dir string) ([]*Commit, string) {
	changes := 0
	for _, c := range commits {
		changes += len(c.Changes)
	}
	if changes < manyChanges {
		dir = "/"
	}
	for ; dir != "/"; dir = path.Dir(dir) {
		if narrowed, ok := narrowTo(commits, dir); ok {
			return narrowed, dir
		}
	}
	return commits, dir
}

func narrowTo(commits []*Commit, dir string) (narrowed []*Commit, ok bool) {
	inside := func(p string) bool { return len(p) > len(dir) && api.Within(p, dir) }
	matters := func(p string) bool { return api.Within(p, dir) || api.Within(dir, p) }
	for _, c := range commits {
		part := &Commit{ID: c.ID, Parent: c.Parent, TimeMs: c.TimeMs, Fold: c.Fold}
		for i := range c.Changes {
			change := &c.Changes[i]
			switch {
			case change.Parents > 0 && api.Within(dir, change.Paths()[0]): // it makes a directory on the way
			case !matters(change.Path) && (change.Type != namespace.Move || !matters(change.From)):
				continue
			case change.From != "" && (!inside(change.From) || !inside(change.Path)):
				return nil, false
			}
			part.Changes = append(part.Changes, *change)
		}
		narrowed = append(narrowed, part)
	}
	return narrowed, true
}
