package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Each repeat of a write that has its outcome is answered by a commit that changes nothing.
// However many of those there are, the tree must take writes again once they stop.
func TestRepeatsOfOneWriteDoNotFillTheTailForGood(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		options := commit.Options{MaxTailCommits: 512}
		a := c.Lead("a", options)
		w := Write("put /f")
		wantCode(t, a.Send(w), api.Code_OK)
		Checkpoint()
		for range 2 * options.MaxTailCommits {
			a.Send(w).Outcome()
		}

		write := func(n *Node, text, when string) {
			Pass(10 * time.Minute)
			next := Write("%s", text)
			next.Since = n.Latest().Number
			if outcome := n.Send(next).Outcome(); outcome.GetError() != nil {
				t.Errorf("%s, with a healthy store: %v", when, outcome.GetError())
			}
		}
		write(a, "put /g", "ten minutes after the last repeat")
		a.Kill()
		write(c.Lead("b", options), "put /h", "ten minutes after a restart")
	})
}
