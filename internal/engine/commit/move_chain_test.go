package commit_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A server that starts must replay the tail. Here that is one transaction, which the committer applies in a few
// milliseconds: it replaces a directory by its own subdirectory, again and again.
func TestAServerStartsFromATailWithALongChainOfMoves(t *testing.T) {
	const rounds = 3000
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /d; mkdir /other; put /other/f")
		Checkpoint()
		a.Do("%s", strings.Repeat("mkdir /d/sub; mv /d/sub /next; mv /next /d -replace;", rounds)+"put /other/g")
		a.Kill()

		replaying := allocatedBy(func() {
			wantPaths(t, c.Lead("b", commit.Options{}), "/d", "/other", "/other/f", "/other/g")
		})
		if replaying > 64<<20 {
			t.Errorf("the replay allocated %d MiB", replaying>>20)
		}
	})
}
