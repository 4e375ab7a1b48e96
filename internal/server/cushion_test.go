package server_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// rewriter is a cluster in which the token "mine" may write beneath /mine, which has a quota of 4 MiB.
type rewriter struct {
	*servertest.Cluster
	t       *testing.T
	bearer  string           // This is the last token that was made.
	clients []*client.Client // There is one at each server. All but the first have a child of that token.
}

func startRewriter(t *testing.T, servers int, options ...servertest.Option) *rewriter {
	r := &rewriter{t: t, Cluster: servertest.Start(t, servers, append(options, servertest.RealTick, servertest.WithKeys(t))...)}
	maker := r.Client()
	do(t, maker, "mkdir /mine")
	_, err := maker.SetQuota(t.Context(), "/mine", client.Quota{Bytes: 4 << 20})
	must(t, err)
	rights := admin.TokenOptions{Grants: []*admin.Grant{{Path: "/mine/run", Read: true, Write: true, Delete: true}}}
	for i, name := range []string{"mine", "child", "grandchild"}[:servers] {
		credential, err := admin.Of(maker).CreateToken(t.Context(), name, rights)
		must(t, err)
		r.bearer = credential.Bearer()
		config := r.Config(r.bearer)
		config.Servers, config.NoDiscovery, config.NoRetryOverloaded = r.Addresses[i:i+1], true, true
		c, err := client.Dial(t.Context(), config)
		must(t, err)
		t.Cleanup(func() { c.Close() })
		r.clients, maker = append(r.clients, c), c
	}
	return r
}

func (r *rewriter) put(c *client.Client, path string, size int) error {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	_, err := c.Put(r.t.Context(), path, data, client.PutOptions{Parents: true, Replace: true})
	return err
}

// rewrite has the clients take turns at one file.
func (r *rewriter) rewrite(times, size int) error {
	for i := range times {
		if err := r.put(r.clients[i%len(r.clients)], "/mine/run/f", size); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewriter) bytes(prefix string) int64 {
	usage, err := r.Store.Control.Usage(r.t.Context(), r.Store.Config.Prefix+prefix)
	must(r.t, err)
	return usage.Bytes
}

func (r *rewriter) await(what string, done func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("it never came about that", what)
		}
	}
}

func TestATokenThatFillsTheBucketWithinItsQuotaLeavesRoomForOthers(t *testing.T) {
	t.Parallel()
	r := startRewriter(t, 3)
	must(t, r.Store.Control.SetFaults(t.Context(), fakestore.Faults{Capacity: 100 << 20}))
	refused := func(size int) bool { return strings.Contains(fmt.Sprint(r.rewrite(3, size)), "token mine has of late") }
	r.await("its uploads are refused", func() bool { return refused(2 << 20) })
	r.await("its small writes are refused", func() bool { return refused(100) })
	r.await("the status names it", func() bool { return slices.Equal(r.Status(1).GetStore().GetRefusedTokens(), []string{"mine"}) })
	other := r.Client()
	r.await("another token writes", func() bool { return r.put(other, "/theirs", 3<<20) == nil })
	_, err := r.clients[0].Remove(t.Context(), "/mine/run/f", client.RemoveOptions{})
	must(t, err)

	must(t, r.Store.Control.SetFaults(t.Context(), fakestore.Calm()))
	r.await("it writes again in a larger bucket", func() bool { return r.rewrite(3, 2<<20) == nil })
}

// heldUpload holds the first PUT that it carries until it is released.
type heldUpload struct {
	once           sync.Once
	held, released chan struct{}
}

func (h *heldUpload) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Method == http.MethodPut {
		h.once.Do(func() { close(h.held) })
		<-h.released
	}
	return http.DefaultTransport.RoundTrip(req)
}

func TestAnUploadThatWasSignedBeforeTheRefusalDoesNotTakeTheWholeCushion(t *testing.T) {
	t.Parallel()
	r := startRewriter(t, 1)
	must(t, r.Store.Control.SetFaults(t.Context(), fakestore.Faults{Capacity: 48 << 20}))
	late := &heldUpload{held: make(chan struct{}), released: make(chan struct{})}
	config := r.Config(r.bearer)
	config.HTTPClient = &http.Client{Transport: late}
	config.NoRetryOverloaded = true
	slow, err := client.Dial(t.Context(), config)
	must(t, err)
	defer slow.Close()
	landed := make(chan error)
	go func() { landed <- r.put(slow, "/mine/run/late", 7<<20) }()
	<-late.held
	r.await("its uploads are refused", func() bool { return strings.Contains(fmt.Sprint(r.rewrite(1, 2<<20)), "token mine has of late") })
	close(late.released)
	t.Log("the late upload gives", <-landed)
	other := r.Client()
	r.await("another token writes", func() bool { return r.put(other, "/theirs", 5<<20) == nil })
}

func TestSmallRewritesGetACushionThatGoesWithTheirHistory(t *testing.T) {
	t.Parallel()
	r := startRewriter(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Trash, cfg.Collect.Every = time.Second, time.Second, -1
	})
	_, err := r.Client().SetQuota(t.Context(), "/mine", client.Quota{Bytes: 100_000})
	must(t, err)
	r.await("there is a cushion", func() bool {
		must(t, r.rewrite(1, 60_000))
		return r.bytes("reserve/") > 0
	})
	r.await("the cushion is gone", func() bool { return r.bytes("reserve/") == 0 })
}

func TestTheCushionGoesWhenTheTrashIsEmptied(t *testing.T) {
	t.Parallel()
	r := startRewriter(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.History, cfg.Collect.Every = time.Second, -1 })
	must(t, r.rewrite(10, 2<<20))
	r.await("there is a cushion", func() bool { return r.bytes("reserve/") > 0 })
	_, err := r.Client().EmptyAllTrash(t.Context())
	must(t, err)
	r.await("the cushion is gone", func() bool { return r.bytes("reserve/") == 0 })
}
