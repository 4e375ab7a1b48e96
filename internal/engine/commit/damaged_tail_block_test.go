package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// One bit of one directory is damaged in the store. The running server has that block in memory, and so takes
// a write to it. After a restart, the rest of the tree must still be served.
func TestADamagedDirectoryThatTheTailChangesDoesNotStopAStart(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /damaged; put /damaged/f; mkdir /sound; put /sound/f")
		Checkpoint()
		dir, err := a.Reader().Lookup(a.Latest().Root, "/damaged")
		if err != nil {
			t.Fatal(err)
		}
		c.Flip(dir.Children.Ref())
		a.Send(Write("put /damaged/g")).Outcome()
		a.Kill()

		b := c.Lead("b", commit.Options{})
		Pass(10 * time.Minute)
		s, err := b.Replica.Latest(t.Context())
		if err != nil {
			t.Fatalf("ten minutes after the restart, nothing can be read: %v", err)
		}
		if _, err := b.Reader().Lookup(s.Root, "/sound/f"); err != nil {
			t.Error(err)
		}
		b.Do("put /sound/g")
	})
}
