package commit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/announce"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

// sequencer runs one epoch of one committer. All but head, published and flights belong to the batch loop.
type sequencer struct {
	*Committer
	root        commitlog.Root // as the takeover left it
	epoch       commitlog.Epoch
	head        atomic.Pointer[commitlog.State] // the newest, published or not
	published   atomic.Uint64                   // This is the number of the last commit that this epoch has published.
	replyCache  *commitlog.ReplyCache
	checkpoints checkpoints
	leases      *leases.Table
	board       *announce.Board
	moves       *namespace.Moves // It is brought up to date only when a base has moved.
	lastCommit  time.Time
	downtime    downtime
	delays      unrecordedDelays
	loneWriter  commitlog.ClientID // It sent the only write of the last commit; zero if that had none or several.
	closedEarly bool               // The last commit was given to one write that closed it.

	loadedReplies chan *commitlog.LoadedSegment
	repliesMerged chan struct{} // It is closed, and replaced, when a segment has been merged.

	flights    chan *flight
	backlog    *backlog
	swung      chan struct{} // The publisher signals each swing.
	lastTurn   time.Time
	parking    chan struct{} // a slot for each request whose blocks are being fetched
	followers  followers
	rehearsals rehearsalSlots
	lastSize   int
	tasks      sync.WaitGroup
	end        context.CancelCauseFunc

	results     []result       // Each batch uses this room again.
	remembering sync.WaitGroup // Until it is done, the reply cache is taking in the last commit.
}

func newSequencer(c *Committer, root commitlog.Root, head *commitlog.State, replyCache *commitlog.ReplyCache) *sequencer {
	seq := &sequencer{
		Committer: c, root: root, epoch: root.Epoch, replyCache: replyCache,
		flights: make(chan *flight, maxFlights), parking: make(chan struct{}, maxParked), rehearsals: newRehearsalSlots(),
		backlog: newBacklog(root), swung: make(chan struct{}, 1), followers: followers{of: map[writeID]*following{}},
		loadedReplies: make(chan *commitlog.LoadedSegment), repliesMerged: make(chan struct{}),
		checkpoints: checkpoints{stored: make(chan *commitlog.Checkpoint, 1), reloaded: make(chan *commitlog.State, 1)},
	}
	seq.delays.urgent = make(chan struct{}, 1)
	if root.Delay.First != 0 {
		seq.delays.add(root.Delay)
	}
	seq.head.Store(head)
	seq.clock.See(head.TimeMs)
	seq.inheritTail(head)
	seq.inheritCopies(head)
	if gap := c.cfg.Now().Sub(time.UnixMilli(head.TimeMs)); gap >= minDowntime && head.Number > 1 {
		seq.downtime.add(gap)
	}
	return seq
}

// run returns once the epoch has ended and every request that it took is answered or back in the queue.
func (seq *sequencer) run(ctx context.Context, end context.CancelCauseFunc) {
	seq.end = end
	seq.cfg.Replica.Offer(seq.head.Load())
	defer seq.cfg.Replica.Offer(nil)
	seq.ahead.sequencer.Store(seq)
	defer seq.ahead.sequencer.Store(nil)

	seq.startLeases(ctx)
	var unpublished []*pending
	seq.tasks.Go(func() { unpublished = seq.publish(ctx) })
	seq.tasks.Go(func() { seq.expireClaimLeases(ctx) })
	seq.tasks.Go(func() { seq.measureDowntime(ctx) })
	seq.startLoadingReplies(ctx)
	end(seq.loop(ctx))
	close(seq.flights)
	seq.tasks.Wait()
	seq.remembering.Wait()

	// The next epoch learns from its reply cache which of these did land, and checks the others afresh.
	seq.Rechecked.Add(uint64(len(unpublished)))
	seq.queue.giveBack(unpublished...)
}

