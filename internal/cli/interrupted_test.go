package cli_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// trap is a request that the store carries out, and does not answer.
type trap struct {
	request *regexp.Regexp
	sprung  chan struct{}
}

// Each command is interrupted when the store has just carried out a write of its own.
func TestAnInterruptedCommandDoesNotSayThatNothingHappened(t *testing.T) {
	t.Parallel()
	store := fakestoretest.Start(t, fakestore.Calm()).Config
	target, err := url.Parse(store.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	var armed atomic.Pointer[trap]
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := r.Method + " " + r.URL.Path
		if r.Method == http.MethodPost { // A delete has its keys in its body.
			keys, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(keys))
			request += string(keys)
		}
		trap := armed.Load()
		if trap == nil || !trap.request.MatchString(request) {
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		select {
		case trap.sprung <- struct{}{}:
		default:
		}
		<-r.Context().Done()
	}))
	t.Cleanup(gate.Close)
	store.Endpoints = []string{gate.URL}
	c := servertest.Start(t, 1, servertest.On(t, store), func(_ int, cfg *server.NodeConfig) { cfg.Commit.CheckpointEvery = 50 * time.Millisecond })
	flags := []string{"--store-endpoint", gate.URL, "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey}
	interrupt := func(request string, args ...string) {
		t.Helper()
		trap := &trap{regexp.MustCompile(request), make(chan struct{}, 1)}
		armed.Store(trap)
		defer armed.Store(nil)
		var out bytes.Buffer
		cmd := exec.CommandContext(t.Context(), "coppice", slices.Concat(args, flags)...)
		cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+c.Addresses[0])
		cmd.Stdout, cmd.Stderr = &out, &out
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() { ended <- cmd.Wait() }()
		select {
		case <-trap.sprung:
			_ = cmd.Process.Signal(os.Interrupt)
			<-ended
		case <-ended:
		}
		if code := cmd.ProcessState.ExitCode(); code != 8 {
			t.Errorf("%s exits with %d:\n%s", args[:2], code, &out)
		}
	}
	bucket := "s3://" + store.Bucket + "/"
	run := runner(t, c.Addresses[0])
	if _, err := c.Client().Put(t.Context(), "/reads", make([]byte, 100_000), client.PutOptions{}); err != nil {
		t.Fatal(err)
	}

	interrupt("PUT .*/backups/", "backup", bucket+"vault", "--settle", "1ms")
	run(0, "were there already", slices.Concat([]string{"backup", bucket + "vault", "--settle", "1ms"}, flags)...)
	interrupt("(?s)POST .*/backups/", "backup", "prune", bucket+"vault", "--keep", "1", "--settle", "1ms")

	s3 := fakestoretest.Open(t, store)
	for chunk, err := range s3.List(t.Context(), "data/", "") {
		if err != nil {
			t.Fatal(err)
		}
		if err := s3.Delete(t.Context(), chunk.Key); err != nil {
			t.Fatal(err)
		}
	}
	interrupt("PUT .*/data/", "fsck", "--repair-from", bucket+"vault", "--store", bucket+store.Prefix, "--visibility-timeout", "100ms")

	c.Kill(0)
	c.Wipe(0)
	c.Restart(0)
	interrupt("PUT .*/stop-", "recover", "--peers", c.Addresses[0], "--settle", "10ms", "--store", bucket+store.Prefix)

	store.Prefix = "fresh"
	c.Kill(0)
	c.Configure(0, servertest.On(t, store))
	c.Restart(0)
	interrupt("PUT .*/stop-", "backup", "restore", bucket+"vault", "--settle", "1ms", "--peers", c.Addresses[0], "--store", bucket+"fresh")
}
