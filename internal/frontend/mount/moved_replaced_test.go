//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// A log is rotated twice on another machine, while its writer holds on to the first.
func TestAFileThatIsMovedElsewhereAndThenReplacedGoesToTheTrash(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m := r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE|os.O_APPEND, "one ")
	r.ok(file.Sync())
	r.moves("/log", "/log.1")
	r.replace("/log", "another")
	r.moves("/log", "/log.1")
	r.more(file, "two")
	_ = file.Close() // It may say that the file has gone.
	r.holds("/log.1", "another")
	r.newestInTrash("one two")
}
