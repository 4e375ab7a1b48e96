package commit

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// What a write costs is not estimated from its request, but counted where it is spent: as a node is copied, a row is read or
// set, or a change is added to the commit. That holds for every write, refused or not. The counts are used in three places:
//
//   - A write is refused, and undone, once it has cost too much. One step on a short path cannot, so it needs no undo.
//   - A batch takes no more writes of a token that has had its share, and none at all once its commit is large. They wait for the next.
//   - The nodes that stay dirty are part of the tail's weight, so they bring the next checkpoint forward, and count against its bound.
const (
	// A write may do this much work, and more for each operation, since each of those may well be on a cold path of its own.
	maxWriteWork, maxWorkPerOp = 256 << 20, 32 << 10
	// Of a token's work in a batch, only what is beyond that of ordinary writes counts towards maxBatchWork.
	freeWork, freeWorkPerOp = 16 << 10, 4 << 10
	maxBatchWork            = 32 << 20

	// One write more than a full commit is still within api.MaxFrame. One write more than a token's share does not fill a commit.
	maxWriteBytes  = 24 << 20
	maxTokenBytes  = 8 << 20
	maxCommitBytes = 36 << 20
)

var (
	errTooCostly = api.Errorf(api.Code_INVALID, "", "this write would rewrite too many directories, or compare too many locks: split it into smaller ones")
	errTooLarge  = api.Errorf(api.Code_INVALID, "", "this write would add over %d MiB to its commit: split it into smaller ones", maxWriteBytes>>20)
)

// cost is what writes have spent.
type cost struct {
	work  int // See namespace.Editor.Work.
	bytes int // These were added to the commit.
}

// costOf returns what has been spent on a draft so far. Bytes that were undone do not count, but work does.
func costOf(draft *commitlog.Draft) cost {
	return cost{work: draft.Tree.Work() + draft.RowMeter.Work, bytes: draft.Logged}
}

func (c cost) since(start cost) cost { return cost{c.work - start.work, c.bytes - start.bytes} }

// meter holds one write to its limits.
type meter struct {
	draft *commitlog.Draft
	start cost
	limit int
	trial bool // The limit is lower than the write's own, and holds for every operation.
}

func newMeter(draft *commitlog.Draft, req *write) meter {
	return meter{draft: draft, start: costOf(draft), limit: maxWriteWork + maxWorkPerOp*len(req.GetWrite().GetOps())}
}

// within returns m with a limit of work that is no higher than this.
func (m meter) within(limit int) meter {
	m.trial = limit < m.limit
	m.limit = min(m.limit, limit)
	return m
}

func (m meter) spent() cost { return costOf(m.draft).since(m.start) }

// check fails if the write has cost too much.
func (m meter) check() error {
	switch spent := m.spent(); {
	case spent.work > m.limit:
		return errTooCostly
	case spent.bytes > maxWriteBytes:
		return errTooLarge
	}
	return nil
}

// bound does one operation of a write that can be undone, and cuts it short if the write comes to cost too much.
func (m meter) bound(req *write, op *api.Op, do func() error) error {
	// A server ends many leases in one write, and would only send it again if it were refused. It does that for any that are left out.
	if !m.trial && (op.GetEndClaimLease() != nil || op.GetNoteSilence() != nil) && req.GetWho() == "" {
		if m.spent().work > m.limit {
			return nil
		}
		return do()
	}
	if err := m.check(); err != nil {
		return err
	}
	// It must be possible to let go of any claim, and an unlock costs only in proportion to the claims that there are.
	onClaims := op.GetLock() != nil || op.GetEndClaimLease() != nil
	if onClaims && !m.trial {
		return do()
	}
	left := m.limit - m.spent().work + 1
	lift := m.draft.Tree.Limit(left)
	m.draft.RowMeter.Limit = m.draft.RowMeter.Work + left
	err := do()
	m.draft.RowMeter.Limit = 0
	lift()
	if errors.Is(err, namespace.ErrTooCostly) {
		return errTooCostly
	}
	if err != nil {
		return err
	}
	return m.check()
}

