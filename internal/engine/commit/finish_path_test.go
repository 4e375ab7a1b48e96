package commit_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Finishing a mark needs no right and no path. Whatever a client puts in that field, the committer must go on.
func finishAt(path string) *api.Op {
	return &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Finish: true, Claim: 1, Path: path}}}
}

func TestThePathOfAFinishedMarkCannotCrashTheCommitter(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		seen := a.Do("mkdir /cold; put /cold/f")
		Checkpoint()
		a.Kill()

		b := c.Lead("b", commit.Options{})
		ops := append(optest.Ops("guard /cold/f seen=%d", seen), finishAt("/")) // The guard has the write set aside for a block.
		for range 100 {
			ops = append(ops, finishAt("!"))
		}
		w := WriteOf(ops...)
		w.Since = b.Latest().Number
		if b.Send(w).Code() == api.Code_OK {
			t.Error("it was applied")
		}
		b.Do("put /after")
	})
}

func TestThePathOfAFinishedMarkCannotHoldTheCommitter(t *testing.T) {
	known.Bug(t)
	finished := make(chan struct{})
	defer close(finished)
	go func() { // This is outside the bubble, so its time is real.
		select {
		case <-finished:
		case <-time.After(30 * time.Second):
			panic("one write has held the committer for 30 s")
		}
	}()
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		ops := []*api.Op{finishAt(strings.Repeat("/", api.MaxWrite-4<<10))}
		for i := range 9 { // These could as well be the deletes of other clients, in the same batch.
			ops = append(ops, optest.Parse(fmt.Sprintf("rm /f%d", i)))
		}
		if a.Send(WriteOf(ops...)).Code() == api.Code_OK {
			t.Error("it was applied")
		}
		a.Do("put /after")
	})
}
