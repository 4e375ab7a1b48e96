//go:build linux

package twins

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

// look is a program's last listing of a directory. Times are lengths of the story.
type look struct {
	text string
	at   int
}

// arrival is a move from another directory.
type arrival struct {
	by    *site
	boots int
	at    int // This is a length of the story.
	when  time.Time
}

// guards reports whether a site's removal may be refused for an arrival: another client has made it in the last
// minute, or since the program listed a directory above it.
func (w *world) guards(s *site, victim *entry, a arrival) bool {
	const slack = 15 * time.Second // The tree has whole seconds, and does not count the story's one failover.
	if a.by == s && a.boots == s.boots {
		return false
	}
	for key, l := range s.looks {
		if l.at < a.at && api.Within(victim.path, key.dir.path) {
			return true
		}
	}
	return time.Since(a.when) < api.RecentArrival+slack
}

func (w *world) noteLook(s *site, dir *entry, text string) {
	s.looks[lookKey{dir, dir.path}] = look{text, len(w.story)}
}

// homeOf returns the directory in which a call's name is.
func homeOf(c call) string { return path.Dir(c.Path) + "/." }

// removeAnew removes a path through a site's mount, from this process.
func (s *site) removeAnew(op, at string) (r result) {
	errors.As(new(program).byName(call{Op: op, Path: s.dir + at}, &r), &r.Errno)
	return r
}

func (w *world) victimOf(s *site, c call) *entry {
	if c.Op != "unlink" && c.Op != "rmdir" {
		return nil
	}
	return w.resolve(s, c.Path)
}

// lookKey is a directory, and the path at which it was listed.
type lookKey struct {
	dir  *entry
	path string
}

// resolve returns the entry at a path, as a site's twin finds it, or nil.
func (w *world) resolve(s *site, at string) *entry {
	s.twin.begin(call{Op: "stat", Path: at})
	return w.entries[w.resultOf(s.twin).Inode]
}

// arrivalRemovedBy returns the entry that a call removes, if a mount may refuse that where a local directory does not.
// Another site has brought the entry from another directory, or has renamed it since the program listed the name.
func (w *world) arrivalRemovedBy(s *site, c call, victim *entry) *entry {
	if victim == nil {
		return nil
	}
	if slices.ContainsFunc(victim.arrivals, func(a arrival) bool { return w.guards(s, victim, a) }) {
		return victim
	}
	dir := w.resolve(s, homeOf(c))
	if dir == nil {
		return nil
	}
	for key, l := range s.looks {
		shown := strings.Contains(strings.NewReplacer("/", " ", "]", " ").Replace(l.text), " "+path.Base(c.Path)+" ")
		if !shown || key.dir != dir && key.path != dir.path {
			continue
		}
		if s.renamedByOthers[victim] >= l.at || key.dir != dir && s.movedByOthers[victim] >= l.at {
			return victim
		}
	}
	return nil
}

// noteMoves tells the other sites' records which entries have left the paths that they had.
func (w *world) noteMoves(mover *site, before map[*entry]string) {
	left, crossed := map[string]bool{}, false
	for e, was := range before {
		left[was] = e.path != was
	}
	for e, was := range before {
		if left[was] && !left[path.Dir(was)] && e.path != "" && path.Dir(e.path) != path.Dir(was) {
			crossed = true
		}
	}
	for e, was := range before {
		if left[was] && crossed {
			e.arrivals = append(e.arrivals, arrival{mover, mover.boots, len(w.story), time.Now()})
		}
		for _, s := range w.sites {
			if !left[was] || s == mover {
				continue
			}
			s.movedByOthers[e] = len(w.story)
			if !left[path.Dir(was)] {
				s.renamedByOthers[e] = len(w.story)
			}
		}
	}
}

func TestAListedNameThatAnotherMountReplacesIsRefusedOnce(t *testing.T) {
	play(t, 0, func(w *world) {
		a, b := w.sites[0], w.sites[1]
		w.do(b, call{Op: "mkdir", Path: "/a"})
		w.do(b, call{Op: "mkdir", Path: "/b"})
		w.do(a, call{Op: "list", Path: "/"})
		w.do(b, call{Op: "rename", Path: "/b", To: "/a"})
		w.do(a, call{Op: "rmdir", Path: "/a"})
		if !strings.Contains(w.story[len(w.story)-1], "refused") {
			w.wrong("the arrival was removed at once")
		}
	})
}

func TestARestartedMountIsRefusedARecentArrival(t *testing.T) {
	play(t, 0, func(w *world) {
		a := w.sites[0]
		w.do(a, call{Op: "mkdir", Path: "/a"})
		w.do(a, call{Op: "mkdir", Path: "/b"})
		w.do(a, call{Op: "rename", Path: "/b", To: "/a/b"})
		w.crash(a)
		w.do(a, call{Op: "rmdir", Path: "/a/b"})
		if !strings.Contains(w.story[len(w.story)-1], "refused") {
			w.wrong("the arrival was removed at once")
		}
	})
}
