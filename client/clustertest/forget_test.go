package clustertest

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// memory makes a cluster forget outcomes on demand. A short memory would also forget them in a stall.
type memory struct{ extraAge atomic.Int64 }

func (m *memory) use(_ int, cfg *server.NodeConfig) {
	cfg.Commit.CheckpointEvery = 100 * time.Millisecond
	cfg.Commit.ExtraAge = func() time.Duration { return time.Duration(m.extraAge.Load()) }
}

// forget keeps the cluster busy until it has forgotten the outcomes of all earlier writes.
func (m *memory) forget(t *testing.T, cluster *servertest.Cluster) {
	c, ctx := cluster.Client(), within(t, time.Minute)
	since := must(t)(c.Put(ctx, "/other work", nil, client.PutOptions{Replace: true}))
	conn, err := cluster.Config(cluster.Admin).Connect(cluster.Addresses[0])
	ok(t, err)
	defer conn.Close()
	session, err := api.NewTreeClient(conn).Session(ctx)
	ok(t, err)
	m.extraAge.Store(int64(time.Hour))
	defer m.extraAge.Store(0)
	update := &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: "/other work"}}}
	for i := 1; ; i++ {
		write := &api.Write{Client: random(i + api.ClientSize)[:api.ClientSize], Sequence: uint64(i), Since: since, Ops: []*api.Op{update}}
		ok(t, session.Send(&api.Requests{Requests: []*api.Request{{Id: uint64(i), Request: &api.Request_Write{Write: write}}}}))
		var frame *api.Responses
		for len(frame.GetResponses()) == 0 {
			frame, err = session.Recv()
			ok(t, err)
		}
		if frame.GetResponses()[0].GetOutcome().GetStale() {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