func (seq *sequencer) loop(ctx context.Context) error {
	pace := time.NewTimer(0)
	defer pace.Stop()
	for {
		due := seq.tendCheckpoints(ctx)
		requests := seq.queue.ready
		// A reloaded state goes first: each commit that it misses is one more to replay on this loop.
		if len(seq.checkpoints.reloaded) > 0 {
			requests = nil
		}
		var paused <-chan time.Time
		if pause := max(seq.tailPause(), seq.copiesPause(), seq.throttlePause()); pause > 0 {
			requests = nil
			paused = time.After(pause)
		}
		var err error
		select {
		case <-requests:
			err = seq.commit(ctx, pace, nil)
		case checkpoint := <-seq.checkpoints.stored:
			seq.checkpoints.busy = false
			seq.checkpoints.writing = time.Time{}
			seq.health.reset()
			err = seq.commit(ctx, pace, checkpoint)
		case s := <-seq.checkpoints.reloaded:
			if emptyCommitDue := seq.adopt(ctx, s); emptyCommitDue {
				err = seq.commit(ctx, pace, nil)
			}
		case <-seq.delays.urgent:
			err = seq.commit(ctx, pace, nil)
		case loaded := <-seq.loadedReplies:
			seq.mergeReplies(loaded)
		case <-due:
		case <-paused:
		case <-ctx.Done():
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// commit waits for its turn, makes one commit of whatever is queued by then,
// and sends it on its way. It announces checkpoint, unless that is nil.
func (seq *sequencer) commit(ctx context.Context, pace *time.Timer, checkpoint *commitlog.Checkpoint) error {
	if !seq.awaitTurn(ctx, pace) {
		return nil
	}
	seq.lastTurn = time.Now()
	// On a thin link requests wait in the queue, which has a bound and lets small ones pass, and not in sealed commits.
	if err := seq.cfg.Log.BlockStore.Link.AwaitRoom(ctx, uplink.Urgent); err != nil {
		return err
	}
	pace.Reset(seq.cfg.Cadence)
	began := time.Now()
	head := seq.head.Load()
	c := &commitlog.Commit{
		ID:     commitlog.ID{Number: head.Number + 1, Epoch: seq.epoch},
		Parent: head.Head, EpochStart: seq.root.Head.Number + 1, Published: seq.published.Load(),
		TimeMs: seq.clock.Ms(seq.cfg.Now()), Checkpoint: head.Checkpoint,
	}
	if checkpoint != nil {
		c.Checkpoint = checkpoint
	}
	b, err := seq.newBatch(ctx, head, c)
	if err != nil {
		return err
	}
	seq.leases.BeginBatch()
	if c.Number == seq.checkpoints.placeholdersAt {
		b.housekeeping = true
	} else if b.fillWithWaiting(seq.admit(head, seq.queue.takeWaiting())) {
		b.fillFromQueue(head, began.Add(seq.cfg.Cadence))
	}
	b.close()
	seq.followers.wake(b.answers)
	if len(b.answers) == 0 && checkpoint == nil && !b.housekeeping {
		seq.leases.EndBatch(head.Number)
		return nil
	}
	seq.leases.EndBatch(c.Number)
	canonical := b.seal(seq.lastSize + seq.lastSize/4)
	f := &flight{id: c.ID, answers: b.answers, ready: make(chan struct{}), timeMs: c.TimeMs, dated: began, sealed: time.Now()}
	seq.tasks.Go(func() { seq.store(ctx, f, canonical, b.baseBlocks.Blocks()) })
	seq.lastSize = c.Size
	seq.loneWriter = commitlog.ClientID{}
	if len(b.answers) == 1 {
		seq.loneWriter = b.answers[0].id.client
	}
	seq.Commits.Add(1)
	seq.lastCommit = time.Now()
	seq.checkpoints.count(c, seq.lastCommit)
	seq.setHead(b.draft.Freeze())
	seq.LoopMicros.Add(uint64(time.Since(began).Microseconds()))
	seq.flights <- f // waits while too many are unpublished; the publisher drains it even when the epoch ends
	return nil
}

// replicatedCadence is the least time between the commits of several clients under the rule "replicated".
const replicatedCadence = 2 * time.Millisecond

// awaitTurn waits until the next commit is due, and reports whether the epoch goes on.
// A commit that makes no PUT of its own is due as soon as the last is published.
func (seq *sequencer) awaitTurn(ctx context.Context, pace *time.Timer) bool {
	var swung <-chan struct{}
	if seq.root.Replicated {
		swung = seq.swung
	} else {
		seq.awaitCompany(ctx)
	}
	for !seq.nobodyToWaitFor() {
		if seq.root.Replicated && seq.published.Load() == seq.head.Load().Number {
			return retry.Sleep(ctx, replicatedCadence-time.Since(seq.lastTurn))
		}
		select {
		case <-swung:
		case <-pace.C:
			return true
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// nobodyToWaitFor reports whether one client is writing alone, and waits for each answer. The cadence
// would gather nothing for it. Such commits come one at a time, so the store's latency bounds their rate.
func (seq *sequencer) nobodyToWaitFor() bool {
	isLone := func(p *pending) bool { return p.id.client == seq.loneWriter }
	return seq.published.Load() == seq.head.Load().Number && seq.queue.holdsOnly(isLone)
}

// awaitCompany holds back the finish of a file for a moment, if no other write is queued. No program waits for it, and
// the one that closed the file is likely to write again at once. That would otherwise wait out a whole cadence.
func (seq *sequencer) awaitCompany(ctx context.Context) {
	const most, step = 5 * time.Millisecond, 250 * time.Microsecond
	for end := time.Now().Add(most); seq.queue.holdsOnly(isFinish) && time.Now().Before(end); {
		if !retry.Sleep(ctx, step) {
			return
		}
	}
}

func (seq *sequencer) setHead(s *commitlog.State) {
	seq.clock.See(s.TimeMs)
	seq.head.Store(s)
	seq.cfg.Replica.Offer(s)
}
