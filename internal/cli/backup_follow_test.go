package cli_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAFollowedBackupGivesBackAPathAndACluster(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	store := c.Store.Config
	vault := "s3://" + store.Bucket + "/vault"
	with := func(args ...string) []string {
		return slices.Concat(args, []string{
			"--settle", "1ms", "--store-endpoint", store.Endpoints[0],
			"--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
		})
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := runner(t, c.Addresses[0])
	run(2, "need --follow", with("backup", "--keep-days", "3", vault)...)
	run(4, "another place", with("backup", "--follow", "s3://"+store.Bucket+"/"+store.Prefix)...)

	follower := exec.CommandContext(t.Context(), "coppice", with("backup", "--json", "--follow", "--pause", "100ms", vault)...)
	follower.Env = append(follower.Environ(), "COPPICE_SERVER="+c.Addresses[0])
	out, err := follower.StdoutPipe()
	must(err)
	must(follower.Start())
	defer time.AfterFunc(5*time.Minute, func() { _ = follower.Process.Kill() }).Stop()

	dir, large := t.TempDir(), strings.Repeat("GATTACA", 100_000)
	must(os.WriteFile(filepath.Join(dir, "large"), []byte(large), 0o600))
	run(0, "", "mkdir", "-p", "/run/a")
	run(0, "", "put", filepath.Join(dir, "large"), "/run/a/large")
	run(0, "", "ln", "-s", "a/large", "/run/link")
	run(0, "", "version", "create", "before")
	run(0, "", "rm", "/run/a/large")
	run(0, "horizon", "gc")
	run(0, "", "put", "-", "/run/small")
	last, err := c.Client().Stat(t.Context(), "/")
	must(err)
	var taken struct{ Version uint64 }
	for lines := json.NewDecoder(out); taken.Version < last.Version; {
		must(lines.Decode(&taken))
	}
	must(follower.Process.Kill())
	_ = follower.Wait()
	c.Kill(0)

	run(0, "copied 2 files", with("backup", "get", vault, "/run", filepath.Join(dir, "then"), "--at", "before")...)
	run(0, "copied 1 files", with("backup", "get", vault, "/run/small", filepath.Join(dir, "small"))...)
	for name, want := range map[string]string{"then/a/large": large, "then/link": large, "small": "ACGT"} {
		got, err := os.ReadFile(filepath.Join(dir, name))
		must(err)
		if !strings.HasPrefix(string(got), want) {
			t.Errorf("%s has %d bytes, and not the right ones", name, len(got))
		}
	}
	run(4, "exists", with("backup", "get", vault, "/run", dir)...)
	run(3, "", with("backup", "get", vault, "/run/a/large", filepath.Join(dir, "none"))...)
	run(3, "no version named", with("backup", "get", vault, "/run", filepath.Join(dir, "none"), "--at", "never")...)

	fresh := store
	fresh.Prefix = "fresh"
	c.Wipe(0)
	c.Configure(0, servertest.On(t, fresh))
	c.Restart(0)
	run(0, "", with("backup", "restore", vault, "--peers", c.Addresses[0], "--store", "s3://"+store.Bucket+"/fresh")...)
	c.Await(0, (*api.ServerStatus).GetReady)
	run(0, "GATTACA", "cat", "--at", "before", "/run/a/large")
	run(0, "damaged  0", "fsck", "--data")
}

func TestABackupToAFullPlaceFailsAndLetsCollectionGoOn(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	vault := fakestoretest.Start(t, fakestore.Faults{Capacity: 1}).Config
	run := runner(t, c.Addresses[0])
	run(0, "", "mkdir", "/run")
	run(12, "is full", "backup", "s3://"+vault.Bucket+"/vault", "--settle", "1ms", "--backup-endpoint", vault.Endpoints[0],
		"--store-access-key", vault.AccessKey, "--store-secret-key", vault.SecretKey)
	run(0, "horizon", "gc")
}

// The follower's first server has no quorum. At first, neither has any other.
func TestAFollowerThatStartsInAnOutageOutlastsIt(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, servertest.RealTick)
	c.Await(0, (*api.ServerStatus).GetReady)
	runner(t, strings.Join(c.Addresses, ","))(0, "", "member", "remove", "--force", c.Addresses[0])
	c.Kill(1)
	store := c.Store.Config
	follower := exec.CommandContext(t.Context(), "coppice", "backup", "--follow", "--pause", "100ms", "--settle", "1ms", "s3://"+store.Bucket+"/vault",
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	follower.Env = append(follower.Environ(), "COPPICE_SERVER="+strings.Join(c.Addresses, ","))
	out, err := follower.StdoutPipe()
	follower.Stderr = follower.Stdout
	if err := cmp.Or(err, follower.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = follower.Wait() })
	defer time.AfterFunc(5*time.Minute, func() { _ = follower.Process.Kill() }).Stop()
	lines := bufio.NewScanner(out)
	if !lines.Scan() || !strings.Contains(lines.Text(), "another will follow") {
		t.Fatalf("in the outage it said %q", lines.Text())
	}
	c.Restart(1)
	for !strings.HasPrefix(lines.Text(), "copied") {
		if !lines.Scan() {
			t.Fatal("it has ended without a backup")
		}
	}
}
