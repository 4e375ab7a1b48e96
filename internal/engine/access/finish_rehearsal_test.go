package access_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
)

// Nothing checks the path of a mark that finishes, but a write that waits for a block has all its paths fetched, on several
// cores. Paths that differ only in their first byte are taken for different directories, and lead to the same nodes.
func TestThePathsOfFinishingMarksCannotCrashTheCommitter(t *testing.T) {
	known.Bug(t)
	l := newLab(t, func(_ int, cfg *server.NodeConfig) {
		cfg.CacheBytes, cfg.FreshBytes, cfg.Commit.CheckpointEvery = 256<<10, 1, 50*time.Millisecond
	})
	const dirs = 6000
	tx := l.admin.Begin()
	for i := range dirs {
		tx.Mkdir(fmt.Sprintf("/p/%d/d/d", i), client.MkdirOptions{Parents: true})
	}
	version, err := tx.Commit(l.Context())
	l.ok(err)
	l.cluster.Await(l.cluster.Committer(), func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	reader := l.holder("r:/p")

	for round, end := 0, time.Now().Add(30*time.Second); time.Now().Before(end) && round < 1000; round++ {
		ops := optest.Ops("guard /p/%d/d/d seen=%d", 2000+round*3, version) // This is not in memory.
		for first := range 200 {
			for i := range 45 {
				path := fmt.Sprintf("%sp/%d/d/d", []byte{byte(first)}, (first/8+round)%40*45+i)
				ops = append(ops, &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Finish: true, Path: path}}})
			}
		}
		_, _ = reader.Apply(l.Context(), ops...) // It has no fence, so it is refused in any case.
	}
	l.prepare("put /after")
}
