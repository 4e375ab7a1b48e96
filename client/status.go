package client

import (
	"context"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Status asks the server that the client is connected to. It needs no quorum.
func (c *Client) Status(ctx context.Context) (*ServerStatus, error) {
	return conn.Unary(ctx, c.conn, api.NewAdminClient, api.AdminClient.Status, &api.StatusRequest{})
}

// Status asks one given server, once, and waits at most Timeout.
func (c Config) Status(ctx context.Context, address string) (*ServerStatus, error) {
	return unaryAt(ctx, c, address, api.NewAdminClient, api.AdminClient.Status, &api.StatusRequest{})
}

// Report is one server's answer to a survey, or why it gave none.
type Report struct {
	Address string
	Status  *ServerStatus
	Err     error
}

// Survey asks all of Servers for their status, and then the others that they tell of.
func (c Config) Survey(ctx context.Context) []Report {
	known := slices.Clone(c.Servers)
	reports := c.survey(ctx, known)
	for _, report := range reports {
		if report.Status != nil {
			known = append(known, report.Status.Address) // it may go by two names
		}
	}
	var others []string
	for _, report := range reports {
		for _, address := range report.Status.GetServers() {
			if !c.NoDiscovery && len(known) < conn.MaxServers && !slices.Contains(known, address) {
				known, others = append(known, address), append(others, address)
			}
		}
	}
	return append(reports, c.survey(ctx, others)...)
}

func (c Config) survey(ctx context.Context, addresses []string) []Report {
	reports := make([]Report, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() {
			status, err := c.Status(ctx, address)
			reports[i] = Report{Address: address, Status: status, Err: err}
		})
	}
	group.Wait()
	return reports
}
