package sweep

// This file finds the listings from which a remover may have got its target's name.

import (
	"slices"
	"strings"
)

// view is a copy of a listing that has looked at the place of a target, or of a directory above that.
type view struct {
	listing
	key      listingKey
	path     string // The listing knows the target by this path.
	version  uint64 // It has looked at the place in this version.
	level    int    // That place is so many levels above the target.
	shown    []Step // These are at that place now. For a deep listing they go down to the target.
	depth    uint32 // This is the Depth of a look by which the listing would take the target.
	replaced bool   // A move has put another entry at the place since.
}

// hasShown reports whether v has shown what is at its place now.
func (v view) hasShown() bool { return lastAttached(v.shown) <= v.version }

// hasNamed reports whether the caller may have got the name of the step at a level from v.
func (v view) hasNamed(level int) bool {
	return (v.level == level || v.Deep && v.level > level) && (v.replaced || v.hasShown())
}

// findViews finds those of the remover's thread and jobs. It runs under the memory's mutex.
func (r *Removal) findViews() {
	m := r.memory
	listers := []Caller{r.Caller}
	for _, job := range r.jobs {
		listers = append(listers, Caller{job, anyThread})
	}
	for level, scope := range scopesOver(r.Path, r.ByID) {
		if level >= len(r.Steps) {
			return
		}
		for _, who := range listers {
			r.addView(listingKey{who, scope}, r.Path, level)
			if !r.ByID || level+1 == len(r.Steps) {
				continue
			}
			// The directory, or one above it, may have been moved since it was listed.
			dir := r.Steps[level+1].ID
			listedAt := m.prefixes.get(entryKey{who.Job, dir}, m.Now)
			if listedAt == nil || *listedAt == scope.Prefix {
				continue
			}
			key := listingKey{who, Scope{Prefix: *listedAt}}
			if l := m.listings.get(key, m.Now); l != nil && l.Dir == dir {
				r.addView(key, *listedAt+r.Path[len(scope.Prefix):], level)
			}
		}
	}
}

// addView adds that of a listing, if there is one that has looked at the target's path.
func (r *Removal) addView(key listingKey, path string, level int) {
	l := r.memory.listings.get(key, r.memory.Now)
	if l == nil || l.versionFor(path) == 0 {
		return
	}
	v := view{listing: *l, key: key, path: path, version: l.versionFor(path), level: level, shown: r.Steps[level:]}
	if l.Deep {
		v.shown = r.Steps
	}
	if level+1 < len(r.Steps) && l.Dir == r.Steps[level+1].ID {
		v.shown, v.depth = v.shown[:1], uint32(level+1)
	}
	r.views = append(r.views, v)
}

// findReplaced notes which views have shown another entry under the name.
func (r *Removal) findReplaced() (err error) {
	for i := range r.views {
		v := &r.views[i]
		if lastMove(v.shown) <= v.version {
			continue
		}
		place := v.path
		if !v.Deep {
			place = pathAbove(v.path, v.level)
		}
		if v.replaced, err = r.had(v.version, place); err != nil {
			return err
		}
	}
	return nil
}

// pathIn is a path in a version.
type pathIn struct {
	version uint64
	path    string
}

// had is Had, but asks each question once.
func (r *Removal) had(version uint64, path string) (bool, error) {
	if had, asked := r.answers[pathIn{version, path}]; asked {
		return had, nil
	}
	had, err := r.Had(version, path)
	r.answers[pathIn{version, path}] = had
	return had, err
}

// pathAbove returns the path of the directory so many levels above another.
func pathAbove(path string, levels int) string {
	for range levels {
		path = path[:max(strings.LastIndexByte(path, '/'), 0)]
	}
	return path
}

// namingViews returns the newest listing of the thread's, and of its job's, from which the target's name may have come.
func (r *Removal) namingViews() (views []view) {
	for _, who := range []Caller{r.Caller, {r.Job, anyThread}} {
		var newest view
		for _, v := range r.views {
			if v.key.Caller == who && v.hasNamed(0) && v.version > newest.version {
				newest = v
			}
		}
		if newest.version != 0 {
			views = append(views, newest)
		}
	}
	return views
}

// levelsListed returns how far above the target the highest directory is from whose listing the thread has come.
func (r *Removal) levelsListed() (levels int) {
	for _, v := range r.views {
		if v.key.Caller == r.Caller && v.hasNamed(v.level) {
			levels = max(levels, v.level+1)
		}
	}
	return levels
}

// isWalking reports whether v's directory is still open, and its caller has gone on to list the next one towards the target.
func (r *Removal) isWalking(v view) bool {
	next := func(below view) bool { return below.level == v.level-1 && below.key.Job == v.key.Job }
	return v.Open && v.hasNamed(v.level) && slices.ContainsFunc(r.views, next)
}

// lastSeen returns the last version that is known to have come before the removal.
func (r *Removal) lastSeen() uint64 {
	version := lastAttached(r.Steps)
	for _, v := range r.views {
		version = max(version, v.version)
	}
	return version
}

// lastReadOfDirectory returns the last version in which the job has listed the target, or 0. That is the only way to read
// an empty directory. The remover's own last listing does not count, since every delete makes that.
func (r *Removal) lastReadOfDirectory() uint64 {
	m, keys := r.memory, r.keys(Scope{Prefix: r.Path + "/"})
	l := m.listings.get(keys[1], m.Now)
	switch {
	case !r.IsDir || l == nil || l.Dir != r.Steps[0].ID:
		return 0
	case m.listings.get(keys[0], m.Now) == nil:
		return l.Version
	}
	return l.Before
}
