package commit_test

import (
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestAnOutageDoesNotUseUpTheMinuteOfAnArrival(t *testing.T) {
	const outage = 5 * time.Minute
	for _, story := range []string{"move", "delayed", "delayed failover", "move down", "move down failover down"} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("first", commit.Options{})
			n.Do("mkdir /run; mkdir /older; put /result; put /earlier; mv /earlier /older/f")
			Pass(2 * api.RecentArrival)
			for i, step := range strings.Fields(story) {
				switch step {
				case "move":
					n.Do("mv /result /run/result")
				case "delayed":
					stop := n.StopAt(commit.BeforeSwing)
					move := n.Send(Write("mv /result /run/result"))
					stop.Await()
					Pass(outage)
					stop.Release()
					move.Outcome()
				default:
					n.Kill()
					if step == "down" {
						Pass(outage)
					}
					n = c.Lead(string(rune('a'+i)), commit.Options{})
					n.Do("mkdir -p /run")
				}
			}
			expect := func(path string, want api.Code) {
				guard := &api.Guard{Path: path, Seen: n.Latest().Number, Settled: true}
				w := WriteOf(&api.Op{Op: &api.Op_Guard{Guard: guard}})
				w.Since = guard.Seen
				if got := n.Send(w).Code(); got != want {
					t.Errorf("after %q, the guard of %s gave %v, not %v", story, path, got, want)
				}
			}
			expectOfRemoval := func(want api.Code) {
				w := WriteOf(&api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: "/run/result", Look: &api.Look{Recent: &api.Recent{}}}}})
				w.Since = n.Latest().Number
				if got := n.Send(w).Code(); got != want {
					t.Errorf("after %q, a removal with no listing gave %v, not %v", story, got, want)
				}
			}
			Pass(api.RecentArrival / 2)
			expectOfRemoval(api.Code_BUSY)
			expect("/run", api.Code_BUSY)
			expect("/run/result", api.Code_BUSY)
			expect("/older", api.Code_OK)
			Pass(api.RecentArrival)
			expect("/run", api.Code_OK)
			expectOfRemoval(api.Code_OK)
		})
	}
}

// Renewals are refused while the tail is full, so leases must not run meanwhile.
func TestAFullTailCountsAsDowntime(t *testing.T) {
	const outage = 10 * time.Minute
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{MaxTailCommits: 64})
		stop := n.StopAt(commit.BeforeAnnounce)
		for n.Send(Write("mkdir -p /d")).Code() == api.Code_OK {
			Pass(time.Millisecond)
		}
		Pass(outage)
		stop.Release()
		Checkpoint()
		downtime, err := n.Log.Catalog(t.Context(), n.Latest()).Downtime()
		if counted := time.Duration(downtime) * time.Millisecond; err != nil || counted < outage-10*time.Second {
			t.Errorf("%v of %v were counted: %v", counted, outage, err)
		}
	})
}
