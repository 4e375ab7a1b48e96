package conn

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
)

// slowedStream is a session whose server shows that it runs, and answers nothing.
type slowedStream struct {
	api.Tree_SessionClient
	ctx context.Context
}

func (slowedStream) Send(*api.Requests) error { return nil }

func (slowedStream) Recv() (*api.Responses, error) {
	return &api.Responses{Hello: &api.Hello{Tree: "tree"}}, nil
}

func (s slowedStream) RecvMsg(m any) error {
	select {
	case <-time.After(time.Second):
	case <-s.ctx.Done():
	}
	m.(*api.Responses).SlackMs = uint32(api.MaxSlack.Milliseconds())
	return s.ctx.Err()
}

func TestAHolderKnocksOnlyIfAServerKeepsItWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		dial   error
		knocks bool
	}{"slowed": {nil, true}, "turned away": {framing.ErrBusy, true}, "unanswered": {errors.New("EOF"), false}} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			knocks, last, longest := 0, time.Now(), time.Duration(0)
			hear := func(alone int) {
				mu.Lock()
				defer mu.Unlock()
				knocks, longest, last = knocks+alone, max(longest, time.Since(last)), time.Now()
			}
			l := newLink(Options{
				Servers: []string{"a", "b", "c"},
				Connect: func(address string, _ ...grpc.DialOption) (*grpc.ClientConn, error) {
					return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
				},
				OpenSession: func(ctx context.Context, _ string, _ *grpc.ClientConn, k *framing.Knock) (api.Tree_SessionClient, error) {
					if k != nil {
						hear(0)
					}
					return slowedStream{ctx: ctx}, c.dial
				},
				Knock: func(context.Context, string, framing.Knock) error {
					hear(1)
					return nil
				},
			})
			holder := newConn(l)
			holder.claims.locked(func() {
				holder.startClaimLease(&api.Lease{Version: 1, Nonce: 2})
				holder.claims.lease.claims = 1
			})
			time.Sleep(time.Minute)
			hear(0)
			l.close()
			synctest.Wait()
			if (knocks > 0) != c.knocks || knocks > int(time.Minute/knockAfter) || c.knocks && longest > claimLeaseDuration/2 {
				t.Errorf("%s: %d knocks in a minute, and it went unheard for %v", name, knocks, longest)
			}
		})
	}
}
