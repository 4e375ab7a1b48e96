package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/cluster"
)

// defaultRestartTimeout is far more than a start needs, which does not grow with the tree.
const defaultRestartTimeout = 2 * time.Minute

// canRestart reports whether restart has a way to reach the servers' processes.
func (t *Target) canRestart() bool { return t.own || t.restartCommand != "" }

// restart kills every server before it starts any, and waits until the tree can be read again.
// Servers pass recent objects to one another from memory, and keep some on their disks. So as long
// as one of them has anything from the load, an audit does not show that this reached the store.
func (t *Target) restart(ctx context.Context) error {
	if !t.own {
		return t.restartByCommand(ctx)
	}
	if err := t.killAndStart(dropPacks); err != nil {
		return err
	}
	for _, p := range t.cluster.Servers() {
		if err := t.cluster.AwaitReady(ctx, p); err != nil {
			return fmt.Errorf("the tree did not come back: %w", err)
		}
	}
	return nil
}

// killAndStart is for a cluster of our own, whose servers all stay down until meanwhile has returned.
func (t *Target) killAndStart(meanwhile func([]*cluster.Process) error) error {
	// A server that crashed during the run would otherwise be started again unnoticed.
	if err := t.Crashed(); err != nil {
		return err
	}
	servers := t.cluster.Servers()
	for _, p := range servers {
		p.Pause() // None may tidy up because it sees another die.
	}
	for _, p := range servers {
		p.Kill()
	}
	if err := meanwhile(servers); err != nil {
		return err
	}
	for _, p := range servers {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

func dropPacks(servers []*cluster.Process) error {
	for _, p := range servers {
		if err := os.RemoveAll(filepath.Join(p.Data, "packs")); err != nil {
			return err
		}
	}
	return nil
}

func (t *Target) restartByCommand(ctx context.Context) error {
	// The output is not captured, since the servers that the command starts would hold the pipe open.
	if err := exec.CommandContext(ctx, "sh", "-c", t.restartCommand).Run(); err != nil {
		return fmt.Errorf("--restart-command: %w", err)
	}
	for {
		err := statRoot(ctx, t.client)
		if err == nil {
			return nil
		}
		if !retry.Sleep(ctx, time.Second) {
			return fmt.Errorf("the tree did not come back: %w", err)
		}
	}
}

func statRoot(ctx context.Context, config client.Config) error {
	c, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Stat(ctx, "/")
	return err
}
