package clustertest

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A gateway in front of the store answers with a redirect to a page of its own, as during maintenance
// or when it wants a login. That is no acknowledgement of the PUT, whatever the page says.
func TestAChunkWhosePutWasRedirectedIsNotTakenForStored(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	var redirecting atomic.Bool
	var store atomic.Pointer[url.URL]
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/notice":
			fmt.Fprintln(w, "<h1>Back soon</h1>")
		case redirecting.Load() && strings.Contains(r.URL.Path, "/data/"):
			_, _ = io.Copy(io.Discard, r.Body)
			http.Redirect(w, r, "/notice", http.StatusFound)
		default:
			httputil.NewSingleHostReverseProxy(store.Load()).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(gateway.Close)
	cluster := servertest.Start(t, 1)
	direct, err := url.Parse(cluster.Store.Config.Endpoints[0])
	ok(t, err)
	store.Store(direct)
	throughGateway := cluster.Store.Config
	throughGateway.Endpoints = []string{gateway.URL}
	signer, err := objstore.OpenS3(t.Context(), throughGateway)
	ok(t, err)
	cluster.Configure(0, func(_ int, cfg *server.NodeConfig) { cfg.Signer = signer })
	cluster.Restart(0)
	c := cluster.Client()

	data := random(1 << 20)
	must(t)(c.Put(t.Context(), "/before", data, client.PutOptions{}))
	wantFile(t, c, "/before", data)

	before := storedData(t, cluster)
	redirecting.Store(true)
	version, err := c.Put(within(t, 20*time.Second), "/during", data, client.PutOptions{})
	redirecting.Store(false)
	if err != nil {
		return // It was not acknowledged.
	}
	got, _, err := c.ReadFile(within(t, 10*time.Second), "/during")
	if !bytes.Equal(got, data) {
		t.Fatalf("the file was acknowledged in version %d, but the store got %d bytes of it, and a read gives: %v", version, storedData(t, cluster)-before, err)
	}
}
