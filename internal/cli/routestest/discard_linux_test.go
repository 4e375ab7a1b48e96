package routestest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// This route needs a damaged directory, and so a tree of its own for each scene.
func TestDiscardLeavesTheFormerBytesInTheTrash(t *testing.T) {
	route{"discard", "copy", false, command("discard @/d")}.check(t, func(dir string) *scene {
		cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
		s := (&waysIn{cluster: cluster, tree: cluster.Client(), rival: cluster.Client()}).scene(t, dir)
		s.damage()
		return s
	})
}

// damage fills d with names that sort before f, and spoils the block that holds the first of them.
func (s *scene) damage() {
	store := fakestoretest.Open(s.t, s.cluster.Store.Config)
	packsOfNodes := func(version uint64) map[string]bool {
		s.cluster.Await(0, func(status *api.ServerStatus) bool { return status.GetCheckpointed() >= version })
		keys := map[string]bool{}
		for object, err := range store.List(s.ctx, "packs/", "") {
			s.must(err)
			keys[object.Key] = strings.Contains(object.Key, "-n0000000")
		}
		return keys
	}
	earlier := packsOfNodes(s.version)
	tx := s.tree.Begin()
	for i := range 500 {
		tx.Mkdir(fmt.Sprintf("%s/d/%03d", s.dir, i), client.MkdirOptions{})
	}
	version, err := tx.Commit(s.ctx)
	s.must(err)
	packs := packsOfNodes(version)
	s.cluster.Kill(0)
	for key, ofNodes := range packs {
		if ofNodes && !earlier[key] {
			committest.FlipBit(s.t, store, key, len(block.PackHeader)+20)
		}
	}
	s.cluster.Restart(0)
	s.cluster.Await(0, (*api.ServerStatus).GetReady)
}
