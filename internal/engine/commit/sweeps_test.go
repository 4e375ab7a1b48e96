package commit_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A story's "is" says what FindSweep gives: whether the sweep lasts, how many refusals stand, and whether that is sure.
func TestASweepLastsUntilAMinutesPause(t *testing.T) {
	for name, story := range map[string]string{
		"a pause":                   "is none; take; wait 50s; is on; wait 20s; is on?; ask; is none",
		"removals":                  "take; wait 50s; take; wait 50s; ask; is on",
		"a failover":                "take; down 0s; is on",
		"an outage":                 "take; down 5m; wait 50s; is on; wait 20s; ask; is none",
		"a refusal":                 "refuse; is none+1; wait 50s; refuse; wait 20s; is none+1?; ask; is none",
		"a refusal in a long pass":  "refuse; wait 50s; older; wait 50s; ask; is on+1",
		"a refusal among new files": "refuse; wait 50s; take; wait 50s; ask; is on",
	} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("first", commit.Options{})
			for i, step := range strings.Split(story, "; ") {
				verb, word, _ := strings.Cut(step, " ")
				long, _ := time.ParseDuration(word)
				switch verb {
				case "take":
					note(t, n, &api.NoteSweep{Taking: &api.Taking{Attached: 9}})
				case "older":
					note(t, n, &api.NoteSweep{Taking: &api.Taking{Attached: 1}})
				case "refuse":
					note(t, n, &api.NoteSweep{Refusal: &api.Refusal{After: 1, Until: 2}})
				case "ask":
					note(t, n, &api.NoteSweep{})
				case "wait":
					Pass(long)
				case "down":
					n.Kill()
					Pass(long)
					n = c.Lead(fmt.Sprint("next", i), commit.Options{})
					n.Do("mkdir -p /d")
				case "is":
					if got := describeSweep(t, n); got != word {
						t.Errorf("%s: step %d finds %s, not %s", name, i, got, word)
					}
				}
			}
		})
	}
}

func note(t *testing.T, n *Node, notes ...*api.NoteSweep) {
	var ops []*api.Op
	for _, each := range notes {
		ops = append(ops, each.Op())
	}
	w := WriteOf(ops...)
	w.Since = n.Latest().Number
	if code := n.Send(w).Code(); code != api.Code_OK {
		t.Fatalf("a note gave %v", code)
	}
}

func describeSweep(t *testing.T, n *Node) string {
	found, err := n.Log.Catalog(t.Context(), n.Latest()).FindSweep("", 0, n.Latest().TimeMs, time.Now().UnixMilli())
	if err != nil {
		t.Fatal(err)
	}
	text := "none"
	if found.GetSweep().GetSince() != 0 {
		text = "on"
	}
	if standing := len(found.GetSweep().GetRefusals()); standing > 0 {
		text += fmt.Sprint("+", standing)
	}
	if found.GetUnsure() {
		text += "?"
	}
	return text
}

func TestSweepsThatHaveLapsedDoNotAddUp(t *testing.T) {
	const rounds, each = 20, 50
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("first", commit.Options{})
		for round := range uint32(rounds) {
			Pass(2 * api.RecentArrival)
			var notes []*api.NoteSweep
			for i := range uint32(each) {
				notes = append(notes, &api.NoteSweep{Slot: round*each + i, Taking: &api.Taking{}})
			}
			note(t, n, notes...)
		}
		rows := 0
		for row, err := range catalog.Settings.Scan(n.Log.Catalog(t.Context(), n.Latest()), "") {
			if err != nil {
				t.Fatal(err)
			}
			if strings.HasPrefix(row.Key, "sweep-") {
				rows++
			}
		}
		if rows < each || rows > 2*each {
			t.Errorf("there are %d rows for %d sweeps", rows, each)
		}
	})
}
