package access_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A replay that lacks a block works out where each path was before any of the tail's moves.
// Renaming one directory back and forth takes the committer a moment, and must not take a replay the square of that.
func TestMovesBackAndForthDoNotKeepAServerFromStarting(t *testing.T) {
	checkpointEvery := func(d time.Duration) servertest.Option {
		return func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = d }
	}
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), checkpointEvery(50*time.Millisecond))}}
	l.admin = l.cluster.Client()
	version := l.prepare("mkdir -p /p/a; put /p/a/f")
	l.cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	l.cluster.Configure(0, checkpointEvery(time.Hour)) // So the moves are in the tail, however slow the test is.
	l.cluster.Restart(0)

	h := l.holder("rwd:/p")
	l.ok(failure(h.Apply(l.Context(), slices.Repeat(optest.Ops("mv /p/a /p/b; mv /p/b /p/a; touch /p/a/f mtime=1"), api.MaxOps/3)...)))

	// The work is counted in allocations, which a busy machine does not change.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	l.cluster.Restart(0)
	l.cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetReady() })
	runtime.ReadMemStats(&after)
	if allocations := after.Mallocs - before.Mallocs; allocations > 200*api.MaxOps {
		t.Errorf("a start took %d allocations for each operation", allocations/api.MaxOps)
	}
}
