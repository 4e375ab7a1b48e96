package commit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

var (
	// bulkOps is the size from which a transaction waits behind ordinary requests.
	bulkOps = 32
	// MaxFinishes is the most files that a mount finishes in one write.
	MaxFinishes = 128
	// maxBatchBytes keeps a commit small enough to be stored quickly.
	maxBatchBytes = 3 << 20
)

// Every commit goes through all the requests that have had to wait, so their lane has only this fraction of another's limit.
const waitingShare = 8

// Finishes may exceed a lane's limit by this fraction of it.
const finishShare = 4

// pending is a request on its way through the committer.
type pending struct {
	write
	done func(*api.Outcome)
	// These repeat what Request says. On the loop, each step into it would be a cache miss.
	id      writeID
	awaited uint64
	who     string
	founder string
	count   int // of operations, and at least 1

	size       int
	arrival    int64              // It orders the requests of a lane.
	ticket     int64              // It orders the requests that have had to wait for a later commit, and is 0 for the others.
	turn       int64              // It is the ticket, or a later number if its token has since gone first in a commit.
	obstacle   string             // This is the path that it last had to wait for.
	passed     int                // So many batches have had no room left for its token.
	waited     bool               // It has had to wait for a later commit.
	lookedUp   bool               // It has been parked while the blocks on its paths were fetched.
	closes     bool               // Nothing may follow it in its commit.
	after      []uint64           // It must follow these writes of its client.
	leader     uint64             // This is the last of them that had no outcome.
	earlySince time.Time          // It has waited for them since then.
	outcome    *api.Outcome       // to be given once its commit is published
	settledIn  *commitlog.Commit  // This is the last commit that was given its outcome.
	tried      bool               // some draft has had it
	held       map[block.Hash]any // blocks fetched for it, which the cache might not keep

	parts     []pending // See parts.go.
	partsLeft int       // So many of them have yet to be recorded by this batch.
	whole     *pending  // It is set in a part.

	announced bool          // It has waited for an announcement.
	asked     bool          // The holders of the files that concern it have been asked about them.
	rowsOf    *leases.Table // If it is set, the request changes that table's rows, and no later epoch may apply it.
}

// writeID is the same in every attempt at one write.
type writeID struct {
	client   commitlog.ClientID
	sequence uint64
}

func newPending(req *Request, done func(*api.Outcome)) *pending {
	w := req.GetWrite()
	p := &pending{
		write: newWrite(req), done: done, count: max(1, len(w.GetOps())),
		id: writeID{commitlog.ClientID(w.GetClient()), w.GetSequence()}, awaited: w.GetAwaited(), who: req.GetWho(),
		founder: req.GetFounder(),
	}
	p.after = w.GetAfter()
	p.size, p.closes = p.plan.Bytes(), p.plan.ClosesCommit()
	for _, external := range req.GetExternals() {
		p.size += 2 * len(external.GetEntry()) // it goes into the tree and the catalog
	}
	p.parts = p.split()
	return p
}

func (p *pending) answer(outcome *api.Outcome) {
	if done := p.done; done != nil {
		p.done = nil
		if !planted.On(planted.AnswerBeforeSwing) && !planted.On(planted.RefuseEarly) { // Those may apply it again.
			p.unbind()
		}
		done(outcome)
	}
}

// fail answers without a commit.
func (p *pending) fail(err *api.Error) {
	if p.tried {
		err = api.Errorf(api.Code_UNKNOWN, "", "%s", err.GetDetail())
	}
	p.answer(&api.Outcome{Error: err})
}

// queue is the requests that wait for a commit. It outlives epochs.
type queue struct {
	limit int
	ready chan struct{}
	open  atomic.Bool

	mu          sync.Mutex
	small, bulk lane
	// The requests that have had to wait have a lane of their own, or they would hold up their tokens' others.
	waiting lane
	tickets int64
}

func (q *queue) empty() bool { return q.small.empty() && q.bulk.empty() && q.waiting.empty() }

// idle is empty, for a caller that does not hold the lock.
func (q *queue) idle() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.empty()
}

func (q *queue) laneOf(p *pending) *lane {
	if p.ticket != 0 {
		return &q.waiting
	}
	finishes := p.parts != nil && p.count <= MaxFinishes // Ordinary requests follow those, so they cannot wait behind.
	if p.count >= bulkOps && !finishes {
		return &q.bulk
	}
	return &q.small
}

