package server_test

import (
	"os"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestMembersWithOldDisksDoNotServeAnOlderTree(t *testing.T) {
	for name, members := range map[string]int{"two of three": 3, "a lone member": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old := servertest.Start(t, members, checkpointNever), min(members, 2)
			do(t, c.Client(), "mkdir /first")
			var restores []func()
			for i := range members {
				c.Kill(i)
			}
			for i := range members {
				restores = append(restores, c.Snapshot(i))
				c.Restart(i)
			}
			for i := range members {
				c.Await(i, (*api.ServerStatus).GetReady)
			}
			if members > old {
				c.Kill(old)
			}
			do(t, c.Client(0), "mkdir /later")
			c.Restart(0) // With one member away, the others cannot form a group now.
			for _, restore := range restores {
				restore()
			}
			for range 2 {
				for i := range members {
					c.Restart(i)
				}
				for i := range members {
					c.Await(i, func(s *api.ServerStatus) bool { return s.GetReady() || s.GetRolledBack() != "" })
					mentions(t, c.Node(i).Check(t.Context()), "older than the bucket")
				}
			}
		})
	}
}

// hiding is a store that shows nothing new while a test lasts.
var hiding = fakestore.Calm().WithHidden(10_000 * time.Hour)

func TestAnOldDiskAnswersOnlyByVersionWhileTheStoreHidesWhatItLacks(t *testing.T) {
	c := servertest.Start(t, 1, checkpointNever)
	first := do(t, c.Client(), "mkdir /first")
	restore := c.Snapshot(0)
	must(t, c.Store.Control.SetFaults(t.Context(), hiding))
	for _, name := range []string{"a", "b", "c"} {
		do(t, c.Client(), "mkdir /%s", name)
	}
	restore()
	probes := func() int64 {
		usage, err := c.Store.Control.Usage(t.Context(), "probe/")
		must(t, err)
		return usage.Objects
	}
	for range 2 { // By its second start, the machine remembers the old disk.
		before := probes()
		c.Restart(0)
		c.Await(0, func(s *api.ServerStatus) bool { return s.GetReady() || s.GetCheckingDisks() && probes() > before+1 })
		if c.Status(0).GetReady() {
			t.Fatal("the old tree is served")
		}
		_, err := c.Client().At(first).Stat(t.Context(), "/first")
		must(t, err)
	}
	must(t, c.Store.Control.SetFaults(t.Context(), fakestore.Calm()))
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetReady() || s.GetRolledBack() != "" })
	mentions(t, c.Node(0).Check(t.Context()), "older than the bucket")
}

func TestServersThatAllRestartDoNotWaitForTheStoreToShowTheLastCommits(t *testing.T) {
	var dirs []string
	c := servertest.StartOn(t, hiding, 3, checkpointNever, func(_ int, cfg *server.NodeConfig) {
		cfg.SpillDir = t.TempDir()
		dirs = append(dirs, cfg.SpillDir)
	})
	do(t, c.Client(), "mkdir /last")
	for i, dir := range dirs {
		c.Await(i, func(*api.ServerStatus) bool {
			files, _ := os.ReadDir(dir)
			return len(files) > 0 || i != c.Committer()
		})
	}
	for i := range 3 {
		c.Kill(i)
	}
	for i := range 3 {
		c.Restart(i)
	}
	do(t, c.Client(), "mkdir /last/more")
}
