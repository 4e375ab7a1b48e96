// Package recoverytest takes a test's tree back, by a recovery, while its clients go on running.
package recoverytest

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Undo restarts every server, calls change, and has a recovery undo all that was committed meanwhile.
func Undo(t testing.TB, c *servertest.Cluster, change func()) {
	t.Helper()
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, store := t.Context(), fakestoretest.Open(t, c.Store.Config)
	stop := func() (keys map[string]bool) {
		for i := range c.Addresses {
			c.Kill(i)
		}
		keys = map[string]bool{}
		for object, err := range store.List(ctx, "", "") {
			ok(err)
			keys[object.Key] = true
		}
		return keys
	}
	before := stop()
	for i := range c.Addresses {
		c.Restart(i)
	}
	change()
	for key := range stop() {
		if !before[key] {
			ok(store.Delete(ctx, key))
		}
	}
	plan, err := recovery.Survey(ctx, recovery.Config{Store: store, Settle: time.Millisecond, AcceptLoss: true})
	ok(err)
	root, err := plan.Root(ctx, store)
	ok(err)
	root.Store = server.LocationOf(c.Store.Config)
	for i := range c.Addresses {
		c.Wipe(i)
		c.Restart(i)
	}
	ok(server.InitAt(ctx, server.Dialer(), c.Addresses, root))
	for i := range c.Addresses {
		c.Await(i, (*api.ServerStatus).GetReady)
	}
}
