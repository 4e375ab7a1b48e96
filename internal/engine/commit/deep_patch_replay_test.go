package commit_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// The committer walks a patch's path once, however many edits it has, and is done in under a second.
// A follower, which answers no linearizable read meanwhile, must not take minutes over the same patch.
// This asserts no time: TestAReplayLooksUpAPatchesPathOnceForAllItsEdits, in commitlog, counts the work.
func TestAFollowerKeepsUpWithAPatchOfManyEditsAtADeepPath(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a, b := c.Lead("a", commit.Options{}), c.Start("b", commit.Options{})
		const steps, levels = 10, 3000
		a.Do("mkdir /d; put /d/f")
		for range steps {
			above := "/new" + strings.Repeat("/d", levels-1)
			a.Do("mkdir -p %s; mv /d %s/d; mv /new /d", above, above)
		}
		dir := strings.Repeat("/d", 1+steps*levels)
		patch := &api.Patch{Path: dir + "/f"}
		for i := range uint64(api.MaxEdits) {
			patch.Edits = append(patch.Edits, &api.Edit{Offset: 2 * i, Content: &api.Edit_Data{Data: []byte("x")}})
		}
		for range 3 {
			a.Send(WriteOf(&api.Op{Op: &api.Op_Patch{Patch: patch}})).Outcome()
		}
		if version := a.Do("put /after"); b.Latest().Number < version {
			t.Error("the follower is behind")
		}
	})
}
