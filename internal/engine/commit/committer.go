// Package commit turns requests into commits: it re-checks each request on the
// newest tree, stores the batch, swings the root, and only then answers.
//
// Invariants:
//   - Store, swing, answer. Refusals wait too: they were worked out on a state
//     that may never commit. An owner may let the swing come first: see backlog.go.
//   - Safety rests on the swing alone. Leading the register only makes it
//     likely to succeed; two committers at once are slow, but correct.
//   - A request that has been applied to any draft is never again called
//     UNAVAILABLE, since that draft's swing may yet land.
//
// An epoch is a committer's time in office. A sequencer runs it, as a pipeline:
//
//	queue ─▶ batch loop ─▶ PUT, many at once ─▶ publisher, in order ─▶ answers
//	             └─▶ checkpoint, then reload, beside it
package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/announce"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// Point names a moment at which a test can stop the committer.
type Point string

// The points that a commit, or a checkpoint, passes through.
const (
	BeforeStore    Point = "before-store"
	BeforeSwing    Point = "before-swing"
	BeforeAnswer   Point = "before-answer"
	BeforeAnnounce Point = "before-announce" // a checkpoint is stored, and no commit names it yet
)

// Options tune a Committer. No answer depends on them, and zero means the default.
type Options struct {
	Cadence         time.Duration // between commits, unless one client is writing alone
	CheckpointEvery time.Duration // the longest that a change waits for a checkpoint; for the default see quiet.go
	MaxBatch        int           // operations in a commit
	MaxQueue        int           // bytes of requests waiting for a commit
	// Memory is how long a silent client's outcomes are remembered.
	Memory time.Duration
	// ExtraAge, if set, is added to the age of every outcome. With it a test decides when they are forgotten.
	ExtraAge func() time.Duration
	// MaxReplyBytes bounds the memory that the remembered outcomes take. One token may have a quarter of it.
	MaxReplyBytes int
	// MaxTailCommits and MaxTailBytes bound the commits since the last checkpoint, and the memory that they take.
	MaxTailCommits, MaxTailBytes int
	// StoreTimeout is how long the store may take no commit before the committer gives way to another.
	// While it answers other requests, the bytes in flight are given time on top of that.
	StoreTimeout time.Duration
	// AskTimeout is how long a mount that keeps renewing its lease may take to say whether a file is still open.
	AskTimeout time.Duration
	// Quiet is how long a directory must have gone without a change before mounts may hold all that is in it.
	Quiet time.Duration
	// Crowd is how many mounts there must be before servers vouch for directories: see package announce.
	Crowd int
	// VouchFor is how long they then do so, at least.
	VouchFor time.Duration
	// Young is how long a new directory can be displaced with no announcement.
	Young time.Duration
	// Rival makes this server commit what it is sent even when it does not lead the register.
	Rival   bool
	Now     func() time.Time
	AtPoint func(context.Context, Point) // called at each Point, if set
}

func (o Options) withDefaults() Options {
	o.Cadence = cmp.Or(o.Cadence, 15*time.Millisecond)
	o.CheckpointEvery = cmp.Or(o.CheckpointEvery, defaultCheckpointEvery)
	o.MaxBatch = cmp.Or(o.MaxBatch, 16384)
	o.MaxQueue = cmp.Or(o.MaxQueue, 64<<20)
	o.Memory = cmp.Or(o.Memory, 10*time.Minute)
	o.MaxReplyBytes = cmp.Or(o.MaxReplyBytes, 192<<20)
	o.MaxTailCommits = cmp.Or(o.MaxTailCommits, 16384)
	o.MaxTailBytes = cmp.Or(o.MaxTailBytes, 1280<<20)
	o.StoreTimeout = cmp.Or(o.StoreTimeout, 5*time.Second)
	o.AskTimeout = cmp.Or(o.AskTimeout, 10*time.Second)
	o.Quiet = cmp.Or(o.Quiet, 10*time.Second)
	o.Crowd = cmp.Or(o.Crowd, 32)
	o.Young = cmp.Or(o.Young, time.Second)
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.AtPoint == nil {
		o.AtPoint = func(context.Context, Point) {}
	}
	return o
}

