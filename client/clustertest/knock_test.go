package clustertest

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// behindACrowd returns an address that leads to a server. While jam is locked, sessions are held up,
// and new ones are turned away after their hello.
func behindACrowd(t *testing.T, address string, jam *sync.RWMutex) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	t.Cleanup(func() { l.Close() })
	relay := func(in net.Conn) {
		defer in.Close()
		data := make([]byte, 4096)
		n, _ := in.Read(data)
		out, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer out.Close()
		_, err = out.Write(data[:n])
		if !jam.TryRLock() {
			_ = framing.TurnAway(in)
			return
		}
		jam.RUnlock()
		go func() { _, _ = io.Copy(in, out) }()
		for err == nil {
			n, err = in.Read(data)
			jam.RLock()
			_, _ = out.Write(data[:n])
			jam.RUnlock()
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go relay(in)
		}
	}()
	return l.Addr().String()
}

func TestAHolderThatCannotGetThroughOutlastsOneThatDiesLater(t *testing.T) {
	t.Parallel()
	cluster, jam := servertest.Start(t, 1, servertest.WithKeys(t)), new(sync.RWMutex)
	follower := cluster.AddFollower()
	live := dialWith(t, cluster, func(c *client.Config) {
		c.Servers, c.NoDiscovery = []string{behindACrowd(t, cluster.Addresses[follower], jam)}, true
	})
	dead, line := cluster.ClientOnLine()
	lock := func(ctx context.Context, c *client.Client, path string, wait bool) error {
		return c.NewLock(client.Flock).Acquire(ctx, path, client.LockOptions{Wait: wait})
	}
	ctx := within(t, 2*time.Minute)
	must(t)(live.Put(ctx, "/live", nil, client.PutOptions{}))
	must(t)(dead.Put(ctx, "/dead", nil, client.PutOptions{}))
	ok(t, lock(ctx, live, "/live", false))

	jam.Lock()
	time.Sleep(2 * time.Second) // The two leases must not end in one tick.
	ok(t, lock(ctx, dead, "/dead", false))
	line.Cut()
	ok(t, lock(ctx, cluster.Client(), "/dead", true))
	wantCode(t, lock(ctx, cluster.Client(), "/live", false), client.ErrBusy)
	jam.Unlock()
	must(t)(live.Put(ctx, "/under-the-lock", nil, client.PutOptions{}))
}
