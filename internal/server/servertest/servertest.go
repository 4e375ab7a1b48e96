// Package servertest runs a cluster inside a test's process, on real sockets and disks.
package servertest

import (
	"context"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/lab/ports"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// tick makes a leader outlast a stall of 2 s, or a busy machine would hold elections that no test asked for.
// One that is killed is replaced without any timeout.
const tick = 120 * time.Millisecond

// Cluster is a running store and its servers. It stops when the test ends.
type Cluster struct {
	Addresses []string
	Store     fakestoretest.Store
	Keys      *access.Keys // nil unless it was started WithKeys
	Admin     string       // the first token, if there are keys
	t         testing.TB
	nodes     []*node
	ports     ports.Set
}

type node struct {
	cfg    server.NodeConfig
	live   *server.Node
	stop   func()
	done   <-chan error
	memory memory
}

// memory is that of a server's machine, which outlasts the server.
type memory struct{ memo []byte }

func (m *memory) Read(string) []byte          { return m.memo }
func (m *memory) Write(_ string, memo []byte) { m.memo = memo }
func (m *memory) Close()                      {}

// Option changes the configuration of the i-th server.
type Option func(i int, cfg *server.NodeConfig)

// RealTick gives the register the timeouts that it has in production. It is for tests of failures, which must bear any election.
func RealTick(_ int, cfg *server.NodeConfig) { cfg.Tick = 0 }

// WithKeys turns tokens and TLS on. Client then acts as the admin.
func WithKeys(t testing.TB) Option {
	t.Helper()
	return With(access.NewKeys())
}

// With gives every server these keys.
func With(keys *access.Keys) Option {
	return func(_ int, cfg *server.NodeConfig) { cfg.Keys, cfg.Dial = keys, server.Dialer(keys.DialOptions()...) }
}

// Start runs n servers with an empty tree on the calm store.
func Start(t testing.TB, n int, options ...Option) *Cluster {
	t.Helper()
	return StartOn(t, fakestore.Calm(), n, options...)
}

// StartOn is Start on a store with these faults.
func StartOn(t testing.TB, faults fakestore.Faults, n int, options ...Option) *Cluster {
	t.Helper()
	c := StartBlank(t, faults, n, options...)
	if err := server.Init(t.Context(), server.Dialer(c.Keys.DialOptions()...), c.Addresses); err != nil {
		t.Fatal(err)
	}
	for i := range n {
		c.Await(i, (*api.ServerStatus).GetReady)
	}
	return c
}

// StartBlank is StartOn, but makes no tree.
func StartBlank(t testing.TB, faults fakestore.Faults, n int, options ...Option) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("-short leaves out real servers")
	}
	c := &Cluster{Store: fakestoretest.Start(t, faults), t: t}
	t.Cleanup(c.ports.Release)
	var listeners []net.Listener
	for range n {
		l := c.listenAnywhere()
		listeners, c.Addresses = append(listeners, l), append(c.Addresses, l.Addr().String())
	}
	for i, l := range listeners {
		cfg := server.NodeConfig{Dir: t.TempDir(), Tick: tick, Config: server.Config{
			Address: c.Addresses[i], Peers: c.Addresses, Dial: server.Dialer(), CacheBytes: 256 << 20,
			// A write that is under way when an ended token is cut off has an unknown outcome. A slow test must not meet that unasked.
			TokenLimits: access.Limits{Linger: time.Hour},
			Owns:        func(bucket, _ string) bool { return bucket == c.Store.Config.Bucket },
		}}
		cfg.Collect.Miscounted = func(err error) { t.Error(err) }
		On(t, c.Store.Config)(i, &cfg)
		for _, option := range options {
			option(i, &cfg)
		}
		c.nodes = append(c.nodes, &node{cfg: cfg})
		c.serve(i, l)
		t.Cleanup(func() { c.Kill(i) })
	}
	if c.Keys = c.nodes[0].cfg.Keys; c.Keys != nil {
		c.Admin = c.Keys.First().Bearer()
	}
	return c
}

// AddServer starts one more server like the first, blank and not yet a member, and returns its index.
func (c *Cluster) AddServer() int { return c.add(false) }

// AddFollower is AddServer for one that serves without ever being a member.
func (c *Cluster) AddFollower() int { return c.add(true) }

func (c *Cluster) add(follow bool) int {
	i, l, cfg := len(c.nodes), c.listenAnywhere(), c.nodes[0].cfg
	cfg.Follow = follow
	cfg.Address, cfg.Dir, cfg.Peers = l.Addr().String(), c.t.TempDir(), slices.Clone(c.Addresses)
	c.nodes, c.Addresses = append(c.nodes, &node{cfg: cfg}), append(c.Addresses, cfg.Address)
	c.serve(i, l)
	c.t.Cleanup(func() { c.Kill(i) })
	return i
}

