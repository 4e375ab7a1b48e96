package cluster

import (
	"context"
	"regexp"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/lab/relay"
)

var relayReady = regexp.MustCompile(relay.Ready)

// front returns the address by which others are to know a server. With an RTT, it starts a relay there.
func (c *Cluster) front(ctx context.Context, listen string) (string, error) {
	if c.config.Front != nil {
		return c.config.Front(listen), nil
	}
	if c.config.RTT == 0 {
		return listen, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	address, err := c.ports.take()
	if err != nil {
		return "", err
	}
	p := c.describe("relay", "relay-"+listen, "relay", "--rtt", c.config.RTT.String(), address, listen)
	if err := p.Start(); err != nil {
		return "", err
	}
	c.relays = append(c.relays, p)
	_, err = p.AwaitLog(ctx, relayReady)
	return address, err
}

// Relays returns the processes that delay the servers' traffic.
func (c *Cluster) Relays() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.relays)
}

// RelayCPU is the processor time that they have taken.
func (c *Cluster) RelayCPU() (sum time.Duration) {
	for _, p := range c.Relays() {
		sum += p.CPU()
	}
	return sum
}
