package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Status asks the server that the client is connected to. It needs no quorum.
func (c Client) Status(ctx context.Context) (*api.ServerStatus, error) {
	return conn.Unary(ctx, c.conn, api.NewAdminClient, api.AdminClient.Status, &api.StatusRequest{})
}

// Status asks one given server, once, and waits at most Timeout.
func (c Servers) Status(ctx context.Context, address string) (*api.ServerStatus, error) {
	request := &api.StatusRequest{}
	return unaryAt(ctx, c.at(address), api.NewAdminClient, api.AdminClient.Status, request)
}

// Report is one server's answer to a survey, or why it gave none.
type Report struct {
	Address string
	Status  *api.ServerStatus
	Err     error
}

// Survey asks all of Servers for their status, and then the others that they tell of.
func (c Servers) Survey(ctx context.Context) []Report {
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

func (c Servers) survey(ctx context.Context, addresses []string) []Report {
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

const reportTimeout = 5 * time.Second

// ReportFailedSaves has the servers show a report to administrators, in their status. It fails only if none took it.
// Servers forget reports when they restart, so repeat it while its Count is not 0, and once more when it is.
func (c Client) ReportFailedSaves(ctx context.Context, report *api.FailedSaves) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	config := c.conn.Options()
	connect := func(address string) (*grpc.ClientConn, error) { return config.Connect(address) }
	errs := make([]error, len(config.Servers)+1)
	var group sync.WaitGroup
	for i, address := range config.Servers {
		at := server{address: address, timeout: config.Timeout, connect: connect}
		group.Go(func() {
			_, errs[i] = unaryAt(ctx, at, api.NewAdminClient, api.AdminClient.ReportFailedSaves, report)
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
