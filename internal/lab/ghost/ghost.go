//go:build linux

package ghost

import (
	"context"
	"log/slog"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/frontend/mount"
)

// farewell is how long Stop waits for the last finishes.
const farewell = 30 * time.Second

// Config describes a ghost. The switches are those of mount.Config.
type Config struct {
	Client               client.Config
	Spool                string
	Logger               *slog.Logger
	AllowOther, NoLeases bool
}

// Ghost is one mount of the whole tree. It is safe for concurrent use.
type Ghost struct {
	handlers   *mount.Handlers
	quick      fusedev.Quick
	client     *client.Client
	gate       *gate
	allowOther bool
	owner      fuse.Owner
	names      names
}

// Start returns once the ghost can be used. The context bounds only that.
func Start(ctx context.Context, config Config) (*Ghost, error) {
	g := &Ghost{gate: newGate(), allowOther: config.AllowOther, owner: *fuse.CurrentOwner()}
	var err error
	g.client, err = client.DialInternal(ctx, config.Client, g.gate.install)
	if err != nil {
		return nil, err
	}
	// A ghost's close makes its RELEASE before it returns, so there is never a queue to drain.
	device := fusedev.WithoutKernel(fuse.CAP_DIRECT_IO_ALLOW_MMAP, func() {})
	g.handlers, err = mount.StartHandlers(ctx, mount.Config{
		Client: g.client, Spool: config.Spool, Logger: config.Logger, AllowOther: config.AllowOther, NoLeases: config.NoLeases,
		SystemCall: g.names.systemCall,
	}, device)
	if err != nil {
		_ = g.client.Close() // It never fails.
		return nil, err
	}
	g.quick = g.handlers.RawFileSystem.(fusedev.Quick)
	g.names.start(g.handlers.Forget)
	return g, nil
}

// Stop unmounts. No call may be under way.
func (g *Ghost) Stop() {
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	_ = g.handlers.Settle(ctx) // Whatever is not finished by then stays so.
	g.handlers.Stop()
	_ = g.client.Close() // It never fails.
}

// Kill ends the mount without a word to any server. Calls that are under way fail.
func (g *Ghost) Kill() {
	g.gate.cut()
	_ = g.client.Close() // It never fails.
	g.handlers.Stop()
}

// Pause has the mount take no request, and send and hear nothing, until Resume. Its timers go on.
func (g *Ghost) Pause() { g.gate.shut() }

// Resume undoes Pause.
func (g *Ghost) Resume() { g.gate.open() }
