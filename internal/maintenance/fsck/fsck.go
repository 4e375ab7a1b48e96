// Package fsck checks that the store has all that the catalog keeps, and that it adds up.
//
// It shares no reading or tracing with the servers and the collector, whose
// caches would hide damage and whose mistakes it is there to find. It changes
// nothing but a pin of its own, and runs beside writers and collections:
//
//   - A missing object is damage only once the store has had time to show it,
//     and the newest catalog still places the block there.
//   - The pin keeps the live tree. Whatever else is held may be let go of at any
//     moment, so a finding counts only if its holder is still in the catalog afterwards.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	// DefaultTimeout is how long the store may hide an object before it counts as missing.
	DefaultTimeout = stored.DefaultDelay
	// CatalogHolder is the holder in the findings of the walk that reads each block of the catalog.
	CatalogHolder = "the catalog"
	// packsHolder is the holder in findings that concern a copy of a pack, and no path.
	packsHolder = "the packs"
	// parallel is how many goroutines a check adds to its own.
	parallel      = 256
	progressEvery = 250 * time.Millisecond
	pinLifetime   = time.Minute
)

// Replica yields the newest state of the tree, as replica.Replica does.
type Replica interface {
	Current() *commitlog.State
	Latest(context.Context) (*commitlog.State, error)
}

// Config is what a check needs of its server.
type Config struct {
	Layout  block.Layout
	Store   objstore.Store
	Replica Replica
	Rate    int // bytes a second that it may read
	// Catalog yields the blocks of the newest catalog and trash, which say what to check. It may be a cache.
	Catalog block.Source
	// Copy tells this copy of the tree's objects from a relocated or restored one. A check resumes only within one.
	Copy []byte
	// ReadOnly says that the tree awaits an upgrade, so no checkpoint is going to come.
	ReadOnly bool
	// HeadForeign is that of objstore.S3. It may be nil.
	HeadForeign func(context.Context, *api.Reference) (objstore.Object, error)
	// Commit makes one write, and returns its version.
	Commit func(context.Context, ...*api.Op) (uint64, error)
	// AwaitStored returns once the bucket has the commits of a state. It may be nil.
	AwaitStored func(context.Context, *commitlog.State) error
	// Carried returns a commit that only the register has, or else nil. It is asked if ReadOnly is set, since nobody stores those then.
	Carried func(context.Context, commitlog.ID) (*commitlog.Commit, error)
	// Counts audits the collector's reference counts, and reports whether it could. Wrong counts are CORRUPT. It may be nil.
	Counts func(context.Context) (checked bool, err error)
}

// check is one run.
type check struct {
	Config
	data     bool
	timeout  time.Duration
	start    time.Time        // all that is checked had been stored by then
	state    *commitlog.State // likewise, committed; its catalog may not stay readable
	slots    chan struct{}
	pace     *rate.Limiter
	pages    pages
	missed   *otter.Cache[block.PackID, time.Time] // when each compacted pack was first missed
	doubled  *otter.Cache[block.PackID, bool]      // This says whether each old pack has been given its second copy.
	singles  atomic.Bool                           // See hadSingles.
	memory   *memory
	taker    Taker
	served   func(block.PackID) // It is told where each sound block was read from.
	unserved func(key string)   // It is told of each copy of a pack that lacks some block.
	lister   objstore.Store     // This is Store with more patience, since a page of a listing can be slow.
	silent   sync.Map           // It has the error for each key of a pack with two copies that the store has not answered for.
	backlog  backlog

	nodes, bodies, chunks, commits, read, damaged, spared, references, referredBytes, leaked, leakedBytes atomic.Uint64

	countsChecked atomic.Bool

	turn   chan struct{} // to report. It is held while a slow client reads, which is too long for a mutex.
	step   string
	report func(*api.CheckReport)
}

func newCheck(cfg Config, req *api.CheckRequest, report func(*api.CheckReport)) *check {
	timeout := cmp.Or(time.Duration(req.GetTimeoutMs())*time.Millisecond, DefaultTimeout)
	if !req.GetImports() {
		cfg.HeadForeign = nil
	}
	cfg.Store = segment.Unpack(cfg.Store)
	lister := objstore.Limit(cfg.Store, objstore.Patience)
	cfg.Store = objstore.Limit(cfg.Store, max(timeout, DefaultTimeout))
	return &check{
		Config: cfg, data: req.GetData(), report: report, slots: make(chan struct{}, parallel), memory: newMemory(req, cfg.Copy),
		pace:     rate.NewLimiter(rate.Limit(cfg.Rate), block.PackSize),
		pages:    pages{held: map[page]*reading{}},
		missed:   otter.Must(&otter.Options[block.PackID, time.Time]{MaximumSize: 1 << 16}),
		doubled:  otter.Must(&otter.Options[block.PackID, bool]{MaximumSize: 1 << 16}),
		taker:    nobody{},
		served:   func(block.PackID) {},
		unserved: func(string) {},
		turn:     make(chan struct{}, 1),
		timeout:  timeout,
		lister:   lister,
	}
}