// whileCheap does one of several operations beside other writes. A costly write is left to the meter.
func (tx transaction) whileCheap(index int, do func() error) error {
	const cheapWork, cheapBytes = 1 << 20, 512 << 10
	before := tx.tree.Work()
	err := do()
	tx.beside.work += tx.tree.Work() - before
	if tx.beside.work > cheapWork+maxWorkPerOp*index || tx.beside.bytes > cheapBytes {
		return errAlone
	}
	return err
}

// spending is what the writes of one batch have cost. Those that are applied side by side share it.
type spending struct {
	anyExhausted atomic.Bool

	mu      sync.Mutex
	byToken map[string]cost
	bytes   int

	// Each worker keeps a tab for one token, and settles that when it has grown. So ordinary writes take no lock.
	tabs [namespace.MaxWorkers]tab
}

// maxTab is the most bytes that a tab holds, so the bounds may be passed by that much for each worker.
const maxTab = 16 << 10

type tab struct {
	who   string
	bytes int
	_     [104]byte // This keeps two tabs out of one line of the cache.
}

// charge is for a write that was applied by itself.
func (s *spending) charge(p *pending, spent cost) {
	s.add(p.payer(), cost{p.excessOf(spent.work), spent.bytes})
}

// payer returns the token whose share a write uses. A family has one, or each child could hold the committer in turn.
func (p *pending) payer() string { return cmp.Or(p.founder, p.who) }

func (p *pending) excessOf(work int) int { return max(work-freeWork-freeWorkPerOp*p.count, 0) }

// chargeTab is charge, for a worker. Call settleTabs once they are all done.
func (s *spending) chargeTab(worker int, p *pending, spent cost) {
	t := &s.tabs[worker]
	if t.who != p.payer() {
		s.settle(t, 0)
		t.who = p.payer()
	}
	t.bytes += spent.bytes
	if excess := p.excessOf(spent.work); excess > 0 || t.bytes > maxTab {
		s.settle(t, excess)
	}
}

func (s *spending) settle(t *tab, work int) {
	if t.bytes > 0 || work > 0 {
		s.add(t.who, cost{work, t.bytes})
		t.bytes = 0
	}
}

func (s *spending) settleTabs() {
	for i := range s.tabs {
		s.settle(&s.tabs[i], 0)
	}
}

func (s *spending) add(who string, spent cost) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byToken == nil {
		s.byToken = map[string]cost{}
	}
	total := s.byToken[who]
	total.work += spent.work
	total.bytes += spent.bytes
	s.byToken[who] = total
	s.bytes += spent.bytes
	if s.isOver(total) {
		s.anyExhausted.Store(true)
	}
}

func (s *spending) isOver(token cost) bool {
	return token.work > maxBatchWork || token.bytes > maxTokenBytes || s.bytes > maxCommitBytes
}

// exhausted reports whether a token's further writes must wait for the next batch.
func (s *spending) exhausted(who string) bool {
	if !s.anyExhausted.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isOver(s.byToken[who])
}

// giveBackPostponed leaves writes for the next batch. A batch does not go by order of arrival, so later writes may
// use up their token's share again. One that has been passed over a few times therefore joins those that go first.
func (b *batch) giveBackPostponed() {
	const patience = 4
	slices.SortStableFunc(b.postponed, func(p, q *pending) int { return cmp.Compare(p.arrival, q.arrival) })
	var others []*pending
	for _, p := range b.postponed {
		joined := false
		if p.passed >= patience && p.ticket == 0 {
			joined = b.sequencer.queue.joinWaiting(p) // If there is no room there, older writes of its token are draining.
		}
		if !joined {
			others = append(others, p)
		}
	}
	b.sequencer.queue.giveBack(others...)
}
