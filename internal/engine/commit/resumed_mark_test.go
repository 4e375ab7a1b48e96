package commit_test

import (
	"fmt"
	"testing"
	"time"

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

// A mount repeats the mark of an open file that has no claim every few seconds.
func TestAMarkThatChangesNothingFailsNoGuard(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /out mine")
		seen := n.DoOps(mark(&api.Mark{Path: "/out", Count: api.Mark_UNCLAIMED}))
		n.DoOps(mark(&api.Mark{Path: "/out", Count: api.Mark_UNCLAIMED, Again: true}))
		if changed := n.Latest().Root.Changed; changed != seen {
			t.Errorf("the tree changed in version %d, after %d", changed, seen)
		}
	})
}

// The marks wait for the commit that makes their files, and so come first in the next. The other writes are enough to be applied side by side.
func TestNoPlainWriteDisplacesAFileInTheVersionThatRepeatsItsMark(t *testing.T) {
	for _, text := range []string{"mv %s/out %[1]s/aside", "mv %s %[1]s-aside", "put %s/out theirs -replace", "rm %s/out", "rm -r -force %s", "cp /empty %s -replace -force"} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{Cadence: time.Second})
			n.Do("mkdir /empty")
			const files = 200
			var made, marked, displaced [files]*Call
			for i := range files {
				w := Write("mkdir /d%d; put /d%[1]d/out mine", i)
				w.Ops = append(w.Ops, mark(&api.Mark{Path: fmt.Sprint("/d", i, "/out"), Count: api.Mark_UNCLAIMED}))
				made[i] = n.Send(w)
			}
			for i := range files {
				marked[i] = n.Send(WriteOf(mark(&api.Mark{Path: fmt.Sprint("/d", i, "/out"), Count: api.Mark_UNCLAIMED, Again: true})))
			}
			wantCode(t, made[files-1], api.Code_OK)
			for i := range files {
				displaced[i] = n.Send(Write(text, fmt.Sprint("/d", i)))
			}
			for i := range files {
				wantCode(t, marked[i], api.Code_OK)
				wantCode(t, displaced[i], api.Code_OK)
				if version := marked[i].Outcome().GetVersion(); displaced[i].Outcome().GetVersion() <= version {
					t.Errorf("%q: version %d of the mark does not show its file", text, version)
					break
				}
			}
		})
	}
}

// Otherwise the writer could not tell that resume from one which came before its mark.
func TestNoResumeFollowsAMarkInItsVersion(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{Cadence: time.Second})
		n.Do("put /out mine")
		marked := n.Send(WriteOf(mark(&api.Mark{Path: "/out", Count: api.Mark_UNCLAIMED})))
		resumed := n.Send(WriteOf(mark(&api.Mark{Path: "/out", Count: api.Mark_UNCLAIMED, Resume: true})))
		wantCode(t, marked, api.Code_OK)
		wantCode(t, resumed, api.Code_OK)
		finish := func(of *Call) {
			n.DoOps(mark(&api.Mark{Path: "/out", Count: api.Mark_NOT_COUNTED, Again: true, CountedIn: of.Outcome().GetVersion()}))
		}
		finish(marked)
		wantUnfinished(t, n, "/out", true)
		finish(resumed)
		wantUnfinished(t, n, "/out", false)
	})
}
