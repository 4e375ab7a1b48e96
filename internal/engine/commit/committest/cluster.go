// Package committest runs real committers, replicas and block stores around a scripted
// register, with no network. It is meant for a testing/synctest bubble.
package committest

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// CheckpointEvery is the time between checkpoints, unless a node's options say otherwise.
const CheckpointEvery = 10 * time.Second

// Cluster is a store, a register, and the nodes started so far. They stop when the test ends.
type Cluster struct {
	Register   *Register
	Store      objstore.Store // of the nodes started from now on
	CacheBytes int64          // likewise
	Logger     *slog.Logger   // likewise
	// WatchMarker makes the nodes started from now on obey the marker of a recovery, as servers do.
	WatchMarker bool
	// Hedge makes the nodes started from now on repeat slow requests and share their link to the store, as servers do.
	Hedge bool
	// Resign, if it is set, is how the nodes started from now on ask for another leader.
	Resign func(context.Context) error
	// AwaitFed, if it is set, is how the nodes started from now on wait for a checkpoint to reach another.
	AwaitFed func(context.Context, *block.Ref)

	t     testing.TB
	mu    sync.Mutex
	nodes map[string]*Node
}

// New returns a cluster with an empty tree and no nodes.
func New(t testing.TB, store objstore.Store) *Cluster { return At(t, store, commitlog.NewRoot()) }

// At returns a cluster whose register holds root.
func At(t testing.TB, store objstore.Store, root commitlog.Root) *Cluster {
	return &Cluster{
		Register: &Register{value: root.Encode(), deaf: map[string][]byte{}, changed: make(chan struct{})},
		Store:    store, CacheBytes: 256 << 20, Logger: slog.New(slog.DiscardHandler), t: t, nodes: map[string]*Node{},
	}
}

// Node is the core of one server.
type Node struct {
	Log       commitlog.Log
	Replica   *replica.Replica
	Committer *commit.Committer
	Kill      func() // as a crash would

	t     testing.TB
	mu    sync.Mutex
	stops map[commit.Point]*Stop
}

// Start runs a node, with nothing cached.
func (c *Cluster) Start(name string, options commit.Options) *Node {
	ctx, cancel := context.WithCancel(context.Background())
	n := &Node{t: c.t, stops: map[commit.Point]*Stop{}}
	store, reg, logger := objstore.Retry(c.Store), c.Register.As(name), c.Logger
	markerStore := c.Store
	options.CheckpointEvery, options.AtPoint = cmp.Or(options.CheckpointEvery, CheckpointEvery), n.atPoint
	blocks := blockstore.Config{
		Layout: c.Register.Root().Tree, Store: store, Bulk: store, Peers: peers{c},
		CacheBytes: c.CacheBytes, RecentBytes: c.CacheBytes,
		Carried: func(id block.PackID) []byte { return commitlog.FindParcel(reg.Parcels(), id) },
	}
	if c.Hedge {
		meter := objstore.Meter(c.Store)
		blocks.Link = &uplink.Link{LastAnswer: meter.LastSuccess}
		urgent, bulk := objstore.HedgeBoth(meter, blocks.Link)
		c.t.Cleanup(urgent.Close)
		c.t.Cleanup(bulk.Close)
		blocks.Store = objstore.Retry(urgent)
		blocks.Bulk = objstore.Retry(bulk)
		markerStore = meter
	}
	n.Log.BlockStore = blockstore.New(ctx, blocks)
	n.Replica = replica.New(n.Log, reg, logger)
	cfg := commit.Config{Options: options, Log: n.Log, Register: reg, Replica: n.Replica, Resign: c.Resign, AwaitFed: c.AwaitFed, Logger: logger}

	var running sync.WaitGroup
	if c.WatchMarker {
		root := c.Register.Root()
		marker := stopmarker.NewWatcher(markerStore, root.Tree.StopMarker(root.Epoch.Era()))
		cfg.AllowPublish = marker.AllowPublish
		running.Go(func() {
			if marker.Run(ctx) {
				cancel()
			}
		})
	}
	n.Committer = commit.New(cfg)
	running.Go(func() { n.Replica.Run(ctx) })
	running.Go(func() { n.Committer.Run(ctx) })
	n.Kill = func() {
		c.mu.Lock()
		maps.DeleteFunc(c.nodes, func(_ string, other *Node) bool { return other == n })
		c.mu.Unlock()
		cancel()
		running.Wait()
	}
	c.t.Cleanup(n.Kill)
	c.mu.Lock()
	c.nodes[name] = n
	c.mu.Unlock()
	if _, onRealClock := c.t.(*testing.B); !onRealClock {
		synctest.Wait()
	}
	return n
}

// Lead starts a node as the only leader.
func (c *Cluster) Lead(name string, options commit.Options) *Node {
	c.Register.Lead(name)
	return c.Start(name, options)
}

type peers struct{ *Cluster }

func (p peers) Ask(_ context.Context, want blockstore.Want, _ bool) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range p.nodes {
		if data := n.Log.BlockStore.Offer(want); len(data) > 0 {
			return data
		}
	}
	return nil
}

// Stop holds a committer at a Point, once.
type Stop struct{ reached, released chan struct{} }

// StopAt holds the next commit or checkpoint that comes to a point, until it is released or its epoch ends.
func (n *Node) StopAt(point commit.Point) *Stop {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stops[point] = &Stop{make(chan struct{}), make(chan struct{})}
	return n.stops[point]
}

// Await returns once the point has been reached.
func (s *Stop) Await() { <-s.reached }

// Release lets the committer go on.
func (s *Stop) Release() { close(s.released) }

func (n *Node) atPoint(ctx context.Context, point commit.Point) {
	if point == commit.BeforeSwing {
		// A store that takes no time then has both copies, however goroutines are scheduled.
		time.Sleep(time.Nanosecond)
	}
	n.mu.Lock()
	s := n.stops[point]
	delete(n.stops, point)
	n.mu.Unlock()
	if s != nil {
		close(s.reached)
		select {
		case <-s.released:
		case <-ctx.Done():
		}
	}
}

// Pass lets the bubble's time go by, and returns when all has come to rest.
func Pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// Checkpoint lets time go by until whatever was committed is in a checkpoint.
func Checkpoint() { Pass(2 * CheckpointEvery) }
