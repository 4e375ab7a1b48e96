package namespace

import "strings"

// Disturbs reports whether a change at path could hide or undo an earlier edit of the version being made. That is so if
// path, or a directory above it, was attached or vacated in this version. If the change displaces what is at path, by
// moving, replacing or removing it, that is also so if anything at or beneath path has changed in this version.
//
// It loads no block, since whatever has changed in this version is in a dirty node.
func (e *Editor) Disturbs(path string, displaces bool) bool {
	entry, rest := e.root, path[1:]
	if e.top != nil {
		entry, rest = e.top, path[e.skip:]
	} else if entry.Changed != e.version {
		return false
	}
	for entry.Attached != e.version {
		if rest == "" {
			return displaces
		}
		name, beyond, _ := strings.Cut(rest, "/")
		child, found := entry.Children.GetDirty(name)
		if !found {
			return e.wasVacated(path[:len(path)-len(rest)+len(name)])
		}
		if child.Changed != e.version {
			return false
		}
		entry, rest = child, beyond
	}
	return true
}

// vacate notes that the entry at path has been removed or moved away, which leaves no stamp there.
func (e *Editor) vacate(path string) {
	if e.vacated == nil {
		e.vacated = map[string]bool{}
	}
	e.vacated[path] = true
}

func (e *Editor) wasVacated(path string) bool {
	return e.vacated[path] || e.parent != nil && e.parent.vacated[path]
}
