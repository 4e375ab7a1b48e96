package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// There is no good copy of a block that the tail changes. The server starts all the same, and the directory's other entries can be kept.
func TestDiscardGivesUpABlockThatTheTailChanges(t *testing.T) {
	t.Parallel()
	// Only the large first write fills the tail enough for a checkpoint.
	c := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.CheckpointEvery = time.Hour
		cfg.Commit.MaxTailBytes = 4 << 20
	})
	ops := []*api.Op{{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: "/d"}}}}
	for i := range 6000 {
		ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: fmt.Sprintf("/d/%04d", i)}}})
	}
	version, err := c.Client().Apply(t.Context(), ops...)
	if err != nil {
		t.Fatal(err)
	}
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	run := runner(t, c.Addresses[0])
	run(0, "", "mkdir", "/d/0000/new")
	c.Kill(0)
	s3 := fakestoretest.Open(t, c.Store.Config)
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(object.Key, "-n0000000") { // The one pack of nodes starts with the first leaf.
			committest.FlipBit(t, s3, object.Key, len(block.PackHeader)+20)
		}
	}
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)

	run(10, "in pack", "ls", "/d/0000")
	run(0, "", "mkdir", "/d/5999/new")
	run(0, "damaged in the store", "status")
	run(0, "lost     0 files and 65 directories", "discard", "/d")
	run(0, "", "trash", "empty", "/d")
	run(0, "new", "ls", "/d/5999")
	run(0, "0064\n", "ls", "/d")
}
