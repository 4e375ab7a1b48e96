// Package cluster runs a fake store and servers on loopback, each as a process
// of its own, and lets its caller harm them. The processes die with the caller.
//
// All that a cluster keeps is in one directory, on which it can be started again:
//
//	plan.json      its addresses, fixed at the first start
//	keys/          its secrets
//	cluster.json   the processes that were started
//	env            shell exports for a client
//	NAME/          a process's data
//	NAME.log       its output
package cluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

const (
	startWithin = 5 * time.Minute
	pollEvery   = 25 * time.Millisecond
)

// Config describes a cluster. Only Dir is required.
type Config struct {
	Dir     string
	Binary  string // the coppice program; by default, the one that is running
	Servers int    // by default 3
	// Members is how many servers are in the register, while the others follow.
	// By default it is 5 of 5, 1 of fewer than 3, and otherwise 3.
	Members int
	Port    int     // the first of consecutive ports; 0 for any that are free
	Store   string  // "hostile", the default, or "calm"
	Seed    uint64  // of the store's faults
	Ack     api.Ack // If it is empty, the tree keeps its rule.
	Tokens  bool    // the servers ask for one
	TLS     bool    // and speak TLS, which implies Tokens

	History, Trash time.Duration // 0 for the servers' defaults
	ServerCores    int           // confines each server to this many cores of its own
	ServerFlags    []string

	// RTT is added to each round trip with a server, by a relay in front of it. A cluster that has one cannot be
	// started again on its directory, since the relays take new ports.
	RTT time.Duration
	// Front takes the place of such a relay. It returns the address by which others are to know a server.
	Front func(listen string) string
	// Customize may change the Argv and Env of each process before it first starts.
	Customize func(*Process)
}

// Cluster is a running store and its servers. It is safe for concurrent use.
type Cluster struct {
	config Config
	plan   plan
	peers  []string // the members of the register
	store  *Process
	keys   *access.Keys // nil if the servers are open
	unlock func() error

	mu      sync.Mutex
	servers []*Process
	relays  []*Process
	ports   addresses
}

// Start starts a cluster, makes a tree unless the directory has one, and returns when all servers answer.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := newCluster(config)
	if err != nil {
		return nil, err
	}
	if c.unlock, err = lockDir(c.config.Dir); err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func newCluster(config Config) (c *Cluster, err error) {
	config.Servers, config.Store = cmp.Or(config.Servers, 3), cmp.Or(config.Store, "hostile")
	if config.Servers < 0 || config.Servers > maxServers {
		return nil, api.Errorf(api.Code_INVALID, "", "a cluster has 1 to %d servers", maxServers)
	}
	if _, err := fakestore.Named(config.Store); err != nil {
		return nil, api.Errorf(api.Code_INVALID, "", "%v", err)
	}
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if config.Binary == "" {
		config.Binary, err = os.Executable()
	}
	return &Cluster{config: config}, err
}

func (c *Cluster) start(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	c.unpublish()
	if c.plan, err = makePlan(c.config, &c.ports); err != nil {
		return err
	}
	if err := c.writeSecrets(); err != nil {
		return err
	}
	c.store = c.describeStore()
	if err := c.store.Start(); err != nil {
		return err
	}
	if err := await(ctx, c.store, func() error { _, err := c.Control().Faults(ctx); return err }); err != nil {
		return err
	}
	if err := c.startServers(ctx); err != nil {
		return err
	}
	if err := c.initialize(ctx); err != nil {
		return err
	}
	for _, p := range c.servers {
		if err := c.AwaitReady(ctx, p); err != nil {
			return err
		}
	}
	if err := c.upgrade(ctx); err != nil {
		return err
	}
	if c.config.Ack != "" {
		if err := c.command(ctx, "ack", string(c.config.Ack)); err != nil {
			return err
		}
	}
	return c.publish()
}

// upgrade raises a tree that an older release has left in the directory to the servers' format.
func (c *Cluster) upgrade(ctx context.Context) error {
	return await(ctx, c.servers[0], func() error {
		status, err := c.Status(ctx, c.servers[0])
		if err != nil || status.GetTreeFormat() >= status.GetWritesFormat() {
			return err
		}
		return c.command(ctx, "upgrade")
	})
}

// command runs the program as the cluster's administrator.
func (c *Cluster) command(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, c.config.Binary, args...)
	cmd.Env = append(environment(), c.Env()...)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("coppice %s: %w: %s", args[0], err, output)
	}
	return nil
}

func (c *Cluster) startServers(ctx context.Context) error {
	var addresses []string
	for _, s := range c.plan.Servers[:max(c.config.Servers, c.plan.Members)] {
		address, err := c.front(ctx, s.Listen)
		if err != nil {
			return err
		}
		addresses = append(addresses, address)
	}
	c.peers = addresses[:c.plan.Members]
	for i, address := range addresses {
		p := c.describeServer(fmt.Sprint("server", i), i, c.plan.Servers[i], address)
		c.servers = append(c.servers, p)
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

// initialize makes the tree once. Should the register be lost later, that must not be hidden by a new one.
func (c *Cluster) initialize(ctx context.Context) error {
	if c.plan.Initialized {
		return nil
	}
	for _, p := range c.servers {
		if err := await(ctx, p, func() error { _, err := c.Status(ctx, p); return err }); err != nil {
			return err
		}
	}
	if err := c.runInit(ctx); err != nil {
		return err
	}
	c.plan.Initialized = true
	return writeJSON(filepath.Join(c.config.Dir, planFile), c.plan)
}

// Servers returns the members of the register, and then the followers.
func (c *Cluster) Servers() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.servers)
}

// Store returns the process of the fake store.
func (c *Cluster) Store() *Process { return c.store }

// Control steers the fake store.
func (c *Cluster) Control() fakestore.Control { return fakestore.Control{Address: c.plan.Store} }

// Dir is where the cluster keeps its files.
func (c *Cluster) Dir() string { return c.config.Dir }

// Stop stops the servers, and then the store.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, p := range c.Servers() {
		stopping.Go(p.Stop)
	}
	stopping.Wait()
	for _, p := range c.Relays() {
		p.Kill()
	}
	if c.store != nil {
		c.store.Stop()
	}
	c.mu.Lock()
	c.ports.Release()
	c.mu.Unlock()
	if c.unlock != nil {
		c.unpublish()
		_ = c.unlock() // the lock ends with the process in any case
		c.unlock = nil
	}
}
