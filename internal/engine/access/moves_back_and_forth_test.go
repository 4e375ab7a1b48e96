package access_test

import (
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A replay that lacks a block works out where each path was before any of the tail's moves, by following it back through all
// that came before it. Renaming one file back and forth takes the committer a moment, and must not take a replay the square of that.
func TestMovesBackAndForthDoNotKeepAServerFromStarting(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	checkpointEvery := func(d time.Duration) servertest.Option {
		return func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = d }
	}
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), checkpointEvery(50*time.Millisecond))}}
	l.admin = l.cluster.Client()
	version := l.prepare("mkdir /p; put /p/a")
	l.cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	l.cluster.Configure(0, checkpointEvery(time.Hour)) // So the moves are in the tail, however slow the test is.
	l.cluster.Restart(0)

	h := l.holder("rwd:/p")
	began := time.Now()
	t.Log("the moves:", failure(h.Apply(l.Context(), slices.Repeat(optest.Ops("mv /p/a /p/b; mv /p/b /p/a"), api.MaxOps/2)...)))
	moving := time.Since(began)

	l.cluster.Restart(0)
	patience := max(12*time.Second, 20*moving)
	for deadline := time.Now().Add(patience); !l.cluster.Status(0).GetReady(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("one write of moves took %v, and %v after a restart the server has yet to replay it", moving, patience)
		}
	}
}
