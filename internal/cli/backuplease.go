package cli

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// renewalsPerLifetime lets a few renewals fail, as in a failover, before the lease is lost.
const renewalsPerLifetime = 5

// backupLease holds collection off for one backup.
type backupLease struct {
	client   *client.Client
	nonce    uint64
	follower bool
	timeMs   int64 // This is for the step FINISH.
}

// send takes one step, and repeats it until ctx ends for as long as its outcome is unknown.
func (l backupLease) send(ctx context.Context, step api.HoldCollectionRequest_Step) (answer *api.HoldCollectionResponse, err error) {
	req := &api.HoldCollectionRequest{Nonce: l.nonce, Step: step, Follower: l.follower, TimeMs: l.timeMs}
	for {
		err = l.client.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
			answer, err = api.NewAdminClient(conn).HoldCollection(ctx, req)
			return err
		})
		if api.CodeOf(err) != api.Code_UNKNOWN || !retry.Sleep(ctx, statusPoll) {
			return answer, err
		}
	}
}

// keepAlive renews the lease until ctx ends. It returns an error if the lease has been lost.
func (l backupLease) keepAlive(ctx context.Context, lifetime time.Duration) error {
	for retry.Sleep(ctx, lifetime/renewalsPerLifetime) {
		attempt, cancel := context.WithTimeout(ctx, lifetime/2)
		_, err := l.send(attempt, api.HoldCollectionRequest_RENEW)
		cancel()
		if errors.Is(err, api.Code_EXPIRED) {
			return err
		}
	}
	return nil
}

// heldWork is what withoutCollection runs.
type heldWork func(ctx context.Context, root commitlog.Root, confirm func() error, release func()) error

// withoutCollection holds collection off until work ends or calls release, and gives it a root from which nothing has been collected.
// The context of work ends if the lease is lost. If confirm succeeds, the lease has been held until then.
// For a follower, only the collector's deletes are held off.
func (in *invocation) withoutCollection(follower bool, work heldWork) error {
	lease := backupLease{client: in.client, nonce: commitlog.Nonce(), follower: follower}
	send := func(step api.HoldCollectionRequest_Step) (*api.HoldCollectionResponse, error) {
		ctx, cancel := in.forOneAnswer()
		defer cancel()
		return lease.send(ctx, step)
	}
	held, err := send(api.HoldCollectionRequest_TAKE)
	if err != nil {
		return err
	}
	ctx, abandon := context.WithCancel(in.ctx)
	defer abandon()
	holding, stopRenewing := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	var lost error
	renewing.Go(func() {
		lost = lease.keepAlive(holding, time.Duration(held.GetLifetimeMs())*time.Millisecond)
		if lost != nil {
			abandon()
		}
	})
	release := sync.OnceFunc(func() {
		stopRenewing()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(in.ctx), answerTimeout)
		defer cancel()
		_, _ = lease.send(ctx, api.HoldCollectionRequest_DROP) // If this fails, the lease expires.
	})
	defer release()
	root, err := commitlog.DecodeRoot(held.GetRoot())
	if err != nil {
		return err
	}

	confirm := func() error {
		_, err := send(api.HoldCollectionRequest_RENEW)
		return err
	}
	err = work(ctx, root, confirm, release)
	release()
	if err != nil && lost != nil {
		err = lost
	}
	return hint(err, api.Code_EXPIRED, "the same command resumes the backup")
}
