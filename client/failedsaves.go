package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

const reportTimeout = 5 * time.Second

// ReportFailedSaves has the servers show a report to administrators, in their status. It fails only if none took it.
// Servers forget reports when they restart, so repeat it while its Count is not 0, and once more when it is.
func (c *Client) ReportFailedSaves(ctx context.Context, report *api.FailedSaves) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	config := c.config
	errs := make([]error, len(config.Servers)+1)
	var group sync.WaitGroup
	for i, address := range config.Servers {
		group.Go(func() {
			_, errs[i] = unaryAt(ctx, config, address, api.NewAdminClient, api.AdminClient.ReportFailedSaves, report)
		})
	}
	// The client may have moved on to a server that it discovered.
	_, errs[len(config.Servers)] = conn.Unary(ctx, c.conn, api.NewAdminClient, api.AdminClient.ReportFailedSaves, report)
	group.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return errs[0]
}
