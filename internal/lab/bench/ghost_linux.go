package bench

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/ghost"
)

// ghostCalls is a mount without FUSE.
type ghostCalls struct{ ghost *ghost.Ghost }

// startGhost takes those of a mount's flags that are in ghostFlags.
func startGhost(ctx context.Context, config client.Config, spool string, flags []string) (*life, error) {
	config.Timeout = 0 // A mount waits through an outage.
	g, err := ghost.Start(ctx, ghost.Config{
		Client: config, Spool: spool, Logger: slog.New(slog.DiscardHandler),
		AllowOther: slices.Contains(flags, "--allow-other"), NoLeases: slices.Contains(flags, "--no-leases"),
	})
	if err != nil {
		return nil, err
	}
	return &life{calls: ghostCalls{g}, victim: g}, nil
}

func (g ghostCalls) Mkdir(_ context.Context, path string) error {
	return fromErrno(g.ghost.Mkdir(path))
}

func (g ghostCalls) Rename(_ context.Context, from, to string) error {
	return fromErrno(g.ghost.Rename(from, to))
}

func (g ghostCalls) Stat(_ context.Context, path string) (*api.Entry, error) {
	attr, err := g.ghost.Stat(path)
	if err != nil {
		return nil, fromErrno(err)
	}
	return entryOf(attr.IsRegular(), attr.Size), nil
}

func (g ghostCalls) Read(_ context.Context, path string) ([]byte, error) {
	file, err := g.ghost.Open(path)
	if err != nil {
		return nil, fromErrno(err)
	}
	data, err := file.ReadAll()
	return data, fromErrno(errors.Join(err, file.Close()))
}

func (g ghostCalls) create(path string, body []byte, whileOpen func()) error {
	file, err := g.ghost.Create(path)
	if err != nil {
		return fromErrno(err)
	}
	err = file.Write(body)
	whileOpen()
	return fromClose(err, file.Close())
}
