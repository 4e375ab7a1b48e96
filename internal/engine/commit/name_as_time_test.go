package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// --at would read such a name as a number or a time, and show another version.
func TestAVersionCannotHaveANameThatMeansAnother(t *testing.T) {
	for name, want := range map[string]api.Code{"7": api.Code_INVALID, "@2020-01-01T00:00:00Z": api.Code_INVALID, "@2020": api.Code_OK} {
		if got := commit.Check(Write("name %s", name)).GetCode(); got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
