package admin

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

type (
	// HeldLease is a write lease, a pin, or the lease of one client's locks.
	HeldLease = api.HeldLease
	// LeaseFilter selects leases by their token's name, by their id, or by both.
	LeaseFilter = api.LeaseFilter
)

// Leases returns the leases that match, whoever holds them. It needs the admin right on "/".
func (c Client) Leases(ctx context.Context, filter *LeaseFilter) (leases []*HeldLease, err error) {
	err = c.conn.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		leases = nil
		stream, err := api.NewLeasesClient(conn).ListLeases(ctx, filter)
		if err != nil {
			return err
		}
		for {
			lease, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return err
			}
			leases = append(leases, lease)
		}
	})
	return leases, err
}

// DropLeases ends the leases that match, and returns how many its last attempt found. It needs the admin right on "/".
func (c Client) DropLeases(ctx context.Context, filter *LeaseFilter) (uint64, error) {
	dropped, err := change(ctx, c.conn, api.NewLeasesClient, api.LeasesClient.DropLeases, filter)
	return dropped.GetCount(), err
}
