package access_test

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// A lookup on the way to a token's path leaves the totals out, which is not the same as 0.
func TestUsageIsDeniedWhereTheTotalsAreHidden(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir -p /projects/liver; put /projects/reads ACGT")
	c := l.holder("r:/projects/liver w:/projects/reads")
	for _, path := range []string{"/", "/projects", "/projects/reads"} {
		usage, err := c.Usage(t.Context(), path)
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: got %+v and %v", path, usage, err)
		}
	}
	l.ok(failure(c.Usage(t.Context(), "/projects/liver")))
}
