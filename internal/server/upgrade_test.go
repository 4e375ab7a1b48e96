package server_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// startInFormat starts servers on an empty tree whose root names a format.
func startInFormat(t *testing.T, servers int, format byte) *servertest.Cluster {
	c, root := servertest.StartBlank(t, fakestore.Calm(), servers), commitlog.NewRoot()
	root.Store, root.OldFormat = server.LocationOf(c.Store.Config), format
	// The servers may exit before this has its answer. Each test waits for what they do.
	go func() { _ = server.InitAt(t.Context(), server.Dialer(), c.Addresses, root) }()
	return c
}

func TestEveryServerTakesWritesAsSoonAsOneHasUpgradedTheTree(t *testing.T) {
	t.Parallel()
	c := startInFormat(t, 3, 3)
	var clients []*client.Client
	for i := range c.Addresses {
		c.Await(i, (*api.ServerStatus).GetReady)
		clients = append(clients, c.Client(i))
	}
	for _, want := range []api.Code{api.Code_NEEDS_UPGRADE, api.Code_OK} {
		for i, tree := range clients {
			if _, err := tree.Mkdir(t.Context(), "/d", client.MkdirOptions{Parents: true}); api.CodeOf(err) != want {
				t.Errorf("server %d answers %v, want %v", i, err, want)
			}
		}
		if _, err := c.Node(2).Upgrade(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAServerExitsOnATreeOfALaterFormat(t *testing.T) {
	t.Parallel()
	if err := startInFormat(t, 1, commitlog.Format+1).Exit(0); api.CodeOf(err) != api.Code_TOO_NEW {
		t.Errorf("it exits with %v", err)
	}
}
