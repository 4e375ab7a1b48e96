//go:build linux

package twins

import (
	"path"
	"strings"
	"testing"
)

// look is a program's last listing of a directory. Times are lengths of the story.
type look struct {
	text  string
	at    int
	since int // Its walk began no earlier.
}

// noteLook records a listing, which may go on with the walk that listed the parent.
func (w *world) noteLook(s *site, dir *entry, text string) {
	l, last := look{text, len(w.story), len(w.story)}, s.looks[lookKey{dir, dir.path}]
	for key, above := range s.looks {
		if above.at < last.at {
			continue // To list again is to begin again.
		}
		if dir.path != "/" && (key.path == path.Dir(dir.path) || key.dir.path == path.Dir(dir.path)) {
			l.since = min(l.since, above.since)
		}
	}
	s.looks[lookKey{dir, dir.path}] = l
}

// homeOf returns the directory in which a call's name is.
func homeOf(c call) string { return path.Dir(c.Path) + "/." }

// lookAnew has a program begin a new walk in a directory. Its first listing may still go on with the parent's.
func (w *world) lookAnew(s *site, dir *entry, at string) {
	for range 2 {
		s.program.begin(call{Op: "list", Path: at})
		w.noteLook(s, dir, w.resultOf(s.program).Text)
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

// removesArrival reports whether a call removes a name that its program has listed, and to which another site has moved
// something since. A mount may refuse that until it looks again, where a local directory does not.
func (w *world) removesArrival(s *site, c call) bool {
	if c.Op != "unlink" && c.Op != "rmdir" {
		return false
	}
	victim, dir := w.resolve(s, c.Path), w.resolve(s, homeOf(c))
	if victim == nil || dir == nil {
		return false
	}
	for key, l := range s.looks {
		shown := strings.Contains(strings.NewReplacer("/", " ", "]", " ").Replace(l.text), " "+path.Base(c.Path)+" ")
		if (key.dir == dir || key.path == dir.path) && shown && s.movedByOthers[victim] >= l.since {
			return true
		}
	}
	return false
}

// noteMoves tells the other sites' records which entries have left the paths that they had.
func (w *world) noteMoves(mover *site, before map[*entry]string) {
	for e, was := range before {
		for _, s := range w.sites {
			if e.path != was && s != mover {
				s.movedByOthers[e] = len(w.story)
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
