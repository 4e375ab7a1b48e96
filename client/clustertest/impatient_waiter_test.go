package clustertest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// laggard is a stream to a server that passes writes on, but is too far behind to answer a stat, or say anything of a lock.
type laggard struct {
	grpc.ClientStream
	asked func()
}

func (l laggard) RecvMsg(m any) error {
	err := l.ClientStream.RecvMsg(m)
	if frame, is := m.(*api.Responses); is {
		frame.Responses = slices.DeleteFunc(frame.Responses, func(r *api.Response) bool {
			if r.GetLockState() != nil {
				l.asked()
			}
			return r.GetLockState() != nil || r.GetStats() != nil
		})
	}
	return err
}

// insist repeats a step that only prepares a test. If its client has a short Timeout, any one call may miss that on a busy machine.
func insist[T any](t *testing.T, step func() (T, error)) T {
	t.Helper()
	for ctx := within(t, time.Minute); ; {
		result, err := step()
		if !errors.Is(err, client.ErrUnavailable) || !retry.Sleep(ctx, 10*time.Millisecond) {
			ok(t, err)
			return result
		}
	}
}

// The waiter's lease is renewed, so until it hears of its grant nobody else can have the lock either.
func TestAWaiterWithShortDeadlinesLeavesAServerThatIsBehind(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3, servertest.RealTick, servertest.WithKeys(t))
	operator, ctx := cluster.Client(), t.Context()
	ok(t, second(operator.Mkdir(ctx, "/project", client.MkdirOptions{})))
	put(t, operator, "/project/f")
	rival := operator.NewLock(client.Flock)
	ok(t, rival.Acquire(ctx, "/project/f", client.LockOptions{}))
	release := sync.OnceFunc(func() { go func() { _ = rival.Close(ctx) }() })

	grant := &admin.Grant{Path: "/project", Read: true, Write: true}
	credential, err := admin.Of(operator).CreateToken(ctx, "project", admin.TokenOptions{Grants: []*admin.Grant{grant}})
	ok(t, err)
	config := cluster.Config(credential.Bearer())
	config.InOrder, config.Timeout = true, 2*time.Second
	config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(func(
		ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, conn, method, o...)
		if err == nil && strings.HasSuffix(conn.Target(), config.Servers[0]) {
			stream = laggard{stream, release}
		}
		return stream, err
	}))
	impatient := insist(t, func() (*client.Client, error) { return client.Dial(ctx, config) })
	defer impatient.Close()
	defer time.AfterFunc(10*time.Second, release).Stop() // The client may have begun at another server.
	waiter, waiting := impatient.NewLock(client.Flock), within(t, time.Minute)
	for {
		err := waiter.Acquire(waiting, "/project/f", client.LockOptions{Wait: true})
		if err == nil {
			return
		}
		if waiting.Err() != nil {
			t.Fatalf("two servers of three are well, yet the waiter has not heard of its lock: %v", err)
		}
	}
}
