package clustertest

import (
	"context"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// lateGrant holds back the first answer that ends a wait for a lock, as a pause of the waiting thread would.
type lateGrant struct {
	grpc.ClientStream
	waiting, granted chan struct{}
	sawWait          sync.Once

	mu      sync.Mutex
	held    *api.Response
	release bool
}

func (g *lateGrant) RecvMsg(m any) error {
	err := g.ClientStream.RecvMsg(m)
	frame := m.(*api.Responses)
	g.mu.Lock()
	defer g.mu.Unlock()
	frame.Responses = slices.DeleteFunc(frame.Responses, func(r *api.Response) bool {
		if r.GetLockState().GetWaiting() {
			g.sawWait.Do(func() { close(g.waiting) })
		}
		grant := r.GetLockState() != nil && !r.GetLockState().GetWaiting() && g.held == nil
		if grant {
			g.held = r
			close(g.granted)
		}
		return grant
	})
	if g.release {
		frame.Responses, g.release = append(frame.Responses, g.held), false
	}
	return err
}

func (g *lateGrant) use(c *client.Config) {
	c.DialOptions = append(c.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (stream grpc.ClientStream, err error) {
		g.ClientStream, err = open(ctx, desc, conn, method, o...)
		return g, err
	}))
}

// Two threads share an owner. One has been granted the lock, and the other finds the lease gone before the first hears of that.
func TestAGrantUnderALeaseThatHasBeenGivenUpIsNotHeld(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	admin := cluster.Client()
	put(t, admin, "/f")
	credential, err := admin.CreateToken(ctx, "paused", client.TokenOptions{Grants: []*client.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	late := &lateGrant{waiting: make(chan struct{}), granted: make(chan struct{})}
	c := dialWith(t, cluster, func(c *client.Config) {
		c.Token = credential.Bearer()
		late.use(c)
	})
	rival, owner := admin.NewLock(client.Fcntl), c.NewLock(client.Fcntl)
	ok(t, rival.Acquire(ctx, "/f", client.LockOptions{}))
	ended := make(chan any)
	go func() {
		defer func() { ended <- recover() }()
		_ = owner.Acquire(ctx, "/f", client.LockOptions{Wait: true}) // It may fail, or wait again.
	}()
	<-late.waiting
	ok(t, rival.Close(ctx))
	<-late.granted
	ok(t, second(admin.DropLeases(ctx, &client.LeaseFilter{Token: "paused"})))
	ok(t, rival.Acquire(ctx, "/f", client.LockOptions{Wait: true}))
	wantCode(t, owner.Acquire(ctx, "/f", client.LockOptions{}), client.ErrBusy)

	late.mu.Lock()
	late.release = true
	late.mu.Unlock()
	ok(t, second(c.Stat(ctx, "/f")))
	ok(t, rival.Close(ctx))
	if panicked := <-ended; panicked != nil {
		t.Fatal("Acquire panicked:", panicked)
	}
}
