package cli_test

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestATrimmedNameOutlastsRecoveryAndBackup(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.CheckpointEvery, cfg.History, cfg.Collect.Every = 50*time.Millisecond, time.Second, 0
	})
	address, store, sdk := c.Addresses[0], c.Store.Config, c.Client()
	run := runner(t, address)
	run(0, "", "mkdir", "-p", "/runs/42")
	run(0, "", "put", "-", "/runs/42/reads")
	run(0, "", "put", "-", "/runs/scratch")
	named, err := sdk.NameDirectory(t.Context(), "paper", "/runs/42", 0)
	if err != nil {
		t.Fatal(err)
	}
	run(0, "", "rm", "-r", "/runs")
	for start := time.Now(); !errors.Is(err, client.ErrExpired); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > 2*time.Minute {
			t.Fatalf("the rest of the version is still kept: %v", err)
		}
		run(0, "", "put", "--replace", "-", "/later")
		run(0, "horizon", "gc")
		_, err = sdk.At(named).Stat(t.Context(), "/runs/scratch")
	}
	if _, err := sdk.Pin(t.Context(), named); !errors.Is(err, client.ErrExpired) {
		t.Errorf("a pin of all that is only kept in part: %v", err)
	}
	if err := sdk.PinFor(t.Context(), named, time.Minute); !errors.Is(err, client.ErrExpired) {
		t.Errorf("a timed pin of all that is only kept in part: %v", err)
	}
	check := func() {
		t.Helper()
		c.Await(0, (*api.ServerStatus).GetReady)
		run(0, "ACGT", "cat", "--at", "paper", "/runs/42/reads")
		run(11, "named for a directory", "ls", "--at", strconv.FormatUint(named, 10), "/runs")
		run(0, "damaged  0", "fsck", "--data")
	}
	check()

	c.Kill(0)
	c.Wipe(0)
	c.Restart(0)
	run(0, "collection is off", recoverArgs(c, address)...)
	check()

	bucket, fresh := "s3://"+store.Bucket+"/", store
	fresh.Prefix = "fresh"
	vault := []string{
		bucket + "vault", "--settle", "1ms", "--store-endpoint", store.Endpoints[0],
		"--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
	}
	run(0, "", slices.Concat([]string{"backup"}, vault)...)
	c.Kill(0)
	c.Wipe(0)
	c.Configure(0, servertest.On(t, fresh))
	c.Restart(0)
	run(0, "", slices.Concat([]string{"backup", "restore", "--peers", address, "--store", bucket + "fresh"}, vault)...)
	check()
}
