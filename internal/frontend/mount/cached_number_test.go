//go:build linux

package mount

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// If the two differ, cp skips its source as having been replaced.
func TestWithACacheAStatAndAnOpenAgreeOnTheNumberOfOnesOwnFile(t *testing.T) {
	r := newRig(t)
	for _, sees := range []bool{true, false} {
		m := r.mount(Config{Cache: time.Hour, blind: !sees})
		path := m.at(fmt.Sprint(sees))
		r.write(path, "bytes")
		r.await("the file is released", func() bool { return len(m.fs.nodes.beingWritten()) == 0 })
		r.ok(os.Chmod(path, 0o600))
		named, err := os.Stat(path)
		r.ok(err)
		opened, err := r.openToRead(path).Stat()
		r.ok(err)
		if !os.SameFile(named, opened) {
			t.Errorf("the number changed between the stat and the open (callers seen: %v)", sees)
		}
	}
}
