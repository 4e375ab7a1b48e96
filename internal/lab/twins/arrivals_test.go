//go:build linux

package twins

import (
	"cmp"
	"errors"
	"path"
	"strings"
	"testing"
)

// look is a program's last listing of a directory. Times are lengths of the story.
type look struct {
	text string
	at   int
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

func (w *world) noteRemoval(s *site, c call) {
	if c.Op == "unlink" || c.Op == "rmdir" {
		s.firstRemoval = cmp.Or(s.firstRemoval, len(w.story))
	}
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
// Its program has listed the name. Another site has moved the entry there since, or since the program began to remove things.
func (w *world) arrivalRemovedBy(s *site, c call) *entry {
	if c.Op != "unlink" && c.Op != "rmdir" {
		return nil
	}
	victim, dir := w.resolve(s, c.Path), w.resolve(s, homeOf(c))
	if victim == nil || dir == nil {
		return nil
	}
	for key, l := range s.looks {
		shown := strings.Contains(strings.NewReplacer("/", " ", "]", " ").Replace(l.text), " "+path.Base(c.Path)+" ")
		if !shown || key.dir != dir && key.path != dir.path {
			continue
		}
		moved := s.movedByOthers[victim]
		swapped := s.renamedByOthers[victim] >= l.at || key.dir != dir && moved >= l.at
		if swapped || s.firstRemoval != 0 && moved >= s.firstRemoval {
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