// listenAnywhere listens on a port that stays the cluster's while its server is down.
func (c *Cluster) listenAnywhere() net.Listener {
	address, err := c.ports.Any()
	if err != nil {
		c.t.Fatal(err)
	}
	return c.listen(address)
}

func (c *Cluster) listen(address string) net.Listener {
	l, err := ports.Listen(address)
	if err != nil {
		c.t.Fatal(err)
	}
	return l
}

func (c *Cluster) serve(i int, l net.Listener) {
	n := c.nodes[i]
	n.cfg.Memory = &n.memory
	live, err := server.NewNode(n.cfg)
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- live.Serve(ctx, l) }()
	n.live, n.stop = live, func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Errorf("server %d: %v", i, err)
		}
	}
	n.done = done
}

// Exit waits for a server to stop by itself, and returns why it did.
func (c *Cluster) Exit(i int) error {
	n := c.nodes[i]
	err := <-n.done
	n.live = nil
	return err
}

// Configure changes the configuration that a server has from its next start.
func (c *Cluster) Configure(i int, option Option) { option(i, &c.nodes[i].cfg) }

// On gives a server this store.
func On(t testing.TB, store objstore.S3Config) Option {
	return func(_ int, cfg *server.NodeConfig) {
		s3 := fakestoretest.Open(t, store)
		cfg.Store, cfg.Signer, cfg.StoreTime, cfg.LastLeap = s3, s3, s3.Time, s3.LastLeap
		cfg.Location = server.LocationOf(store)
	}
}

// Importing returns an OpenSource under which every bucket has the objects of one store.
func Importing(bucket objstore.Store) func(context.Context, *api.ImportRequest) (objstore.Source, error) {
	return func(context.Context, *api.ImportRequest) (objstore.Source, error) {
		return objstore.Source{List: objstore.Retry(bucket).List}, nil
	}
}

// Kill stops a server as a crash would, if it is running.
func (c *Cluster) Kill(i int) {
	if n := c.nodes[i]; n.live != nil {
		n.stop()
		n.live = nil
	}
}

// Wipe empties the disk of a server that is not running.
func (c *Cluster) Wipe(i int) {
	if err := os.RemoveAll(c.nodes[i].cfg.Dir); err != nil {
		c.t.Fatal(err)
	}
}

// Snapshot copies a server's disk. Restore kills the server, and puts that copy back.
func (c *Cluster) Snapshot(i int) (restore func()) {
	copied := c.t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(c.nodes[i].cfg.Dir)); err != nil {
		c.t.Fatal(err)
	}
	return func() {
		c.Kill(i)
		c.nodes[i].cfg.Dir = copied
	}
}

// Restart starts a server again, with nothing cached.
func (c *Cluster) Restart(i int) {
	c.Kill(i)
	c.serve(i, c.listen(c.Addresses[i]))
}

// Node returns a server, or nil while it is not running.
func (c *Cluster) Node(i int) *server.Node { return c.nodes[i].live }

// Status returns what a running server says of itself.
func (c *Cluster) Status(i int) *api.ServerStatus {
	status, _ := c.Node(i).Status(c.t.Context(), nil)
	return status
}

// Await returns once a running server's status satisfies ok.
func (c *Cluster) Await(i int, ok func(*api.ServerStatus) bool) {
	for !ok(c.Status(i)) {
		time.Sleep(2 * time.Millisecond)
	}
}

// Committer waits until a server commits, and returns which.
func (c *Cluster) Committer() int {
	for i := 0; ; i = (i + 1) % len(c.nodes) {
		if c.Node(i) != nil && c.Status(i).GetCommitting() {
			return i
		}
		time.Sleep(time.Millisecond)
	}
}

// Config says how to reach the cluster with a token.
func (c *Cluster) Config(token string) client.Config {
	return client.Config{Servers: c.Addresses, Token: token, TLS: c.Keys.ClientTLS()}
}

// Client connects to the given servers and no others or, if none is given, to any.
func (c *Cluster) Client(servers ...int) *client.Client {
	cfg := c.Config(c.Admin)
	if len(servers) > 0 {
		cfg.Servers, cfg.NoDiscovery = nil, true
		for _, i := range servers {
			cfg.Servers = append(cfg.Servers, c.Addresses[i])
		}
	}
	cl, err := client.Dial(c.t.Context(), cfg)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { cl.Close() })
	return cl
}