// isFinish reports whether p is of the kind that a mount's later writes follow.
func isFinish(p *pending) bool {
	w := p.GetWrite()
	return len(w.GetOps()) > 0 && !w.GetDescribe() && w.Ops[0].GetPatch().GetSave().GetStage() == api.Save_FINISHED
}

func (q *queue) push(p *pending) api.Code {
	limit := q.limit
	if isFinish(p) {
		limit += limit / finishShare // To shed it would waste the room of all that are let in to follow it.
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.laneOf(p)
	switch {
	case !q.open.Load():
		return api.Code_UNAVAILABLE
	case l.full(p.who, limit):
		return api.Code_OVERLOADED
	}
	if l.empty() {
		q.signal()
	}
	l.push(p)
	return api.Code_OK
}

func (q *queue) signal() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// giveBack puts requests that were taken at the front again.
func (q *queue) giveBack(taken ...*pending) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, l := range []*lane{&q.small, &q.bulk, &q.waiting} {
		var front []*pending
		for _, p := range taken {
			if q.laneOf(p) == l {
				front = append(front, p)
			}
		}
		l.pushFront(front)
	}
	if !q.empty() {
		q.signal()
	}
}

// joinWaiting puts a request behind those that wait for a later commit, unless its token has too many there. They
// may leave at only one a commit, so each counts at once: a token that overshot the limit would keep the others out for minutes.
func (q *queue) joinWaiting(p *pending) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	limit := q.limit / waitingShare
	if q.waiting.full(p.who, limit) || q.waiting.bytes+p.size > limit && !q.waiting.modest(p.who, limit) {
		return false
	}
	q.tickets++
	p.ticket = q.tickets
	p.turn = q.tickets
	q.waiting.push(p)
	return true
}

// giveTurn moves to the front the oldest request of the token that has not been there for longest, and sends that token
// to the end of the round. Requests that close their commit have a round of their own.
func (q *queue) giveTurn(waiting []*pending, closes bool) {
	next := -1
	for i, p := range waiting {
		if p.closes == closes && (next < 0 || p.turn < waiting[next].turn) {
			next = i
		}
	}
	if next < 0 {
		return
	}
	first := waiting[next]
	copy(waiting[1:], waiting[:next])
	waiting[0] = first

	q.mu.Lock()
	q.tickets++
	turn := q.tickets
	q.mu.Unlock()
	for _, p := range waiting {
		if p.closes == closes && p.who == first.who {
			p.turn = turn
		}
	}
}

// takeWaiting returns all the requests that have had to wait, oldest first.
func (q *queue) takeWaiting() []*pending {
	q.mu.Lock()
	waiting := q.waiting.drain()
	q.mu.Unlock()
	slices.SortFunc(waiting, func(a, b *pending) int { return cmp.Compare(a.ticket, b.ticket) })
	return waiting
}

// holdsOnly reports whether one write is queued, and passes a test.
func (q *queue) holdsOnly(test func(*pending) bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.small.turns) != 1 || !q.bulk.empty() || !q.waiting.empty() {
		return false
	}
	waiting := q.small.turns[0]
	return waiting.len() == 1 && test(waiting.first())
}

// take returns the next batch, of about maxOps operations at most. Bulk loads
// always get a turn, but only a quarter of the batch while others are waiting.
func (q *queue) take(maxOps int) []*pending {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch := q.small.take(nil, maxOps, maxBatchBytes)
	if len(batch) > 0 {
		batch = q.bulk.take(batch, maxOps/8, maxBatchBytes/4)
	} else {
		batch = q.bulk.take(batch, maxOps, maxBatchBytes)
	}
	if !q.empty() {
		q.signal()
	}
	return batch
}

// takeSmall is take, for a batch that has had its bulk loads.
func (q *queue) takeSmall(ops, bytes int) []*pending {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.small.take(nil, ops, bytes)
}

// await reports whether a request is waiting, once one is or something else has happened.
func (q *queue) await(ctx context.Context, interrupt <-chan struct{}) bool {
	select {
	case <-q.ready:
		q.signal()
		return true
	case <-interrupt:
	case <-ctx.Done():
	}
	return false
}

// close turns away what is waiting, and whatever comes until the queue is opened again.
func (q *queue) close() {
	q.mu.Lock()
	q.open.Store(false)
	waiting := slices.Concat(q.small.drain(), q.bulk.drain(), q.waiting.drain())
	q.mu.Unlock()
	for _, p := range waiting {
		p.fail(api.Errorf(api.Code_UNAVAILABLE, "", "the committer has changed"))
	}
}
