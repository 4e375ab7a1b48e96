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

// A directory that is in use is in the servers' memory, so only a check sees that the store has damaged it.
func TestDiscardStoresAnewWhatAServerStillHas(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	const count = 500
	ops := []*api.Op{{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: "/d"}}}}
	var names string
	for i := range count {
		ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: fmt.Sprintf("/d/%03d", i)}}})
		names += fmt.Sprintf("%03d\n", i)
	}
	if _, err := c.Client().Apply(t.Context(), ops...); err != nil {
		t.Fatal(err)
	}
	run := runner(t, c.Addresses[0])
	run(0, "damaged  0", "fsck") // This waits for a checkpoint, whose one pack of nodes starts with the first leaf.
	s3 := fakestoretest.Open(t, c.Store.Config)
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(object.Key, "-n0000000") {
			committest.FlipBit(t, s3, object.Key, len(block.PackHeader)+20)
		}
	}

	run(10, "damage   /d in the live tree", "fsck")
	run(0, "damaged in the store", "status")
	run(0, "", "put", "-", "/d/out")
	writer := servertest.LiveWriter(t, c.Client(), "/d/out")
	run(5, "/d/out is being written", "discard", "/d")
	if err := writer.Abandon(t.Context()); err != nil {
		t.Fatal(err)
	}
	run(0, "0 directories, 0 B, in 0 blocks; a server still had 1 more", "discard", "/d")
	version := c.Status(0).GetVersion()
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed()+1 >= version })
	c.Kill(0)
	c.Restart(0)
	c.Await(0, (*api.ServerStatus).GetReady)
	run(0, names, "ls", "/d")
}
