package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// Three commits are in flight. The third is stored, then the first, and the second never.
func TestASwingStopsAtTheFirstCommitThatIsNotStored(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("put /earlier")
		firstPut := a.StopAt(commit.BeforeStore)
		first := a.Send(Write("put /first"))
		firstPut.Await()
		secondPut := a.StopAt(commit.BeforeStore)
		second := a.Send(Write("put /second"))
		secondPut.Await()
		third := a.Send(Write("put /third"))
		Pass(time.Second)

		firstPut.Release()
		Pass(time.Second)
		wantCode(t, first, api.Code_OK)
		if head := c.Register.Root().Head.Number; head != first.Outcome().GetVersion() {
			t.Fatalf("the root names commit %d, but the log is stored only up to %d", head, first.Outcome().GetVersion())
		}
		if second.Answered() || third.Answered() {
			t.Error("a write was answered before its commit and all earlier ones were stored")
		}

		a.Kill()
		wantPaths(t, c.Lead("b", commit.Options{}), "/earlier", "/first")
	})
}
