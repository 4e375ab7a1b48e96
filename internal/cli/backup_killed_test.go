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

	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A backup runs for hours, and its terminal may close meanwhile. Collection must come back without an operator.
func TestCollectionOutlivesABackupWhoseTerminalCloses(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			silenceABackup(t, signal)
		})
	}
}

func silenceABackup(t *testing.T, signal syscall.Signal) {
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
		if r.Method == http.MethodPut {
			reach()
			<-released
		}
		proxy.ServeHTTP(w, r)
	}))
	defer vault.Close()
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	coppice := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "coppice", args...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		return cmd
	}

	runner(t, c.Addresses[0])(0, "", "put", "-", "/reads")
	backup := coppice("backup", "s3://"+store.Bucket+"/vault", "--backup-endpoint", vault.URL,
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	if err := backup.Start(); err != nil {
		t.Fatal(err)
	}
	<-reached
	run := runner(t, c.Addresses[0])
	run(5, "turned off", "gc")
	run(0, "a backup holds collection off", "status")
	if err := backup.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
	if signal == syscall.SIGHUP {
		killer := time.AfterFunc(5*time.Second, func() { _ = backup.Process.Kill() }) // The signal is ignored under nohup.
		defer killer.Stop()
	}
	for start := time.Now(); ; time.Sleep(time.Second) {
		out, err := coppice("gc").CombinedOutput()
		if err == nil {
			break
		}
		if time.Since(start) > 90*time.Second {
			t.Fatalf("long after the backup fell silent, coppice gc gives %v:\n%s", err, out)
		}
	}

	// One that was only stopped must not finish now.
	release()
	_ = backup.Process.Signal(syscall.SIGCONT)
	if err := backup.Wait(); err == nil {
		t.Error("the backup succeeded, though collection had resumed")
	}
	run(3, "no finished backup", "backup", "prune", "--keep", "1", "--settle", "1ms", "s3://"+store.Bucket+"/vault",
		"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
}
