package gc

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	history         = 30 * time.Second
	trashLifetime   = 10 * time.Minute
	checkpointEvery = 4 * time.Second
	// storeLag outlasts all that the hostile store hides or still shows.
	storeLag = 31 * time.Second
)

// world is a real committer on the hostile store, in a bubble, where waiting costs nothing.
type world struct {
	t       *testing.T
	ctx     context.Context
	rand    *rand.Rand
	fake    *fakestore.InProcess
	store   objstore.Store
	root    *committest.Register
	log     commitlog.Log // the committer's
	replica *replica.Replica
	node    *committest.Node
	gc      *Collector
	skew    atomic.Int64 // of the committer's clock
	found   sync.Map     // It holds the keys of the chunks that reads have come to.
}

type options struct {
	seed            uint64
	checkpointEvery time.Duration
}

func inWorld(t *testing.T, test func(*world)) { inWorldWith(t, options{1, checkpointEvery}, test) }

func inWorldWith(t *testing.T, o options, test func(*world)) {
	t.Parallel()
	bubble(t, o, test)
}

func bubble(t *testing.T, o options, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Hour)
		defer cancel()
		w := &world{t: t, ctx: ctx, rand: rand.New(rand.NewPCG(o.seed, 0)), fake: fakestore.NewInProcess(fakestore.Hostile(), o.seed)}
		hedged := objstore.Hedge(w.fake, objstore.HedgeConfig{})
		defer hedged.Close()
		cluster := committest.New(t, hedged)
		w.store, w.root = objstore.Retry(w.fake), cluster.Register
		w.node = cluster.Lead("committer", commit.Options{CheckpointEvery: o.checkpointEvery, Now: w.committersClock})
		w.log, w.replica = w.node.Log, w.node.Replica
		w.gc = w.newCollector(nil)
		test(w)
		cancel()
		w.node.Kill()
		time.Sleep(time.Minute) // reads in flight see that it is over
	})
}

func (w *world) committersClock() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }

// newLog returns the way to the store of a server that has nothing cached.
func (w *world) newLog(peers blockstore.Peers) commitlog.Log {
	return commitlog.Log{BlockStore: blockstore.New(w.ctx, blockstore.Config{
		Layout: w.root.Root().Tree, Store: w.store, Bulk: w.store, Peers: peers, CacheBytes: 64 << 20,
	})}
}

// Ask makes the committer a peer.
func (w *world) Ask(_ context.Context, want blockstore.Want, _ bool) []byte {
	return w.log.BlockStore.Offer(want)
}

// newCollector returns the collector of another server, which must read packs from the store.
func (w *world) newCollector(g *gate) *Collector {
	return New(Config{
		Options: Options{
			AtPoint:    func(ctx context.Context, p Point) { g.atPoint(ctx, string(p)) },
			Miscounted: func(err error) { w.t.Error(err) },
		},
		History: history, Trash: trashLifetime, Log: w.newLog(w), Logger: slog.New(slog.DiscardHandler), Latest: w.replica.Latest,
		Commit: func(ctx context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
			return w.submit(ctx, &commit.Request{Who: commitlog.Collector, Amendment: a}, ops...)
		},
	})
}

func (w *world) submit(ctx context.Context, req *commit.Request, ops ...*api.Op) (uint64, error) {
	req.Write = &api.Write{
		Client:   codec.AppendFixed(codec.AppendFixed(nil, commitlog.Nonce()), commitlog.Nonce()),
		Sequence: 1, Awaited: 1, Since: w.root.Root().Head.Number, Ops: ops, Fence: req.GetWrite().GetFence(),
	}
	for ctx.Err() == nil {
		answer := make(chan *api.Outcome, 1)
		w.node.Committer.Submit(req, func(o *api.Outcome) { answer <- o })
		select {
		case o := <-answer:
			if o.GetError() == nil {
				return o.GetVersion(), nil
			}
			if !o.GetError().GetCode().Transient() || o.GetStale() || len(req.GetExternals())+len(req.GetStarts()) > 0 {
				return 0, o.GetError()
			}
			time.Sleep(50 * time.Millisecond)
		case <-ctx.Done():
		}
	}
	return 0, ctx.Err()
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) latest() *commitlog.State {
	s, err := w.replica.Latest(w.ctx)
	w.must(err)
	return s
}

// age lets all that has happened be checkpointed, shown by the store, and fall out of history.
func (w *world) age() { time.Sleep(checkpointEvery + max(history, storeLag) + 5*time.Second) }

func (w *world) collect(req Request) *api.Collection {
	w.t.Helper()
	report, err := w.gc.Collect(w.ctx, req)
	w.must(err)
	return report
}

// gate holds whoever next reaches one point. A nil gate holds nobody.
type gate struct {
	mu            sync.Mutex
	point         string
	reached, open chan struct{}
}

func (g *gate) closeAt(point string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.point, g.reached, g.open = point, make(chan struct{}), make(chan struct{})
}

func (g *gate) atPoint(ctx context.Context, point string) {
	if g == nil {
		return
	}
	g.mu.Lock()
	hold, reached, open := g.point == point, g.reached, g.open
	if hold {
		g.point = ""
	}
	g.mu.Unlock()
	if hold {
		close(reached)
		select {
		case <-open:
		case <-ctx.Done():
		}
	}
}

// sleeper is a full collection that has been stopped at a point, as if its process had.
type sleeper struct {
	gate
	kill   context.CancelFunc
	result chan error
}

func (w *world) stopAt(p Point) *sleeper {
	w.t.Helper()
	s := &sleeper{result: make(chan error, 1)}
	s.closeAt(string(p))
	g := w.newCollector(&s.gate)
	ctx, kill := context.WithCancel(w.ctx)
	s.kill = kill
	if p == AfterProgress {
		g.saveEvery = 0
	}
	g.renewEvery = 1000 * time.Hour // it would sleep too, and must not warn the collection when they wake
	go func() {
		_, err := g.Collect(ctx, Request{})
		s.result <- err
	}()
	select {
	case <-s.reached:
	case err := <-s.result:
		w.t.Fatalf("the collection ended before %s: %v", p, err)
	}
	return s
}

// goOnTo lets the collection run until it next reaches a point.
func (s *sleeper) goOnTo(p Point) {
	open := s.open
	s.closeAt(string(p))
	close(open)
	<-s.reached
}

// wake lets the collection run to its end.
func (s *sleeper) wake() error {
	close(s.open)
	return <-s.result
}

// depose ends the committer's epoch, and lets it begin another.
func (w *world) depose() {
	w.root.Lead()
	committest.Pass(time.Millisecond)
	w.root.Lead("committer")
}

// catalogOnly is a peer that has the catalog in memory, and nothing of the tree.
type catalogOnly struct{ *world }

func (p catalogOnly) Ask(ctx context.Context, want blockstore.Want, everyone bool) []byte {
	if want.Pack.Kind != block.Catalog {
		return nil
	}
	return p.world.Ask(ctx, want, everyone)
}

// set changes a limit until the test ends. Such a test must not run in parallel.
func set[T any](t *testing.T, limit *T, value T) {
	usual := *limit
	t.Cleanup(func() { *limit = usual })
	*limit = value
}

// counts returns the newest row of the reference counts.
func (w *world) counts() *catalog.Counts {
	row, err := catalog.ReferenceCounts.Get(w.log.Catalog(w.ctx, w.latest()), "")
	w.must(err)
	return row.Value
}
