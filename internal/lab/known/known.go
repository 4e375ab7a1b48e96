// Package known marks the tests that show a bug which is still open.
//
// Such a test asserts the right behaviour, and so is expected to fail. It may also panic, hang or
// eat memory, so an ordinary run skips it. The script .ci/known-bugs runs each in a process of its own,
// under a bound on time and memory, and says which have passed.
package known

import (
	"os"
	"testing"
)

// Switch is the variable that makes the marked tests run.
const Switch = "COPPICE_KNOWN_BUGS"

// Bug marks the test as expected to fail. It must be the test's first statement.
// The README's known issues describe the bug.
func Bug(t *testing.T) {
	t.Helper()
	if os.Getenv(Switch) == "" {
		t.Skipf("expected to fail; set %s=1 to run it", Switch)
	}
}
