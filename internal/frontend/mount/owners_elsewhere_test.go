//go:build linux

package mount

import (
	"os"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

// A job writes its log, somebody on another machine shuts others out of it, and somebody on the job's machine looks at it.
func TestAWriterDoesNotUndoAChangeOfModeThatWasMadeElsewhere(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE, "one")
	r.ok(file.Sync())
	r.ok(os.Chmod(other.at("log"), 0o600))
	r.more(file, "two")
	r.ok(file.Sync())
	r.more(file, "three")
	r.stat(m.at("log"))
	r.ok(file.Close())
	if mode := r.stat(other.at("log")).Mode(); mode != 0o600 {
		t.Errorf("the mode is %v", mode)
	}
}

// The mode that is asked for is the one that the mount last saw, and not the one that the file has.
func TestAWritersChangeOfModeIsSavedThoughItsMountSeesNoDifference(t *testing.T) {
	known.Bug(t)
	r := newQuietRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	file := r.open(m.at("log"), os.O_CREATE, "one")
	r.ok(file.Chmod(0o600))
	r.ok(file.Sync())
	r.ok(os.Chmod(other.at("log"), 0o666))
	r.more(file, "two")
	r.ok(file.Chmod(0o600))
	r.ok(file.Close())
	if mode := r.stat(other.at("log")).Mode(); mode != 0o600 {
		t.Errorf("the mode is %v", mode)
	}
}
