package cli_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A copy that goes by a listing misses what the store did not list yet.
func TestRelocateTakesOnlyAWholeCopy(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	run := runner(t, c.Addresses[0])
	run(0, "", "put", "-", "/reads")
	if _, err := c.Client().Put(t.Context(), "/large", make([]byte, 100<<10), client.PutOptions{}); err != nil {
		t.Fatal(err)
	}

	moved := c.Store.Config
	moved.Prefix = "moved"
	from, to := fakestoretest.Open(t, c.Store.Config), fakestoretest.Open(t, moved)
	flags := []string{"--store-endpoint", moved.Endpoints[0], "--store-access-key", moved.AccessKey, "--store-secret-key", moved.SecretKey}
	relocate := func(code int, want, prefix string) {
		t.Helper()
		place := "s3://" + moved.Bucket + "/" + prefix
		run(code, want, slices.Concat([]string{"relocate", "--settle", "1ms", "--peers", c.Addresses[0], "--store", place}, flags)...)
	}
	copyUnder := func(prefix string) {
		for object, err := range from.List(t.Context(), prefix, "") {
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
	// writeLast makes a write and waits for its checkpoint, after which nothing more is committed.
	writeLast := func(path string) {
		version, err := c.Client().Mkdir(t.Context(), path, client.MkdirOptions{})
		if err != nil {
			t.Fatal(err)
		}
		c.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	}

	run(0, "backup", slices.Concat([]string{"backup", "s3://" + moved.Bucket + "/vault"}, flags)...)
	writeLast("/early")
	relocate(4, "holds backups", "vault")
	copyUnder("log/")
	relocate(3, "does not have version", "moved")
	copyUnder("packs/")
	relocate(10, "damage   /large", "moved")
	writeLast("/late")
	copyUnder("data/")
	relocate(3, "does not have version", "moved")
	copyUnder("log/")
	copyUnder("packs/")
	relocate(0, "imported files", "moved")

	if err := c.Exit(0); err == nil || !strings.Contains(err.Error(), "moved") {
		t.Fatalf("the server ended with %v", err)
	}
	copyUnder("log/")
	copyUnder("packs/")
	c.Configure(0, servertest.On(t, moved))
	c.Restart(0)
	run(0, "late", "ls", "/")
	relocate(0, "was there already, so nothing was checked", "moved")
	run(0, "damaged  0", "fsck", "--data")
}

func TestFsckSaysThatItHasNotCheckedImportedObjects(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	reference := &api.Reference{Bucket: "sequencer", Key: "raw/reads", Size: 4}
	put := &api.Put{Path: "/reads", Content: &api.Put_Reference{Reference: reference}}
	if _, err := c.Client().Apply(t.Context(), &api.Op{Op: &api.Op_Put{Put: put}}); err != nil {
		t.Fatal(err)
	}
	runner(t, c.Addresses[0])(0, "the objects of imported files were not checked", "fsck", "--data")
}

func TestRelocateTakesAlongTheCommitsThatOnlyTheMembersHave(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery, cfg.Collect.Every = time.Hour, -1 })
	members := strings.Join(c.Addresses, ",")
	run := runner(t, members)
	run(0, "", "ack", "replicated")
	run(0, "", "mkdir", "/stored")
	run(0, "", "ack", "--wait")
	moved := fakestoretest.Start(t, fakestore.Calm()).Config
	from, to := fakestoretest.Open(t, c.Store.Config), fakestoretest.Open(t, moved)
	for object, err := range from.List(t.Context(), "log/", "") {
		data, getErr := from.Get(t.Context(), object.Key, objstore.Range{})
		if err := errors.Join(err, getErr, to.Put(t.Context(), object.Key, data)); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.Store.SetFaults(t.Context(), fakestore.Calm().WithOutage()); err != nil {
		t.Fatal(err)
	}
	run(0, "", "mkdir", "/carried")

	run(0, "imported files", "relocate", "--settle", "1ms", "--peers", members, "--store", "s3://"+moved.Bucket+"/"+moved.Prefix,
		"--store-endpoint", moved.Endpoints[0], "--store-access-key", moved.AccessKey, "--store-secret-key", moved.SecretKey)
	for i := range c.Addresses {
		_ = c.Exit(i)
	}
	// The new place must have it by itself.
	blank := servertest.StartBlank(t, fakestore.Calm(), 1, servertest.On(t, moved))
	blank.Store.Config = moved
	run = runner(t, blank.Addresses[0])
	run(0, "", recoverArgs(blank, blank.Addresses[0])...)
	run(0, "carried", "ls", "/")
}
