package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

// await polls until ready succeeds, and gives up at once if the process ends.
func await(ctx context.Context, p *Process, ready func() error) error {
	for {
		err := ready()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollEvery):
		case <-p.Exited():
			return fmt.Errorf("%s ended before it was ready:\n%s", p.Name, p.LogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%v): %w\n%s", p.Name, err, ctx.Err(), p.LogTail())
		}
	}
}

// AwaitReady waits until a server has loaded the tree and knows a committer.
func (c *Cluster) AwaitReady(ctx context.Context, p *Process) error {
	return await(ctx, p, func() error {
		status, err := c.Status(ctx, p)
		if err == nil && (!status.GetReady() || status.GetCommitter() == "") {
			return errors.New("it has not loaded the tree, or knows no committer")
		}
		return err
	})
}

// Status asks a server about itself, bypassing any proxy.
func (c *Cluster) Status(ctx context.Context, p *Process) (*api.ServerStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return admin.Servers(c.Client()).Status(ctx, p.Listen)
}

// Committer waits until a server that is not paused says that it commits.
// If several do, it is the one of the newest epoch.
func (c *Cluster) Committer(ctx context.Context) (*Process, error) {
	for {
		var committer *Process
		var epoch uint64
		for _, p := range c.Servers() {
			if !p.Running() {
				continue
			}
			if status, _ := c.Status(ctx, p); status.GetCommitting() && status.GetEpoch() >= epoch {
				committer, epoch = p, status.GetEpoch()
			}
		}
		if committer != nil {
			return committer, nil
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return nil, fmt.Errorf("no server commits: %w", ctx.Err())
		}
	}
}

// AddFollower starts one more server, with an empty disk and outside the
// register, and waits until it answers. It is not part of the plan.
func (c *Cluster) AddFollower(ctx context.Context) (*Process, error) {
	c.mu.Lock()
	ports, err := c.ports.forServer()
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	address, err := c.front(ctx, ports.Listen)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	_, port, _ := strings.Cut(ports.Listen, ":")
	name := "follower" + port
	p := c.describeServer(name, max(len(c.servers), len(c.plan.Servers)), ports, address)
	c.servers = append(c.servers, p)
	c.mu.Unlock()
	if err = errors.Join(p.Wipe(), p.Start()); err == nil {
		err = c.AwaitReady(ctx, p)
	}
	if err != nil {
		c.RemoveFollower(p)
		return nil, err
	}
	return p, nil
}

// RemoveFollower stops a follower for good, and deletes its data.
func (c *Cluster) RemoveFollower(p *Process) {
	p.Stop()
	_ = p.Wipe() // at worst a cache is left behind
	c.mu.Lock()
	defer c.mu.Unlock()
	c.servers = slices.DeleteFunc(c.servers, func(other *Process) bool { return other == p })
}
