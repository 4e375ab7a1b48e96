package cli_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// stalling is a store whose PUTs can be made to hang.
type stalling struct {
	objstore.Store
	stalled *atomic.Bool
}

func (s stalling) Put(ctx context.Context, key string, data []byte) error {
	for s.stalled.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return s.Store.Put(ctx, key, data)
}

func TestRecoverTakesTheLastWritesFromOldDisks(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	var dirs [3]string
	c := servertest.StartBlank(t, fakestore.Calm(), 3, func(i int, cfg *server.NodeConfig) {
		cfg.Store, dirs[i] = stalling{cfg.Store, &stalled}, cfg.Dir
	})
	servers := strings.Join(c.Addresses, ",")
	run, rebuild := runner(t, servers), recoverArgs(c, servers)
	run(2, "stored or replicated", "init", "--peers", servers, "--ack", "soon")
	run(0, "", "init", "--peers", servers, "--ack", "replicated")
	run(0, "once replicated", "ack")

	// A write waits for the store if it is the first of its epoch, and a busy machine may end an epoch at any time.
	writer := c.Client()
	var last string
	var version uint64
	for try := 0; version == 0; try++ {
		if try == 10 {
			t.Fatal("no write was answered while the store stalled")
		}
		stalled.Store(false)
		run(0, "", "mkdir", "-p", "/first")
		run(0, "The bucket has version", "ack", "--wait")
		stalled.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		last = fmt.Sprint("/last", try)
		version, _ = writer.Put(ctx, last, []byte("ACGT"), client.PutOptions{})
		cancel()
	}
	var disks []string
	for i, dir := range dirs {
		c.Kill(i)
		saved := t.TempDir()
		if err := os.CopyFS(saved, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		disks = append(disks, "--disk", saved)
		c.Wipe(i)
	}
	stalled.Store(false)
	for i := range dirs {
		c.Restart(i)
	}
	run(2, "--disk", slices.Concat(rebuild, []string{"--disk", t.TempDir()})...)
	run(0, "up to 2 s of them are lost", append(slices.Clone(rebuild), "--dry-run")...)
	run(0, "nothing was changed", slices.Concat(rebuild, disks, []string{"--dry-run"})...)
	run(0, "commits that the disks hold", slices.Concat(rebuild, disks[2:])...)
	for i := range dirs {
		c.Await(i, (*api.ServerStatus).GetReady)
	}
	run(0, "ACGT", "cat", last)
	run(0, "once stored", "ack")
}

func TestTheRuleChangesUnderWritesAndABackupHasThemAll(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	servers, store := strings.Join(c.Addresses, ","), c.Store.Config
	run, writer := runner(t, servers), c.Client()
	const writes = 300
	written := make(chan error, 1)
	write := func(dir string) {
		var err error
		for i := 0; i < writes && err == nil; i++ {
			_, err = writer.Mkdir(t.Context(), fmt.Sprint(dir, i), client.MkdirOptions{})
		}
		written <- err
	}
	go write("/during")
	for _, rule := range []string{"replicated", "stored", "replicated", "replicated"} {
		run(0, "once "+rule, "ack", rule)
	}
	go write("/after")
	for range 2 {
		if err := <-written; err != nil {
			t.Fatal(err)
		}
	}
	run(0, `"ack":"replicated"`, "status", "--json", "--wait", "1m")

	bucket := "s3://" + store.Bucket + "/"
	flags := []string{
		bucket + "vault", "--settle", "1ms",
		"--store-endpoint", store.Endpoints[0],
		"--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
	}
	run(0, "", append([]string{"backup"}, flags...)...)
	store.Prefix = "fresh"
	for i := range 3 {
		c.Kill(i)
		c.Wipe(i)
		c.Configure(i, servertest.On(t, store))
	}
	for i := range 3 {
		c.Restart(i)
	}
	run(0, "", append([]string{"backup", "restore", "--peers", servers, "--store", bucket + store.Prefix}, flags...)...)
	for i := range 3 {
		c.Await(i, (*api.ServerStatus).GetReady)
	}
	run(0, "", "stat", fmt.Sprint("/during", writes-1), fmt.Sprint("/after", writes-1))
}