// Config describes a Committer.
type Config struct {
	Options
	// Founding is the rows that the first commit of a tree sets.
	Founding []catalog.Change

	Log      commitlog.Log
	Register register.Register
	Replica  *replica.Replica
	Store    commitlog.Location          // of Log's objects; no root that names another is taken over
	Resign   func(context.Context) error // asks the register for another leader; may be nil
	// AllowPublish must agree before each swing that publishes commits. It may be nil.
	AllowPublish func(context.Context) error
	// AwaitFed returns once another member has a block of a fresh pack, or none is expected to. It may be nil.
	AwaitFed func(context.Context, *block.Ref)
	Logger   *slog.Logger
}

// Counters are totals since a Committer was made.
type Counters struct {
	Epochs, Swings, Commits, Checkpoints, Writes, Rechecked, Parked, Shed atomic.Uint64

	Recalls            atomic.Uint64 // So many times has a write waited for mounts to give places up.
	Announced          atomic.Uint64 // So many times has one waited for an announcement.
	Serial             atomic.Uint64 // So many times has a write been tried by itself, and not beside others.
	LoopMicros         atomic.Uint64 // This is the time that the loop has spent on its batches.
	CheckpointFailures atomic.Uint64
	CheckpointMicros   atomic.Uint64 // This is the time that the finished checkpoints took.
	ReplyBytes         atomic.Uint64 // This is no total, but the size of the reply cache after the last commit.
}

// Committer commits the requests that it is sent, whenever its server leads.
type Committer struct {
	Counters
	cfg   Config
	queue queue
	ahead lookAhead
	clock commitlog.Clock // for the batch loop; it outlasts epochs, however short
	// gaveWay is for the batch loop too. It says that this server has resigned because of a damaged block: all may lack it.
	gaveWay bool

	newRule chan bool // See OfferRule.

	owed    owedCopies
	health  checkpointHealth
	writes  writeHealth
	full    atomic.Bool
	silence silence

	leaseTable    atomic.Pointer[leases.Table]   // It is nil between epochs.
	announcements atomic.Pointer[announce.Board] // An epoch sets it before its leaseTable.
	expiry        announce.Expiry
}

// New returns a Committer that refuses everything until it is Run.
func New(cfg Config) *Committer {
	cfg.Options = cfg.withDefaults()
	return &Committer{
		cfg: cfg, newRule: make(chan bool), queue: queue{limit: cfg.MaxQueue, ready: make(chan struct{}, 1)},
	}
}

// Accepting reports whether this is the server to send writes to.
func (c *Committer) Accepting() bool { return c.queue.open.Load() }

// Submit queues a request that has passed Check. Done is called exactly once, and must not wait.
// Until then the request is the committer's, which may change it meanwhile.
// The outcome's entry and path are packed: see api.Outcome.Unpacked.
func (c *Committer) Submit(req *Request, done func(*api.Outcome)) {
	if req.ForLeases() {
		c.submitToLeases(req, done)
		return
	}
	c.takeReturns(req.GetWrite().GetReadLease())
	c.hear(req)
	p := newPending(req, done)
	if !c.ahead.start(p) {
		c.enqueue(p)
	}
}

func (c *Committer) enqueue(p *pending) {
	if code := c.queue.push(p); code != api.Code_OK {
		c.Shed.Add(1)
		p.fail(api.Errorf(code, "", "this server cannot commit now"))
	}
}

// Reasons for an epoch to end.
var (
	errDeposed = errors.New("this server no longer leads")
	errOutrun  = errors.New("another committer swung the root")
	errNewRule = errors.New("the tree has another rule for when a write is answered")
	errNoStore = errors.New("the store does not serve this committer")
	errNoStart = errors.New("this committer cannot take over")
)

// Confirmed returns a confirmed head that is no older than any answer so far.
func (c *Committer) Confirmed() commitlog.ID { return c.cfg.Replica.Confirmed() }

