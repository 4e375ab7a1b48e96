package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A backup runs for hours, and its terminal may close meanwhile. Collection must come back without an operator.
func TestCollectionOutlivesABackupWhoseTerminalCloses(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History = time.Second
		cfg.Trash = time.Second
	})
	store := c.Store.Config
	target, err := url.Parse(store.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	reached, released := make(chan struct{}), make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	proxy := httputil.NewSingleHostReverseProxy(target)
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			proxy.ServeHTTP(w, r)
			return
		}
		reach()
		<-released
	}))
	defer vault.Close()
	defer close(released)
	coppice := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0], "GORACE=atexit_sleep_ms=0")
		return cmd
	}

	runner(t, c.Addresses[0])(0, "", "put", "-", "/reads")
	backup := coppice("backup", "s3://"+store.Bucket+"/vault", "--backup-endpoint", vault.URL,
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	if err := backup.Start(); err != nil {
		t.Fatal(err)
	}
	<-reached
	if err := backup.Process.Signal(syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	killer := time.AfterFunc(40*time.Second, func() { _ = backup.Process.Kill() }) // The signal is ignored under nohup.
	defer killer.Stop()
	t.Log("the backup ended with:", backup.Wait())

	for start := time.Now(); ; time.Sleep(2 * time.Second) {
		out, err := coppice("gc").CombinedOutput()
		if err == nil {
			return
		}
		if time.Since(start) > 90*time.Second {
			t.Fatalf("long after the backup has gone, coppice gc gives %v:\n%s", err, out)
		}
	}
}
