package clustertest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/lockranges"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/lease"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

var lingerSeeds = flag.Uint64("linger-seeds", 12, "how many seeds the random tests of lingering locks run")

// pollers starts a cluster, and clients of it that answer questions as mounts do.
func pollers(t *testing.T, count int) (cluster *servertest.Cluster, conns []*conn.Conn) {
	t.Parallel()
	cluster = servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Commit.AskTimeout = time.Hour })
	for range count {
		conns = append(conns, polling(t, cluster.Client()))
	}
	return cluster, conns
}

func polling(t *testing.T, of *client.Client) *conn.Conn {
	c := of.Internal().Conn
	asked := func(ctx context.Context, q *api.Question) { _ = c.Yield(ctx, q.GetClaims()...) }
	t.Cleanup(lease.Start(c, lease.Options{Asked: asked}).Close)
	return c
}

func TestALockThatWasLongWaitedForGoesToTheNextWaiter(t *testing.T) {
	cluster, _ := pollers(t, 0)
	other, ctx := cluster.Client(), t.Context()
	put(t, other, "/f")
	try := conn.LockRequest{Path: "/f", Range: &api.LockRange{Last: api.LastByte, Exclusive: true}}
	holder := other.Internal().Conn.NewLock(true)
	ok(t, holder.Acquire(ctx, try))
	queue := func() (*conn.Lock, chan error) {
		queued, granted := make(chan struct{}), make(chan error, 1)
		var once sync.Once
		lock := polling(t, dialWith(t, cluster, func(config *client.Config) {
			tapRequests(config, func(r *api.Request) {
				if r.GetAwaitLock().GetClaim() != 0 {
					once.Do(func() { close(queued) })
				}
			})
		})).NewLingeringLock(true)
		wantCode(t, lock.Acquire(ctx, try), client.ErrBusy)
		go func() { granted <- lock.Acquire(ctx, conn.LockRequest{Path: "/f", Range: try.Range, Wait: true}) }()
		<-queued
		return lock, granted
	}
	first, firstGranted := queue()
	_, nextGranted := queue()
	time.Sleep(conn.ContendedFor)
	ok(t, holder.Close(ctx))
	ok(t, <-firstGranted)
	ok(t, first.Release(ctx, try.Range))
	wantCode(t, first.Acquire(ctx, try), client.ErrBusy)
	ok(t, <-nextGranted)
}

// The model has no spares. One owner tends to make several calls in a row, so that it comes to have some.
func TestLingeringLocksAnswerAsPlainOnesWould(t *testing.T) {
	cluster, conns := pollers(t, 2)
	other, ctx := cluster.Client(), t.Context()
	for seed := range *lingerSeeds {
		random, path := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("/", seed)
		put(t, other, path)
		var locks [4]*conn.Lock
		var model [4][]*api.LockRange
		who := 0
		for step := range 40 {
			if random.IntN(4) == 0 {
				who = random.IntN(len(locks))
			}
			if locks[who] == nil || (len(model[who]) == 0 && random.IntN(3) == 0) {
				locks[who] = conns[who%2].NewLingeringLock(false)
			}
			first := random.Uint64N(3)
			r := &api.LockRange{First: first, Last: first + random.Uint64N(3), Exclusive: random.IntN(2) == 0}
			blocks := func(held []*api.LockRange) bool { return api.Blocking(held, []*api.LockRange{r}) != nil }
			blocked := slices.ContainsFunc(model[:who], blocks) || slices.ContainsFunc(model[who+1:], blocks)
			switch request, dice := (conn.LockRequest{Path: path, Range: r}), random.IntN(8); {
			case dice < 4:
				err := locks[who].Acquire(ctx, request)
				if errors.Is(err, api.Code_BUSY) != blocked || (err != nil) != blocked {
					t.Fatalf("seed %d, step %d: owner %d got %v for %v, beside %v", seed, step, who, err, r, model)
				}
				if !blocked {
					model[who] = lockranges.With(model[who], r)
				}
			case dice < 5:
				if _, blocker, err := locks[who].Test(ctx, request); err != nil || (blocker != nil) != blocked {
					t.Fatalf("seed %d, step %d: a test gave %v and %v, beside %v", seed, step, blocker, err, model)
				}
			default:
				if dice > 5 {
					r = &api.LockRange{Last: api.LastByte}
				}
				ok(t, locks[who].Release(ctx, r))
				model[who] = lockranges.Without(model[who], r)
			}
		}
	}
}

// Each reads under a shared lock and then wants more, so all have a spare that is in the way of all others.
// A question has an hour here, so two that waited for each other would never end.
func TestLingeringLocksExcludeAndNeverWaitForEachOther(t *testing.T) {
	cluster, conns := pollers(t, 3)
	other, ctx := cluster.Client(), t.Context()
	shared, exclusive := &api.LockRange{Last: api.LastByte}, &api.LockRange{Last: api.LastByte, Exclusive: true}
	for seed := range *lingerSeeds {
		path := fmt.Sprint("/", seed)
		put(t, other, path)
		var inside atomic.Int64 // A writer counts as 100.
		var all sync.WaitGroup
		for i, c := range conns {
			all.Go(func() {
				random, lock := rand.New(rand.NewPCG(seed, uint64(i))), c.NewLingeringLock(true)
				for turn := range 6 {
					r, weight, most := shared, int64(1), int64(len(conns))
					if turn%3 == 1 {
						r, weight, most = exclusive, 100, 100
					}
					err := lock.Acquire(ctx, conn.LockRequest{Path: path, Range: r, Wait: random.IntN(2) == 0})
					if errors.Is(err, api.Code_BUSY) {
						continue
					}
					count := inside.Add(weight)
					_, errInside := other.Stat(ctx, path)
					inside.Add(-weight)
					if err := errors.Join(err, errInside, lock.Release(ctx, r)); err != nil || count > most {
						t.Errorf("seed %d: %v, with %d inside", seed, err, count)
					}
				}
			})
		}
		all.Wait()
	}
}

func TestASpareIsOfNoUseOnceItsLeaseHasEnded(t *testing.T) {
	cluster, conns := pollers(t, 1)
	other, ctx := cluster.Client(), t.Context()
	put(t, other, "/f")
	request := conn.LockRequest{Path: "/f", Range: &api.LockRange{Last: api.LastByte, Exclusive: true}}
	lock, rival := conns[0].NewLingeringLock(true), other.Internal().Conn.NewLock(true)
	endLeases := func() {
		leases, err := admin.Of(other).Leases(ctx, &admin.LeaseFilter{})
		ok(t, err)
		for _, each := range leases {
			ok(t, second(admin.Of(other).DropLeases(ctx, &admin.LeaseFilter{Id: each.GetId()})))
		}
	}
	ok(t, lock.Acquire(ctx, request))
	ok(t, lock.Release(ctx, request.Range))
	endLeases()
	ok(t, rival.Acquire(ctx, request))
	if err := lock.Acquire(ctx, request); !errors.Is(err, api.Code_BUSY) {
		t.Fatal("beside another holder the lock gave", err)
	}
	ok(t, rival.Close(ctx))
	ok(t, lock.Acquire(ctx, request))
	endLeases()
	if err := lock.Release(ctx, request.Range); !errors.Is(err, api.Code_FENCED) {
		t.Fatal("the release of a lost lock gave", err)
	}
}
