package cli_test

import (
	"context"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAJobPassesOverAServerThatHasNoQuorum(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, servertest.RealTick)
	run := runner(t, strings.Join(c.Addresses, ","))
	c.Await(0, (*api.ServerStatus).GetReady)
	run(0, "", "member", "remove", "--force", c.Addresses[0])
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCommitter() == "" })
	run(0, "damaged  0", "fsck")
	store := c.Store.Config
	for range 5 { // A client begins with any of its servers.
		run(0, "copied", "backup", "--settle", "1ms", "s3://"+store.Bucket+"/vault",
			"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	}
	run(0, "", "gc", "--pause")
}

func TestAJobStartsAgainElsewhereIfItsServerStops(t *testing.T) {
	t.Parallel()
	running := make(chan int, 1)
	var held atomic.Bool
	c := servertest.Start(t, 3, servertest.RealTick, func(i int, cfg *server.NodeConfig) {
		cfg.Collect.Every = -1
		cfg.Collect.AtPoint = func(ctx context.Context, _ gc.Point) {
			if !held.Swap(true) {
				running <- i
				<-ctx.Done()
			}
		}
	})
	cmd := exec.CommandContext(t.Context(), "coppice", "gc")
	cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+strings.Join(c.Addresses, ","))
	said := new(strings.Builder)
	cmd.Stderr = said
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	c.Kill(<-running)
	if err := cmd.Wait(); err != nil {
		t.Errorf("gc: %v: %s", err, said)
	}
}
