// Package gc reclaims what no kept version can reach, while the writers carry on.
//
// Invariants:
//   - Only a commit ends an object's life, and nothing brings it back. So a
//     delete that the catalog allows is right however late it arrives, and no
//     step leans on a clock or a grace period.
//   - Once the horizon is committed, the committer refuses every way of reaching
//     behind it, except through a row that is already in the catalog. So one
//     snapshot of the catalog gives all the roots, for a collection of any length.
//   - Every commit of a collection expects its write lease, and beginning a collection
//     revokes the one before. Only collections move or condemn packs, so a live
//     write lease also proves that the sources of a copy are still in place.
//   - Nothing is condemned until every node that those roots reach has been read and counted, by this collection or an
//     earlier one. A collection reads only the nodes that have been born or have died since the last (count.go).
//   - Counts that are found wrong stop all deletion (audit.go). Counts that are lost are made again (table.go).
//
// A collection goes in this order, and may be abandoned anywhere:
//
//	lease ─▶ expire ─▶ horizon ─▶ count, commit, delete chunks ─▶ condemn, delete packs ─▶ sweep ─▶ copy, commit, delete
//
// To condemn an object is to remove its row. If the collector dies before the
// delete, the object is an orphan like any other, and a later sweep finds it.
//
// Two smaller tasks run beside collections, so that a long one does not hold them up:
// the trash expires (trash.go), and named versions are given trees of their own (names.go).
package gc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Point names a moment at which a test can stop the collector.
type Point string

// The points of a collection, in order.
const (
	BeforeExpiry      Point = "before-expiry" // it has its write lease, and has seen which leases are overdue
	BeforeHorizon     Point = "before-horizon"
	BeforeTrace       Point = "before-trace"   // it has its snapshot of the catalog
	AfterProgress     Point = "after-progress" // only in a long collection
	BeforeChunks      Point = "before-chunks"  // all that the roots reach is counted, and the young chunks are not listed yet
	BeforeRelease     Point = "before-release"
	BeforeCounts      Point = "before-counts" // the table is stored, and no row names it
	BeforeChunkDelete Point = "before-chunk-delete"
	BeforeCondemn     Point = "before-condemn"
	BeforeDelete      Point = "before-delete"
	BeforeSweep       Point = "before-sweep"
	BeforeCopy        Point = "before-copy"
	BeforeForward     Point = "before-forward" // copies are stored and readable, and no row names them
	AfterForward      Point = "after-forward"  // and their sources are not deleted yet
	BeforeFinish      Point = "before-finish"
)

// BeforeNamedTree is no part of a collection. The trees of some named versions are stored and readable, and no row
// names them.
const BeforeNamedTree Point = "before-named-tree"

// DefaultRate is the bytes a second that a collection may move. Counting that many takes about a core.
const DefaultRate = 128 << 20

// maxUnsaved is the default of Options.MaxUnsaved. That many nodes hold about 300,000 chunks, in 50 MB.
const maxUnsaved = 4096

// saveEvery is how often a long collection stores its counts.
var saveEvery = time.Minute

// Options tune a Collector. No answer depends on them, and zero means the default.
type Options struct {
	Every      time.Duration // between routine collections; negative for none
	Rate       int           // bytes a second, read and written; more if the writers call for it
	MaxUnsaved int           // nodes of the table of counts that may wait in memory to be stored
	Now        func() time.Time
	AtPoint    func(context.Context, Point) // called at each Point, if set
	// Miscounted is told of wrong counts. If it is set, each collection also traces the whole tree and compares every
	// count before it deletes. That takes time and memory for each object, so only tests turn it on: see
	// journal/counts.md.
	Miscounted func(error)
}

// Config describes a Collector.
type Config struct {
	Options
	// History and Trash set the pace of routine work. They are the retention only of a tree that states none.
	History, Trash time.Duration
	// Usual is the least that such a tree keeps.
	Usual catalog.Retention
	Log   commitlog.Log
	// Latest returns a state that holds every commit acknowledged before the call.
	Latest func(context.Context) (*commitlog.State, error)
	// Commit makes one write, and returns its version.
	Commit func(context.Context, *commit.Amendment, ...*api.Op) (uint64, error)
	// AskMounts returns once each mount in reach has answered a question. It may be nil.
	AskMounts func(context.Context, *api.Question) error
	// OnDuty says whether routine collections fall to this server now. If two think so, only time is lost.
	OnDuty func(context.Context) bool
	// LacksStore says whether this server cannot use the store. It may be nil.
	LacksStore func() bool
	// Full says whether the bucket is full, and only the room of its reserve is left. It may be nil.
	Full   func() bool
	Logger *slog.Logger
}

// usualEvery is the default time between routine collections.
func (c Config) usualEvery() time.Duration {
	return min(max(min(c.History, c.Trash)/2, 500*time.Millisecond), time.Hour)
}

func (c Config) withDefaults() Config {
	c.Every = cmp.Or(c.Every, c.usualEvery())
	c.Rate = cmp.Or(c.Rate, DefaultRate)
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.Full == nil {
		c.Full = func() bool { return false }
	}
	if c.AtPoint == nil {
		c.AtPoint = func(context.Context, Point) {}
	}
	return c
}

