package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// heldBackup starts a backup, and returns once it has paused collection and waits for the store of the backups.
func heldBackup(t *testing.T, c *servertest.Cluster, prefix string) (finish func() (string, error)) {
	store := c.Store.Config
	target, err := url.Parse(store.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	reached, released := make(chan struct{}), make(chan struct{})
	reach, release := sync.OnceFunc(func() { close(reached) }), sync.OnceFunc(func() { close(released) })
	proxy := httputil.NewSingleHostReverseProxy(target)
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			reach()
			<-released
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(vault.Close)
	t.Cleanup(release)

	cmd := exec.CommandContext(t.Context(), "coppice", "backup", "s3://"+store.Bucket+"/"+prefix, "--backup-endpoint", vault.URL,
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
	var out []byte
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		out, err = cmd.CombinedOutput()
	}()
	select {
	case <-reached:
	case <-ended: // It may have been refused.
	case <-time.After(30 * time.Second): // It may be waiting for its turn.
	}
	return func() (string, error) {
		release()
		<-ended
		return string(out), err
	}
}

// An operator who pauses collection to keep what was deleted by mistake need not know that a backup is running.
func TestABackupDoesNotEndAnOperatorsPause(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	run := runner(t, c.Addresses[0])
	run(0, "", "put", "-", "/reads")
	finish := heldBackup(t, c, "vault")
	run(0, "", "gc", "--pause")
	if out, err := finish(); err != nil {
		t.Fatalf("the backup: %v\n%s", err, out)
	}
	run(5, "", "gc")
}

// The second backup must not be collected from under when the first ends.
func TestABackupDoesNotEndAnothersPause(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = 200 * time.Millisecond
		cfg.Trash = 200 * time.Millisecond
		cfg.Commit.CheckpointEvery = 50 * time.Millisecond
	})
	run := runner(t, c.Addresses[0])
	run(0, "", "put", "-", "/reads")
	run(0, "damaged  0", "fsck") // This waits for a checkpoint.
	finishFirst := heldBackup(t, c, "near")
	finishSecond := heldBackup(t, c, "far")
	if out, err := finishFirst(); err != nil {
		t.Fatalf("the first backup: %v\n%s", err, out)
	}

	run(0, "", "rm", "/reads")
	for range 3 {
		time.Sleep(time.Second)
		run(0, "damaged  0", "fsck")
		collect := exec.CommandContext(t.Context(), "coppice", "gc")
		collect.Env = append(collect.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		_ = collect.Run() // It is refused for as long as collection is off.
	}
	if out, err := finishSecond(); err != nil {
		t.Errorf("the second backup: %v\n%s", err, out)
	}
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetBackups() == 0 && !s.GetCollectionOff() })
}
