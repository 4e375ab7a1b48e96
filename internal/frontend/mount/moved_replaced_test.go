//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"
)

// A log is rotated twice on another machine, while its writer holds on to the first.
func TestAFileThatIsMovedElsewhereAndThenReplacedGoesToTheTrash(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.moves("/log", "/log.1")
	r.replace("/log", "another")
	r.moves("/log", "/log.1")
	r.more(file, "two")
	r.fails(file.Close(), syscall.ESTALE)
	r.holds("/log.1", "another")
	r.newestInTrash("one two")
}

func TestAFileThatIsMovedElsewhereAndThenReplacedIsWholeInTheTrashOnlyAtItsClose(t *testing.T) {
	for name, flags := range map[string]int{"written": os.O_TRUNC, "appended": os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			r := newQuietRig(t)
			m := r.mount(Config{})
			file := r.open(m.at("log"), os.O_CREATE|flags, "one ")
			r.ok(file.Sync())
			r.moves("/log", "/log.1")
			r.replace("/log", "another")
			r.moves("/log", "/log.1")
			r.more(file, "two ")
			r.ok(file.Sync())
			if whole := r.wholeInTrash(); len(whole) > 0 {
				t.Fatalf("%q pass for whole", whole)
			}
			r.more(file, "three")
			r.fails(file.Close(), syscall.ESTALE)
			r.awaitReleases(m)
			r.holds("/log.1", "another")
			r.trashedBeside("/log.1", "one two three")
		})
	}
}

func TestTheCloseOfAFileThatIsMovedElsewhereAndThenReplacedSucceedsIfAllWasSaved(t *testing.T) {
	r := newQuietRig(t)
	m := r.mount(Config{})
	file, _ := r.openMarked(m, "log", "all of it")
	r.moves("/log", "/log.1")
	r.replace("/log", "another")
	r.moves("/log", "/log.1")
	r.ok(file.Close())
	r.holds("/log.1", "another")
}