// slack is the time that other servers are given to hear of a checkpoint or a move
// before what it replaces goes. One that needs longer must catch up the slow way.
func (c Config) slack() time.Duration { return min(c.History/4, time.Second) }

// Counters are totals since a Collector was made.
type Counters struct {
	Collections                            atomic.Uint64 // those that freed data
	Finished, Micros                       atomic.Uint64 // These count all that ran to their end, and the time that they took.
	Full, Failed                           atomic.Uint64
	TracedBlocks, TracedBytes, CopiedBytes atomic.Uint64
	DeletedObjects, DeletedBytes           atomic.Uint64
	Audits, CrossChecks                    atomic.Uint64
	ExpiredTrash                           atomic.Uint64
}

// Collector is one server's means to collect.
type Collector struct {
	Counters
	cfg            Config
	bytes, deletes *rate.Limiter
	chunkDeletes   *rate.Limiter
	maxUnsaved     int
	renewEvery     time.Duration
	saveEvery      time.Duration
	sweepFor       time.Duration // After so long, a routine collection leaves further dying nodes, or further copies, to the next.

	upkeep        upkeep
	awaitingSince atomic.Pointer[time.Time] // It is nil unless a collection waits for a follower.

	clockMu sync.Mutex
	clock   commitlog.Clock

	turn        chan struct{}         // held for the length of a collection; it guards what follows
	nonce       uint64                // of its last write lease
	horizon     *commitlog.Checkpoint // that of its last collection
	packCursor  string                // The routine sweep of packs goes on after this key.
	chunkCursor string                // The search for late chunks goes on after this key.
	deleted     recentKeys
}

// New returns a Collector that does nothing until it is Run, or asked to Collect.
func New(cfg Config) *Collector {
	cfg = cfg.withDefaults()
	return &Collector{
		cfg:          cfg,
		bytes:        rate.NewLimiter(rate.Limit(cfg.Rate), 2*block.PackSize),
		deletes:      rate.NewLimiter(deletesPerSecond, deleteBatch),
		chunkDeletes: rate.NewLimiter(chunkDeletesPerSecond*max(1, rate.Limit(cfg.Rate)/DefaultRate), deleteBatch),
		maxUnsaved:   cmp.Or(cfg.MaxUnsaved, maxUnsaved),
		renewEvery:   cfg.writeLeaseLifetime() / 3,
		saveEvery:    saveEvery,
		sweepFor:     max(cfg.Every, cfg.usualEvery()),
		turn:         make(chan struct{}, 1),
	}
}

// Request says what kind of collection to make. The zero Request frees all that is dead, however long that takes.
type Request struct {
	Routine  bool // leave long work to the next collection, and commit nothing if there is nothing to gain
	DryRun   bool // change nothing, and report what would be done
	Audit    bool // check every count, and list every object
	Recount  bool // throw the counts away, and count the whole tree
	Progress func(*api.Collection)

	finding *finding // This is what was found wrong with the counts before the collection began, if anything was.
}

// Collect makes one collection, once any other on this server has ended.
func (g *Collector) Collect(ctx context.Context, req Request) (*api.Collection, error) {
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for try := 1; ; try++ {
		c := &collection{Collector: g, Request: req, report: &api.Collection{DryRun: req.DryRun}, began: g.cfg.Now()}
		began := time.Now()
		err := c.run(ctx)
		if !req.DryRun {
			g.count(c.report, time.Since(began), c.steps, err)
		}
		if !errors.Is(err, errOvertaken) || try == checkTries {
			return c.report, err
		}
	}
}

func (g *Collector) count(r *api.Collection, took time.Duration, steps []slog.Attr, err error) {
	g.TracedBlocks.Add(r.GetTracedBlocks())
	g.TracedBytes.Add(r.GetTracedBytes())
	g.CopiedBytes.Add(r.GetCopiedBytes())
	g.DeletedObjects.Add(r.GetDeletedObjects())
	g.DeletedBytes.Add(r.GetDeletedBytes())
	switch {
	case err != nil:
		g.Failed.Add(1)
	case r.GetHorizon() != 0:
		g.Micros.Add(uint64(took.Microseconds()))
		g.Finished.Add(1)
		if r.GetDeletedBytes() > r.GetCopiedBytes() {
			g.Collections.Add(1)
		}
		if r.GetFrom() == 0 {
			g.Full.Add(1)
		}
		g.cfg.Logger.Info("collected", "took", took.Round(time.Millisecond), "from", r.GetFrom(), "horizon", r.GetHorizon(), "traced_blocks", r.GetTracedBlocks(),
			"live_bytes", r.GetLiveBytes(), "copied_bytes", r.GetCopiedBytes(), "deleted_bytes", r.GetDeletedBytes(),
			"step", slog.GroupValue(steps...))
	}
}

// Switch turns collection on or off, for every server. A collection under way commits nothing more.
func (g *Collector) Switch(ctx context.Context, on bool) error {
	change := catalog.Settings.Set(catalog.CollectionOffKey, &catalog.Setting{Value: 1})
	if on {
		change = catalog.Settings.Delete(catalog.CollectionOffKey)
	}
	_, err := g.cfg.Commit(ctx, &commit.Amendment{Change: commit.RowsOf(change)})
	return err
}
