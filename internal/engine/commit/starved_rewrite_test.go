package commit_test

import (
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Workers save all the time. A write that both displaces what they save and saves a file itself may have to
// wait for the next batch, but must then get its turn.
func TestSavesDoNotStarveAWriteThatDisplacesTheirFiles(t *testing.T) {
	known.Bug(t)
	for name, text := range map[string]string{
		"a rewrite, as a mount makes it": "put /run/log -replace -force; patch /run/log fresh",
		"a move that leaves a note":      "mv /run /done; patch /done/status finished -create",
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("mkdir /run; put /run/log")
				var workers sync.WaitGroup
				end := time.Now().Add(40 * time.Second)
				for i := range 4 {
					workers.Go(func() {
						for time.Now().Before(end) {
							a.Send(Write("patch /run/log %d -append", i)).Outcome()
						}
					})
				}
				time.Sleep(time.Second)
				call := a.Send(Write("%s", text))
				time.Sleep(30 * time.Second)
				if !call.Answered() {
					t.Errorf("%q has no answer after 30 s and %d commits", text, a.Committer.Commits.Load())
				}
				workers.Wait()
				call.Outcome()
			})
		})
	}
}
