package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A client that is told "forgotten" looks at the tree, and sends its appends again if they are not there.
// The first attempt may still be on its way, to a committer that has forgotten less.
func TestAWriteThatWasCalledForgottenIsAppliedByNoLaterCommitter(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			delayed := Write("put /delayed")
			delayed.Since = a.Do("put /f")
			for range 40 {
				a.Do("rm /f; put /f")
			}
			a.Kill()

			forgetful := c.Lead("forgetful", commit.Options{MaxReplyBytes: 8000})
			question := &api.Write{Client: delayed.GetClient(), Sequence: 1, Awaited: 1, Since: delayed.GetSince(), Ops: api.RefusedOps()}
			wantStale(t, forgetful.Send(question))
			forgetful.Kill()

			b := c.Lead("b", commit.Options{})
			if checkpoint {
				Checkpoint()
				b.Kill()
				b = c.Lead("c", commit.Options{})
			}
			for _, w := range []*api.Write{delayed, question} {
				if got := b.Send(w).Outcome(); !got.GetStale() || got.GetVersion() != 0 {
					t.Errorf("got {%v}, want a stale outcome with no version", got)
				}
			}
			wantPaths(t, b, "/f")
		})
	}
}

// Otherwise stale writes would raise the floor, and so make the next writes stale, without end.
func TestStaleWritesPushOutNoOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{MaxReplyBytes: 8000})
		for range 40 {
			n.Do("put /f; rm /f")
		}
		recent := Write("put /recent")
		recent.Since = n.Latest().Number
		wantCode(t, n.Send(recent), api.Code_OK)
		for range 40 {
			wantStale(t, n.Send(Write("put /stale")))
		}
		wantCode(t, n.Send(recent), api.Code_OK)
	})
}

// Its client could not ask meanwhile, and may come back some time after the first commit.
func TestAnOutageDoesNotAgeAnOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		applied, unsent := Write("put /applied"), Write("put /unsent")
		applied.Since = a.Do("put /f")
		unsent.Since = applied.GetSince()
		wantCode(t, a.Send(applied), api.Code_OK)
		Checkpoint()
		a.Kill()
		Pass(time.Hour)

		b := c.Lead("b", commit.Options{})
		b.Do("put /g")
		Pass(5 * time.Minute)
		b.Do("put /h")
		Checkpoint()
		wantCode(t, b.Send(applied), api.Code_OK)
		wantCode(t, b.Send(unsent), api.Code_OK)

		Pass(15 * time.Minute)
		b.Do("put /i")
		Checkpoint()
		wantStale(t, b.Send(applied))
	})
}
