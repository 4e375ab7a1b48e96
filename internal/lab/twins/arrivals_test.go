//go:build linux

package twins

import (
	"cmp"
	"errors"
	"path"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// look is a program's last listing of a directory. Times are lengths of the story.
type look struct {
	text     string
	at       int
	previous int // The listing before it was made then.
}

func (w *world) noteLook(s *site, dir *entry, text string) {
	key := lookKey{dir, dir.path}
	s.looks[key] = look{text, len(w.story), s.looks[key].at}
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

// noteRemoval records the mount's answer to the removal of an entry, which may be nil. The paths are from before it.
func (w *world) noteRemoval(s *site, victim *entry, paths map[*entry]string, answer unix.Errno) {
	for key, l := range s.looks {
		beneath := victim != nil && isAbove(paths[key.dir], paths[victim])
		switch {
		case answer == 0 && beneath:
			s.swept[key.dir] = cmp.Or(s.swept[key.dir], len(w.story))
		case answer == unix.EBUSY && paths[key.dir] == path.Dir(paths[victim]),
			(answer == unix.EBUSY || answer == unix.ENOTEMPTY && s.swept[victim] != 0) && (beneath || key.dir == victim) && s.swept[key.dir] != 0:
			s.refused[key.dir] = cmp.Or(s.refused[key.dir], min(l.at, cmp.Or(s.swept[key.dir], l.at)))
		}
	}
}

func isAbove(dir, at string) bool {
	return dir != "" && dir != at && strings.HasPrefix(at, strings.TrimSuffix(dir, "/")+"/")
}

// isAheadOfASweep reports whether a move into a directory came after a sweep above had begun, and before that first listed it.
func (s *site) isAheadOfASweep(dir *entry, l look, moved int) bool {
	for top, since := range s.swept {
		if behind := since < l.previous && l.previous < moved; isAbove(top.path, dir.path) && moved >= since && !behind {
			return true
		}
	}
	return false
}

// wasRefusedIn does not heed later listings, since a refusal stands through those.
func (s *site) wasRefusedIn(dir *entry, moved int) bool {
	for top, since := range s.refused {
		if moved >= since && (top == dir || isAbove(top.path, dir.path)) {
			return true
		}
	}
	return false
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
// Its program has listed the name. Another site has moved the entry there since, or ahead of its delete of a directory above.
func (w *world) arrivalRemovedBy(s *site, c call, victim *entry) *entry {
	if victim == nil {
		return nil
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
		moved := s.movedByOthers[victim]
		swapped := s.renamedByOthers[victim] >= l.at || key.dir != dir && moved >= l.at
		if swapped || s.isAheadOfASweep(dir, l, moved) || s.wasRefusedIn(dir, moved) {
			return victim
		}
	}
	return nil
}

// noteMoves tells the other sites' records which entries have left the paths that they had.
func (w *world) noteMoves(mover *site, before map[*entry]string) {
	left := map[string]bool{}
	for e, was := range before {
		left[was] = e.path != was
	}
	for e, was := range before {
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
