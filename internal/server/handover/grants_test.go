package handover

import (
	"strings"
	"testing"
)

func TestCopiesStayOffTheLinksThatCommitsCross(t *testing.T) {
	for running, want := range map[string]string{"a": "", "ab": "", "abc": "a", "abcd": "a", "abcde": "abc", "abde": "abc"} {
		if got := strings.Join(Spared(strings.Split(running, ""), []string{"a", "b", "c"}, "a"), ""); got != want {
			t.Errorf("of %s, %q are spared, want %q", running, got, want)
		}
	}
}
