package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestBackupRepairAndRestore(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	store := c.Store.Config
	flags := []string{"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey}
	with := func(args ...string) []string { return slices.Concat(args, flags) }
	bucket := "s3://" + store.Bucket + "/"
	run := runner(t, c.Addresses[0])
	run(0, "", "put", "-", "/reads")
	run(0, "damaged  0", "fsck") // This waits for a checkpoint.
	run(4, "another place", with("backup", bucket+store.Prefix)...)
	run(0, "0 were there already", with("backup", "--settle", "1ms", bucket+"vault")...)
	run(0, "horizon", "gc", "--dry-run")

	s3 := fakestoretest.Open(t, store)
	for object, err := range s3.List(t.Context(), "packs/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(object.Key, "-b0000000") { // This pack holds bodies.
			committest.FlipBit(t, s3, object.Key, int(object.Size-1))
		}
	}
	// Damage costs a backup nothing if its place has a good copy. Otherwise it is named.
	run(10, "damage   /reads", with("backup", "--settle", "1ms", bucket+"empty")...)
	run(0, "were there already", with("backup", "--settle", "1ms", bucket+"vault")...)
	local := filepath.Join(t.TempDir(), "reads")
	run(0, "", with("backup", "get", bucket+"vault", "/reads", local)...)
	if data, err := os.ReadFile(local); err != nil || !strings.Contains(string(data), "ACGT") {
		t.Fatalf("the backup of the damaged tree has %q: %v", data, err)
	}
	run(10, "damage   /reads", with("backup", "--full", "--settle", "1ms", bucket+"vault")...)
	another := store
	another.Prefix = "another"
	servertest.Start(t, 1, servertest.On(t, another)).Await(0, (*api.ServerStatus).GetReady)
	run(2, "not where the tree is", with("fsck", "--repair-from", bucket+"vault", "--store", bucket+"another")...)
	run(0, "repaired packs/", with("fsck", "--repair-from", bucket+"vault", "--store", bucket+store.Prefix, "--visibility-timeout", "100ms")...)

	run(0, "", "gc", "--pause")
	run(0, "were there already", with("backup", "--settle", "1ms", bucket+"vault")...)
	run(5, "turned off", "gc")
	run(0, "copied", with("backup", "--settle", "1ms", bucket+"vault/backups")...) // This is where the manifests are.
	run(0, "INCOMPLETE", with("backup", "list", bucket+"vault")...)
	run(0, "deleted 3 backups", with("backup", "prune", "--keep", "1", "--settle", "1ms", bucket+"vault")...)
	run(0, "version", with("backup", "list", bucket+"vault")...)

	fresh := store
	fresh.Prefix = "fresh"
	c.Kill(0)
	c.Wipe(0)
	c.Configure(0, servertest.On(t, fresh))
	c.Restart(0)
	run(4, "another place", with("backup", "restore", "--settle", "1ms", bucket+"vault", "--peers", c.Addresses[0], "--store", bucket+store.Prefix)...)
	run(0, "collection is off", with("backup", "restore", "--settle", "1ms", bucket+"vault", "--peers", c.Addresses[0], "--store", bucket+fresh.Prefix)...)
	c.Await(0, (*api.ServerStatus).GetReady)
	run(0, "ACGT", "cat", "/reads")
	run(0, "damaged  0", "fsck", "--data")
}