// Run commits, one epoch after another, until ctx ends.
func (c *Committer) Run(ctx context.Context) {
	defer c.owed.begin(ctx)()
	defer c.queue.close()
	for ctx.Err() == nil {
		view, changed := c.cfg.Register.Watch()
		if !c.mayLead(view) {
			c.queue.close()
			c.health.reset()
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		c.queue.open.Store(true)
		if !view.Leading && !c.queue.await(ctx, changed) {
			continue
		}
		c.recover(ctx, c.lead(ctx))
	}
}

func (c *Committer) mayLead(view register.View) bool {
	return view.Leading || c.cfg.Rival && view.Leader != ""
}

// recover prepares for the epoch after one that ended with err.
func (c *Committer) recover(ctx context.Context, err error) {
	if ctx.Err() != nil || errors.Is(err, errDeposed) || errors.Is(err, errNewRule) {
		return
	}
	c.cfg.Logger.Warn("the committer's epoch ended", "error", err)
	c.writesFailed(err)
	if errors.Is(err, errNoStore) && c.cfg.Resign != nil {
		c.queue.close()
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = c.cfg.Resign(ctx) // if nobody else can lead, we try again
	}
	// Two committers that came straight back would void each other's commits for ever.
	pause := 20 * time.Millisecond
	if errors.Is(err, errOutrun) {
		pause = 400 * time.Millisecond
	}
	retry.Sleep(ctx, rand.N(pause))
}

// lead runs one epoch, and says why it ended.
func (c *Committer) lead(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		for view, changed := c.cfg.Register.Watch(); c.mayLead(view); view, changed = c.cfg.Register.Watch() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		end(errDeposed)
	}()
	t, err := c.takeOver(ctx)
	if refusal, ok := errors.AsType[*api.Error](err); ok && !refusal.GetCode().Transient() {
		err = fmt.Errorf("%w: %w", errNoStart, err)
	}
	if err != nil {
		end(err)
		return context.Cause(ctx)
	}
	c.Epochs.Add(1)
	c.cfg.Logger.Info("committing", "epoch", t.epoch.Number, "version", t.head.Load().Number)
	go func() { end(c.awaitRival(ctx, t.epoch)) }()
	t.run(ctx, end)
	return context.Cause(ctx)
}

// awaitRival returns once a later epoch has committed. An epoch cannot count on a
// lost swing to tell it so: it may have nothing to swing, or fail each request
// for blocks that have been collected since, and meanwhile its replica waits for it.
func (c *Committer) awaitRival(ctx context.Context, ours commitlog.Epoch) error {
	for {
		view, changed := c.cfg.Register.Watch()
		if root, err := commitlog.DecodeRoot(view.Value); err == nil && root.Head.Epoch.Number > ours.Number {
			return errOutrun
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// takeOver swings a new epoch, which voids every swing of older ones, and loads the state to build on.
func (c *Committer) takeOver(ctx context.Context) (*sequencer, error) {
	old, err := c.cfg.Register.Read(ctx)
	if err != nil {
		return nil, err
	}
	root, err := commitlog.DecodeRoot(old)
	if err != nil {
		return nil, err
	}
	if err := c.cfg.Store.Match(root.Store); err != nil {
		return nil, err
	}
	c.cfg.Replica.Learn(root.Head)
	root.Epoch = root.Epoch.Next()
	if root.Replicated {
		root.Epoch.Nonce = segment.Mark(root.Epoch.Nonce)
	}
	if err := c.cfg.Register.Swap(ctx, old, root.Encode()); err != nil {
		return nil, err
	}
	// Long enough to outwait the store's delay, if no peer has the last commits.
	ctx, cancel := context.WithTimeoutCause(ctx, 3*c.cfg.StoreTimeout, errNoStore)
	defer cancel()
	head, err := c.cfg.Replica.AtLeast(ctx, root.Head.Number)
	if err != nil {
		return nil, context.Cause(ctx)
	}
	if head.Head != root.Head {
		return nil, errOutrun
	}
	if head.PrecedesPlaceholders() {
		head, err = c.cfg.Log.Mend(ctx, head)
		if err != nil {
			return nil, errors.Join(context.Cause(ctx), err)
		}
	}
	replyCache, err := c.cfg.Log.ReplyCache(ctx, head, commitlog.ReplyLimits{Age: c.cfg.Memory, Bytes: c.cfg.MaxReplyBytes})
	if err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return newSequencer(c, root, head, replyCache), nil
}
