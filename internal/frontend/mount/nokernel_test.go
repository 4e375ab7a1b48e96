//go:build linux

package mount

import (
	"context"
	"log/slog"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/lab/onefile"
)

func newStage(t *testing.T) *onefile.Stage {
	return onefile.NewStage(t, func(ctx context.Context, c *client.Client, spool string, drain func()) (onefile.Handlers, error) {
		config := Config{Client: c, Spool: spool, Logger: slog.New(slog.DiscardHandler)}
		return StartHandlers(ctx, config, fusedev.WithoutKernel(0, drain))
	})
}
