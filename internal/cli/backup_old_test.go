package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// withOldChunk returns a cluster whose one chunk is in a backup, and the arguments that take the next.
func withOldChunk(t *testing.T) (*servertest.Cluster, []string) {
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	ctx, tree := t.Context(), c.Client()
	lease, err := tree.NewWriteLease(ctx, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	chunk, err := lease.UploadChunk(ctx, []byte("ten bytes."))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := tree.PutChunks(ctx, "/reads", lease, []*client.Chunk{chunk}, client.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	store := c.Store.Config
	backup := []string{
		"backup", "--settle", "1ms", "s3://" + store.Bucket + "/vault",
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey,
	}
	runner(t, c.Addresses[0])(0, "copied", backup...)
	return c, backup
}

func TestABackupLetsCollectionGoOnBeforeItAsksAboutOldChunks(t *testing.T) {
	t.Parallel()
	c, backup := withOldChunk(t)
	target, err := url.Parse(c.Store.Config.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	coppice := func(args ...string) {
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("coppice %s: %v\n%s", args[0], err, out)
		}
	}
	collected := make(chan struct{})
	collect := sync.OnceFunc(func() {
		coppice("gc")
		close(collected)
	})
	proxy := httputil.NewSingleHostReverseProxy(target)
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/vault/data/") {
			collect()
		}
		proxy.ServeHTTP(w, r)
	}))
	defer vault.Close()
	coppice(append(backup, "--backup-endpoint", vault.URL)...)
	select {
	case <-collected:
	default:
		t.Error("the backup did not ask about the old chunk")
	}
}

func TestABackupNamesAnOldChunkThatBothPlacesHaveLost(t *testing.T) {
	t.Parallel()
	c, backup := withOldChunk(t)
	vault := c.Store.Config
	vault.Prefix = "vault"
	for _, config := range []objstore.S3Config{c.Store.Config, vault} {
		place := fakestoretest.Open(t, config)
		for object, err := range place.List(t.Context(), "data/", "") {
			if err != nil {
				t.Fatal(err)
			}
			// A chunk that is missing would be waited for.
			if err := place.Put(t.Context(), object.Key, []byte("ten")); err != nil {
				t.Fatal(err)
			}
		}
	}
	run := runner(t, c.Addresses[0])
	run(10, "damage   /reads", backup...)
	run(0, "INCOMPLETE", slices.Concat([]string{"backup", "list"}, backup[3:])...)
	run(0, "horizon", "gc")
}
