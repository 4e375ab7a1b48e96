package commit_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// One leaf of a large directory is damaged, and no write touches it. Its neighbour is emptied, and gets a new
// name while the checkpoint that drops it is being written. That write must be refused, or else be replayable on the checkpoint.
func TestAWriteBesideADamagedLeafCanBeReplayed(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		each := func(verb string, from, to int) string {
			var ops []string
			for i := from; i < to; i++ {
				ops = append(ops, fmt.Sprintf("%s /d/%04d", verb, i))
			}
			return strings.Join(ops, ";")
		}
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /d; %s", each("put", 0, 30*64))
		Checkpoint()
		a.Do("%s", each("put", 30*64, 40*64)) // Now it is large enough for an insert buffer.
		Checkpoint()
		dir, err := a.Reader().Lookup(a.Latest().Root, "/d")
		if err != nil {
			t.Fatal(err)
		}
		node, err := a.Reader().Root(dir.Children)
		if err != nil {
			t.Fatal(err)
		}
		c.Flip(node.Children[0].Ref())
		a.Kill()

		b := c.Lead("b", commit.Options{})
		stop := b.StopAt(commit.BeforeAnnounce)
		b.Do("%s", each("rm", 64, 128))
		stop.Await()
		w := Write("put /d/0100")
		w.Since = b.Latest().Number
		b.Send(w).Outcome()
		stop.Release()
		Pass(time.Minute)

		w = Write("put /elsewhere")
		w.Since = b.Latest().Number
		call := b.Send(w)
		Pass(time.Minute)
		if s := b.Latest(); !call.Answered() || call.Outcome().GetError() != nil || s.Base < call.Outcome().GetVersion() {
			t.Errorf("after %d epochs, a write elsewhere is in no checkpoint: {%v}", b.Committer.Epochs.Load(), b.Committer.DescribeCheckpoints(s))
		}
		b.Kill()
		restarted := c.Lead("c", commit.Options{})
		Pass(10 * time.Minute)
		if _, err := restarted.Replica.Latest(t.Context()); err != nil {
			t.Errorf("ten minutes after a restart: %v", err)
		}
	})
}
