package cli_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// runner returns a function that runs a command against these servers, and checks its exit code and output.
func runner(t *testing.T, servers string) func(code int, want string, args ...string) {
	return func(code int, want string, args ...string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+servers)
		cmd.Stdin = strings.NewReader(strings.Repeat("ACGT", 100))
		out, err := cmd.CombinedOutput()
		if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited || cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), want) {
			t.Fatalf("coppice %s: %v, want exit code %d and %q:\n%s", args[0], err, code, want, out)
		}
	}
}

func recoverArgs(c *servertest.Cluster, members string) []string {
	store := c.Store.Config
	return []string{
		"recover", "--peers", members, "--settle", "10ms", "--store", "s3://" + store.Bucket + "/" + store.Prefix,
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
	}
}

func TestRecoverStopsAClusterThatStillRuns(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	blank := c.AddServer()
	onOld, onNew := runner(t, c.Addresses[0]), runner(t, c.Addresses[blank])
	onOld(0, "", "put", "-", "/reads")
	onNew(0, "revoke", recoverArgs(c, c.Addresses[blank])...)
	c.Await(blank, (*api.ServerStatus).GetReady)
	onNew(0, "", "mkdir", "/new")
	onNew(0, "ACGT", "cat", "/reads")
	for range 2 {
		c.Await(0, (*api.ServerStatus).GetStoppedByRecovery)
		onOld(7, "stopped for good", "status")
		onOld(7, "", "mkdir", "--timeout", "200ms", "/old")
		onOld(7, "", "cat", "--timeout", "200ms", "/reads")
		c.Restart(0)
	}
}

func TestRecoverAndThenFsck(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	servers, store := strings.Join(c.Addresses, ","), c.Store.Config
	run, rebuild := runner(t, servers), recoverArgs(c, servers)
	run(0, "", "put", "-", "/reads")
	run(4, "empty disks", rebuild...)
	for i := range 3 {
		c.Kill(i)
		c.Wipe(i)
	}
	for i := range 3 {
		c.Restart(i)
	}
	run(0, "nothing was changed", append(rebuild, "--dry-run")...)
	run(0, "collection is off", rebuild...)
	for i := range 3 {
		c.Await(i, (*api.ServerStatus).GetReady)
	}
	run(0, "ACGT", "cat", "/reads")
	run(5, "turned off", "gc")
	run(0, "damaged  0", "fsck")
	progress := filepath.Join(t.TempDir(), "progress")
	for _, try := range []struct {
		holds, want string
		code        int
	}{{"someone's notes", "not the progress", 2}, {`{"pack":"gone"}`, "damaged  0", 0}} {
		if err := os.WriteFile(progress, []byte(try.holds+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		run(try.code, try.want, "fsck", "--resume", progress)
		if _, err := os.Stat(progress); (err == nil) != (try.code != 0) {
			t.Errorf("after exit code %d, looking for the file gave %v", try.code, err)
		}
	}
	run(0, "", "gc", "--resume")

	s3 := fakestoretest.Open(t, store)
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(object.Key, "-b0000000") { // of bodies
			committest.FlipBit(t, s3, object.Key, int(object.Size-1))
		}
	}
	run(10, "damage   /reads in the live tree", "fsck")
}
