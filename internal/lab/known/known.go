// Package known marks the tests that show a bug which is still open.
//
// Such a test asserts the right behaviour, and so is expected to fail. An ordinary run skips it.
// The script .ci/known-bugs runs each in a process of its own, and says which have passed.
// The test must fail by an assertion: a timeout, a panic or a skip fails that script.
package known

import (
	"os"
	"testing"
)

// Switch is the variable that makes the marked tests run.
const Switch = "COPPICE_KNOWN_BUGS"

// Bug marks the test as expected to fail. It must be the test's first statement.
// docs/known-issues.md describes the bug.
func Bug(t *testing.T) {
	t.Helper()
	if os.Getenv(Switch) == "" {
		t.Skipf("expected to fail; set %s=1 to run it", Switch)
	}
}
