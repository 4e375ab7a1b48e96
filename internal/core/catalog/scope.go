package catalog

// A name may be for one directory. Once the horizon has passed its version, and no hold is left on the whole of that,
// only such directories are kept. A new hold must lie within what is kept, so from then on a version's scope only
// shrinks. A tree that was trimmed to an earlier scope thus always has all of the present one.

import (
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// Scope is some directories of a version, with all that is beneath them. An empty Scope is the whole tree.
type Scope []string

// ScopeOf returns the scope of one directory. Both "" and "/" give the whole tree.
func ScopeOf(dir string) Scope {
	if len(dir) <= 1 {
		return nil
	}
	return Scope{dir}
}

// Covers reports whether the scope has all that is at and beneath a path.
func (s Scope) Covers(path string) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(dir string) bool { return api.Within(path, dir) })
}

// LeadsThrough reports whether a path is on the way to one of the directories.
func (s Scope) LeadsThrough(path string) bool {
	return slices.ContainsFunc(s, func(dir string) bool { return api.Within(dir, path) })
}

// Check refuses a path that the scope does not cover. It names no directory, since the caller may have no right to.
func (s Scope) Check(path string) error {
	if s.Covers(path) {
		return nil
	}
	const why = "that version was named for a directory, and this is not in it: 'coppice version list' says which"
	return api.Errorf(api.Code_EXPIRED, path, why)
}

// KeptScope returns what is kept of a version that passes CheckKept.
func (b Catalog) KeptScope(version uint64) (scope Scope, err error) {
	if horizon, err := b.Horizon(); err != nil || version >= horizon {
		return nil, err
	}
	for hold, err := range Holds.Scan(b, Ascending(version)) {
		if err != nil {
			return nil, err
		}
		if Number(hold.Key) != version {
			break
		}
		// Pins come first, the oldest before all, and each holds all that was kept when it was taken.
		if len(hold.Value.GetPaths()) == 0 || strings.HasPrefix(hold.Key, HoldKey(version, Leases.Key(""))) {
			return hold.Value.GetPaths(), nil
		}
		scope = append(scope, hold.Value.GetPaths()...)
	}
	slices.Sort(scope)
	return slices.Compact(scope), nil
}

// CheckScope refuses a path that is no longer kept of a version. The empty path stands for none, and passes.
func (b Catalog) CheckScope(version uint64, path string) error {
	scope, err := b.KeptScope(version)
	if err != nil || path == "" {
		return err
	}
	return scope.Check(path)
}
