package cli_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A new store is tried out by restoring a backup there, and that cluster is left running. Later the tree itself moves to the same place.
// The move may be refused, or stop the other cluster. It must not leave two registers to collect the same objects.
func TestATreeDoesNotMoveInWithItsRestoredBackup(t *testing.T) {
	t.Parallel()
	lab := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	trial := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = 200 * time.Millisecond
		cfg.Commit.CheckpointEvery = 50 * time.Millisecond
	})
	old, fresh := lab.Store.Config, trial.Store.Config
	fresh.Prefix = "new"
	keys := []string{"--store-access-key", old.AccessKey, "--store-secret-key", old.SecretKey}
	vault := []string{"s3://" + fresh.Bucket + "/vault", "--backup-endpoint", fresh.Endpoints[0]}
	newPlace := slices.Concat([]string{"--store", "s3://" + fresh.Bucket + "/" + fresh.Prefix, "--store-endpoint", fresh.Endpoints[0]}, keys)
	try := func(c *servertest.Cluster, args ...string) (string, error) {
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	onLab, onTrial := runner(t, lab.Addresses[0]), runner(t, trial.Addresses[0])

	onLab(0, "", "put", "-", "/monday")
	onLab(0, "backup", slices.Concat([]string{"backup"}, vault, keys)...)
	trial.Kill(0)
	trial.Wipe(0)
	trial.Configure(0, servertest.On(t, fresh))
	trial.Restart(0)
	onTrial(0, "", slices.Concat([]string{"backup", "restore", "--settle", "1ms", "--peers", trial.Addresses[0]}, vault, newPlace)...)
	trial.Await(0, (*api.ServerStatus).GetReady)

	if _, err := lab.Client().Put(t.Context(), "/tuesday", make([]byte, 100<<10), client.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	onLab(0, "damaged  0", "fsck") // This waits for a checkpoint.
	from, to := fakestoretest.Open(t, old), fakestoretest.Open(t, fresh)
	copyAll := func() {
		for object, err := range from.List(t.Context(), "", "") {
			var data []byte
			if err == nil {
				data, err = from.Get(t.Context(), object.Key, objstore.Range{})
			}
			if err == nil {
				err = to.Put(t.Context(), object.Key, data)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	copyAll()
	if out, err := try(lab, slices.Concat([]string{"relocate", "--peers", lab.Addresses[0]}, newPlace)...); err != nil {
		if !strings.Contains(out, "another cluster of this tree") {
			t.Errorf("the move was refused for another reason: %s", out)
		}
		return
	}
	_ = lab.Exit(0)
	copyAll()
	lab.Configure(0, servertest.On(t, fresh))
	lab.Restart(0)
	lab.Await(0, (*api.ServerStatus).GetReady)
	onLab(0, "damaged  0", "fsck")

	_, _ = try(trial, "gc", "--resume", "--timeout", "10s")
	for i := range 40 {
		if _, err := try(trial, "mkdir", "--timeout", "10s", fmt.Sprint("/", i)); err != nil {
			break
		}
	}
	time.Sleep(time.Second)
	_, _ = try(trial, "gc", "--timeout", "10s")
	onLab(0, "damaged  0", "fsck", "--visibility-timeout", "1s")
}
