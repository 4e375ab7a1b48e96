package cli_test

import (
	"context"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The members keep the trash for longer than the default, and a server that only follows was started without that flag.
// The follower may be turned away, and so may the collection, but the trash must last as long as the members say.
func TestAFollowersSettingsDoNotEmptyTheTrash(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Trash = 90 * 24 * time.Hour
		cfg.Commit.CheckpointEvery = 50 * time.Millisecond
	})
	run := runner(t, c.Addresses[0])
	run(0, "", "mkdir", "/run")
	run(0, "", "put", "-", "/run/reads")
	run(0, "", "rm", "-r", "--force", "/run")
	run(0, "/run", "trash", "list", "/")

	follower := c.AddFollower()
	c.Await(follower, (*api.ServerStatus).GetReady)
	c.Configure(follower, func(_ int, cfg *server.NodeConfig) { cfg.Trash = time.Second }) // This stands for the default week.
	c.Restart(follower)
	for start := time.Now(); time.Since(start) < 2*time.Second || !c.Status(follower).GetReady() && time.Since(start) < 30*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}

	collect := exec.CommandContext(t.Context(), "coppice", "gc")
	collect.Env = append(collect.Environ(), "COPPICE_SERVER="+strings.Join(c.Addresses, ","))
	out, err := collect.CombinedOutput()
	t.Logf("coppice gc: %v\n%s", err, out)
	run(0, "/run", "trash", "list", "/")
}

// A member is set up again from another script, with shorter times, and then comes on duty.
func TestAMembersFlagsLengthenRetentionAndNeverShortenIt(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	restartWith := func(keep time.Duration) {
		c.Configure(0, func(_ int, cfg *server.NodeConfig) {
			cfg.History = keep
			cfg.Trash = keep
			cfg.Collect.Every = -1
		})
		c.Restart(0)
		c.Await(0, (*api.ServerStatus).GetReady)
	}
	run := runner(t, c.Addresses[0])
	run(0, "", "mkdir", "/run")
	run(0, "", "put", "-", "/run/reads")
	run(0, "", "rm", "-r", "--force", "/run")
	run(0, "damaged  0", "fsck") // This waits for a checkpoint.

	restartWith(time.Millisecond)
	run(0, "horizon  version 1\n", "gc")
	run(0, "/run", "trash", "list", "/")
	run(0, "--trash 1ms, but the tree's is 168h0m0s", "status")

	const year = 365 * 24 * time.Hour
	restartWith(year)
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetRetention().GetTrashMs() == uint64(year.Milliseconds()) })

	run(0, "history  8760h0m0s\ntrash    1ms", "gc", "--trash", "1ms", "--shorten")
	run(0, "", "gc")
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCounters()["trash_expired"] == 1 })
}

// Exit code 7 says that a change did not happen and never will, which nobody knows of a switch that timed out.
func TestASwitchThatTimesOutHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	released := make(chan struct{})
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.AtPoint = func(ctx context.Context, _ commit.Point) {
			if stalled.Load() {
				select {
				case <-released:
				case <-ctx.Done():
				}
			}
		}
	})
	defer close(released)
	run := runner(t, c.Addresses[0])
	run(0, "", "gc", "--pause")
	stalled.Store(true)
	run(8, "may have happened", "gc", "--resume", "--timeout", "5s")
}
