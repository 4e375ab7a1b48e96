package clustertest

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestALaterWriteFollowsAllThatLeadThoughOneOfThemIsRefused(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 3).Client(), t.Context()
	for round := range 12 {
		refused := round % 4 // The fourth is none.
		var ops []*api.Op
		for i := range 3 {
			path := fmt.Sprintf("/%d-%d", round, i)
			if i == refused {
				path = "/missing" + path
			}
			ops = append(ops, &api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path}}})
		}
		queued, ended := make(chan struct{}), make(chan []error, 1)
		go func() { ended <- c.Internal().Conn.Lead(ctx, ops, sync.OnceFunc(func() { close(queued) })) }()
		<-queued
		version, err := c.Put(ctx, fmt.Sprint("/done", round), nil, client.PutOptions{})
		ok(t, err)
		for i, failure := range <-ended {
			_, err := c.At(version).Stat(ctx, ops[i].GetMkdir().GetPath())
			if errors.Is(failure, client.ErrNotFound) != (i == refused) || (err != nil) != (i == refused) {
				t.Fatalf("round %d: operation %d gave %v, and the later version %v", round, i, failure, err)
			}
		}
	}
}

func TestALaterWriteFollowsOneThatLeadsThoughTheClaimLeaseHasEnded(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	c, other := cluster.Client(), cluster.Client()
	for round := range 10 {
		_, err := c.Internal().Conn.JoinLease(ctx)
		ok(t, err)
		leases, err := admin.Of(other).Leases(ctx, &admin.LeaseFilter{})
		ok(t, err)
		for _, each := range leases {
			ok(t, second(admin.Of(other).DropLeases(ctx, &admin.LeaseFilter{Id: each.GetId()})))
		}
		path, queued, ended := fmt.Sprint("/", round), make(chan struct{}), make(chan error, 1)
		first := conn.Request{
			Ops:    []*api.Op{{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path}}}},
			Queued: sync.OnceFunc(func() { close(queued) }),
		}
		go func() { ended <- second(c.Internal().Conn.Do(ctx, first)) }()
		<-queued
		ok(t, errors.Join(second(c.Put(ctx, path+"/f", nil, client.PutOptions{})), <-ended))
	}
}
