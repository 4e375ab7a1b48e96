package commit_test

import (
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A server that starts must replay the tail. Here that is one transaction, which the committer applies in a few
// milliseconds: it replaces a directory by its own subdirectory, again and again.
func TestAServerStartsFromATailWithALongChainOfMoves(t *testing.T) {
	known.Bug(t)
	const rounds = 3000
	finished := make(chan struct{})
	defer close(finished)
	go func() { // This is outside the bubble, so its time is real.
		select {
		case <-finished:
		case <-time.After(60 * time.Second):
			panic("after a minute, the server is still replaying one commit")
		}
	}()
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /d; mkdir /other; put /other/f")
		Checkpoint()
		a.Do("%s", strings.Repeat("mkdir /d/sub; mv /d/sub /next; mv /next /d -replace;", rounds)+"put /other/g")
		a.Kill()

		wantPaths(t, c.Lead("b", commit.Options{}), "/d", "/other", "/other/f", "/other/g")
	})
}