// Check reports what it finds, one call at a time, and last the totals. Damage is
// not an error: an error means that the check could not be finished.
func Check(ctx context.Context, cfg Config, req *api.CheckRequest, report func(*api.CheckReport)) error {
	c := newCheck(cfg, req, report)
	if err := c.awaitCheckpoint(ctx); err != nil {
		return err
	}
	release, err := c.pin(ctx)
	for ; errors.Is(err, api.Code_EXPIRED) && pause(ctx); release, err = c.pin(ctx) {
		c.state, c.start = c.Replica.Current(), time.Now() // history is so short that the horizon got there first
	}
	if err == nil { // a tree too damaged to take a write is checked without
		defer release()
	}
	if c.AwaitStored != nil && !c.ReadOnly {
		asked := time.Now()
		limited, cancel := context.WithTimeout(ctx, objstore.Patience)
		defer cancel()
		if err := c.AwaitStored(limited, c.state); err != nil {
			return err
		}
		c.start = c.start.Add(time.Since(asked))
	}
	defer every(ctx, progressEvery, func(context.Context) { c.progress("") })()
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"catalog", c.checkCatalog}, {"live tree", c.checkLive}, {"names and pins", c.checkHolds},
		{"trash", c.checkTrash}, {"history", c.checkHistory}, {"counts", c.checkCounts}, {"leaks", c.findLeaks},
	} {
		c.progress(step.name)
		if err := c.run(ctx, step.run); err != nil {
			return err
		}
	}
	for _, err := range c.silent.Range { // All else has been checked.
		return err.(error)
	}
	c.progress("done")
	return nil
}

// awaitCheckpoint takes a state whose base has every change acknowledged so far, so that the live tree is
// all in blocks. If checkpointing is stuck it makes do with an older one: the commits since are checked too.
func (c *check) awaitCheckpoint(ctx context.Context) (err error) {
	if c.state, err = retry.ThroughFailover(ctx, c.Replica.Latest); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	for changed := c.state.Root.Changed; c.state.Base < changed && c.state.Damage == nil && !c.ReadOnly && pause(limited); {
		c.state = c.Replica.Current()
	}
	c.start = time.Now()
	return ctx.Err()
}

// pin holds the live tree until release is called.
func (c *check) pin(ctx context.Context) (release func(), err error) {
	commit := func(ctx context.Context, op *api.Op) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, pinLifetime/6)
		defer cancel()
		return c.Commit(ctx, op)
	}
	take := &api.TakeLease{
		Nonce: commitlog.Nonce(), Seconds: uint32(pinLifetime.Seconds()), Pin: true, Whole: true, Version: c.state.Base,
	}
	version, err := commit(ctx, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if err != nil {
		return nil, err
	}
	lease := &api.Lease{Version: version, Nonce: take.GetNonce()}
	stop := every(ctx, pinLifetime/4, func(ctx context.Context) {
		// If the pin is lost and that matters, checkLive says so.
		_, _ = commit(ctx, &api.Op{Op: &api.Op_RenewLease{RenewLease: &api.RenewLease{Lease: lease, Seconds: take.GetSeconds()}}})
	})
	return func() {
		stop()
		_, _ = commit(ctx, &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: lease}}}) // or it expires
	}, nil
}

// catalog returns the newest catalog that this server has. A long check outlives any one state of it.
func (c *check) catalog() catalog.Catalog {
	return catalog.Open(c.Catalog, c.Replica.Current().Catalog)
}

// latestCatalog returns a catalog that knows of every delete made before the call.
func (c *check) latestCatalog(ctx context.Context) (catalog.Catalog, error) {
	for start := time.Now(); ; {
		_, err := retry.ThroughFailover(ctx, c.Replica.Latest)
		if err == nil || time.Since(start) > c.timeout || !pause(ctx) { // An outage must not undo hours of work.
			return c.catalog(), err
		}
	}
}

// progress reports the totals, and moves on to a step unless that is empty.
func (c *check) progress(step string) {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if c.step == "done" {
		return
	}
	c.step = cmp.Or(step, c.step)
	c.report(&api.CheckReport{Report: &api.CheckReport_Totals{Totals: &api.CheckTotals{
		Step: c.step, Version: c.state.Base, Nodes: c.nodes.Load(), Bodies: c.bodies.Load(), Chunks: c.chunks.Load(),
		Commits: c.commits.Load(), ReadBytes: c.read.Load(), Damaged: c.damaged.Load(),
		Spared: c.spared.Load(), References: c.references.Load(), LeakedObjects: c.leaked.Load(), LeakedBytes: c.leakedBytes.Load(),
		CountsChecked: c.countsChecked.Load(),
	}}})
}

func (c *check) send(r *api.CheckReport) {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	c.report(r)
}
