// Package registertest runs real register nodes on a network and disks that
// are held in memory and can be made to fail. It is meant for a
// testing/synctest bubble, where its delays take no time.
package registertest

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/internal/register"
)

// Cluster is a set of machines, each with a disk, that nodes can run on.
type Cluster struct {
	*Network
	Logger *slog.Logger // for the nodes started from now on
	// Formats are for those too, by address.
	Formats map[string]register.Formats
	// Lacks names a method that such a node does not offer, as if it were of an older release.
	Lacks map[string]string

	t     testing.TB
	seed  uint64
	peers []string

	mu      sync.Mutex
	disks   map[string]*Disk
	running map[string]process
}

type process struct {
	host *Host
	node *register.Node
}

// NewCluster starts a blank node at each address. All stops when the test ends.
func NewCluster(t testing.TB, seed uint64, addresses ...string) *Cluster {
	c := &Cluster{
		Network: NewNetwork(seed),
		Logger:  slog.New(slog.DiscardHandler),
		t:       t,
		seed:    seed,
		peers:   addresses,
		disks:   make(map[string]*Disk),
		running: make(map[string]process),
	}
	t.Cleanup(c.Close)
	for _, address := range addresses {
		c.Boot(address)
	}
	return c
}

// Init makes a register of the cluster's first nodes.
func (c *Cluster) Init(value []byte) error {
	return register.Init(c.t.Context(), c.Start("operator").Dial, c.peers, value)
}

// Disk returns the disk of the machine at an address.
func (c *Cluster) Disk(address string) *Disk {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.disks[address] == nil {
		c.disks[address] = NewDisk(c.seed + uint64(len(c.disks)))
	}
	return c.disks[address]
}

// Node returns the node that runs at an address, or nil.
func (c *Cluster) Node(address string) *register.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running[address].node
}

// Boot starts a node on the disk at an address, unless one is running there.
func (c *Cluster) Boot(address string) {
	disk := c.Disk(address)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[address].node != nil {
		return
	}
	host := c.Start(address)
	node, err := register.Open(register.Config{
		Disk:    disk.Mount(host.Context()),
		Memory:  disk.Memory(host.Context()),
		Address: address,
		Peers:   c.peers,
		Dial:    host.Dial,
		Formats: c.Formats[address],
		Logger:  c.Logger.With("node", address),
	})
	if err != nil {
		c.t.Error(err)
		return
	}
	node.Attach(host)
	host.methods.Delete(c.Lacks[address])
	go func() { _ = node.Run(host.Context()) }()
	c.running[address] = process{host, node}
}

// Crash cuts the power of the nodes at the addresses.
func (c *Cluster) Crash(addresses ...string) {
	c.Kill(addresses...)
	for _, address := range addresses {
		c.Disk(address).SetMemo(nil)
	}
}

// Kill ends the processes of the nodes at the addresses. Their machines keep their memory.
func (c *Cluster) Kill(addresses ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, address := range addresses {
		if p := c.running[address]; p.node != nil {
			p.host.Kill()
			_ = p.node.Close()
			delete(c.running, address)
		}
	}
}

// Remote returns the register as seen from a host that is not a member.
func (c *Cluster) Remote(address string) *register.Remote {
	r := register.NewRemote(register.RemoteConfig{Peers: c.peers, Dial: c.Start(address).Dial})
	c.t.Cleanup(func() { _ = r.Close() })
	return r
}
