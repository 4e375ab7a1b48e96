package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A writer who takes a dead one's place leaves the count of writers as it was. It still knows its file by the version of its mark.
func TestTheVersionOfAResumedMarkShowsItsFile(t *testing.T) {
	for _, resumed := range []*api.Mark{{Claim: 1, Path: "/out", Resume: true}, {Claim: 1, Path: "/out", Again: true}} {
		for _, text := range []string{"mv /out /aside; put /out theirs", "mv /other /out -replace -force"} {
			simulate(t, func(t *testing.T, c *Cluster) {
				n := c.Lead("a", commit.Options{})
				n.Do("put /out mine; put /other theirs")
				n.DoOps(mark(&api.Mark{Path: "/out", Count: api.Mark_UNCLAIMED}))
				writer := newClaimant(t, n, "one", 60)

				marked := writer.send(mark(resumed))
				displaced := n.Send(Write("guard / seen=1; %s; mkdir -p /", text))
				wantCode(t, marked, api.Code_OK)
				wantCode(t, displaced, api.Code_OK)
				if version := marked.Outcome().GetVersion(); displaced.Outcome().GetVersion() <= version {
					t.Errorf("%q: version %d of the mark {%v} shows another's file", text, version, resumed)
				}
			})
		}
	}
}

// The mark has no claim, or has it already, and leaves the count of writers as it was.
func TestTheVersionOfAMarkThatChangesNothingShowsItsFile(t *testing.T) {
	for _, idle := range []*api.Mark{
		{Path: "/out", Count: api.Mark_UNCLAIMED, Resume: true}, {Path: "/out", Count: api.Mark_UNCLAIMED, Again: true}, {Claim: 1, Path: "/out"},
	} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("put /out mine")
			writer := newClaimant(t, n, "one", 60)
			wantCode(t, writer.send(mark(&api.Mark{Claim: idle.GetClaim(), Path: "/out", Count: idle.GetCount()})), api.Code_OK)

			marked := writer.send(mark(idle))
			displaced := n.Send(Write("guard / seen=1; mv /out /aside; put /out theirs; mkdir -p /"))
			wantCode(t, marked, api.Code_OK)
			wantCode(t, displaced, api.Code_OK)
			if version := marked.Outcome().GetVersion(); displaced.Outcome().GetVersion() <= version {
				t.Errorf("version %d of the mark {%v} shows another's file", version, idle)
			}
		})
	}
}
