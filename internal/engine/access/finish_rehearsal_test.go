package access_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server"
)

// A write that waits for a block has all its paths fetched, on several cores. If those of finishing marks
// were let in, two that differ only in their first byte would be taken for different directories, and lead to the same nodes.
func TestThePathsOfFinishingMarksCannotCrashTheCommitter(t *testing.T) {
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

	for round := range 5 {
		ops := optest.Ops("guard /p/%d/d/d seen=%d", 2000+round*3, version) // This is not in memory.
		for first := range 200 {
			for i := range 45 {
				path := fmt.Sprintf("%sp/%d/d/d", []byte{byte(first)}, (first/8+round)%40*45+i)
				ops = append(ops, &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Finish: true, Path: path}}})
			}
		}
		request := rawWrite(version, nil, ops...)
		request.GetWrite().Sequence = uint64(round + 1)
		outcome := l.ask(reader, request).GetOutcome()
		if outcome.GetError().GetCode() != api.Code_INVALID || outcome.GetVersion() != 0 {
			t.Fatalf("it was not refused before it reached the committer: %v", outcome)
		}
	}
	l.prepare("put /after")
}
