package health

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
)

// The two that cannot reach each other are the very ones whose roll calls are slow.
func TestTheWordOfOneServerDoesNotMakeAClusterWhole(t *testing.T) {
	alone := &api.Membership{Members: []*api.Member{{Address: "a"}, {Address: "b", Reachable: true, Votes: true}, {Address: "c"}}}
	for name, answer := range map[string]*api.Membership{"b sees no quorum": alone, "b does not say in time": nil} {
		s := sound()
		c := Judge(s.reports, reconcile([]string{"a", "b"}, []*api.Membership{s.membership, answer}))
		if c.Whole() || len(c.Findings) != 1 || c.Findings[0].Grave || !strings.HasPrefix(c.Findings[0].Problem, "b ") {
			t.Errorf("%s: whole: %v; found %+v", name, c.Whole(), c.Findings)
		}
	}
}
