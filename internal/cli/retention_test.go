package cli_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The members keep the trash for longer than the default, and a server that only follows was started without that flag.
// The follower may be turned away, and so may the collection, but the trash must last as long as the members say.
func TestAFollowersSettingsDoNotEmptyTheTrash(t *testing.T) {
	known.Bug(t)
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
	collect.Env = append(collect.Environ(), "COPPICE_SERVER="+strings.Join(c.Addresses, ","), "GORACE=atexit_sleep_ms=0")
	out, err := collect.CombinedOutput()
	t.Logf("coppice gc: %v\n%s", err, out)
	run(0, "/run", "trash", "list", "/")
}
