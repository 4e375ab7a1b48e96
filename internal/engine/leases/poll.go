package leases

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// pollEvery is the longest time between two notices to one holder.
	pollEvery = time.Second
	// pollSoon is that for a poll that is to be answered soon.
	pollSoon = 250 * time.Millisecond
	// pollGrid makes idle polls fall due together, so that one read of the register serves many.
	pollGrid = 100 * time.Millisecond
	// roundGap is the least time between two such reads.
	roundGap       = time.Millisecond
	confirmTimeout = 2 * time.Second
)

// poll is a Poll that has not been answered.
type poll struct {
	holder    *holder
	named     uint64 // This is the lease that its client had.
	heard     uint64 // Its client has had the notices up to this serial.
	published uint64 // They have told it of the versions up to this.
	every     time.Duration
	places    []string
	subtrees  []string
	arrived   time.Time
	term      time.Duration // The lease lasts so long from the arrival.
	timer     *time.Timer
	done      func(*api.Notice, *api.Error)
}

// CheckPoll refuses a poll that is malformed.
func CheckPoll(req *api.Poll) *api.Error {
	longest := max(len(req.GetPlaces()), len(req.GetAnswered()), len(req.GetUnused()))
	if len(req.GetClient()) != api.ClientSize || longest > api.MaxPlaces || len(req.GetSubtrees()) > api.MaxSubtrees {
		const text = "a poll needs a client, lists of up to %d, and up to %d subtrees"
		return api.Errorf(api.Code_INVALID, "", text, api.MaxPlaces, api.MaxSubtrees)
	}
	for _, path := range slices.Concat(req.GetPlaces(), req.GetSubtrees()) {
		if err := api.CheckPath(path); err != nil {
			return api.AsError(err)
		}
	}
	return nil
}

// Poll takes a poll that has passed CheckPoll, from a token that may look its places up.
// Done is called exactly once, and must neither wait nor use the table.
func (t *Table) Poll(who string, req *api.Poll, done func(*api.Notice, *api.Error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		done(nil, errClosed())
		return
	}
	h := t.byClient[string(req.GetClient())]
	if h == nil && !req.GetEnd() {
		h = t.open(who, string(req.GetClient()))
	}
	if h != nil && req.GetEnd() {
		t.lapse(h)
		t.noteUnmount(h.client)
	}
	if h == nil || h.state == lapsed {
		done(&api.Notice{Lapsed: t.hasEnded(req.GetLease())}, nil)
		return
	}

	t.endAbsence(h)
	for len(h.orders) > 0 && h.sent(req.GetSeen()) && h.orders[0].seenBy(req.GetSeen()) {
		t.acknowledge(h, h.orders[0])
		h.orders = h.orders[1:]
	}
	t.takeAnswers(h.client, req.GetAnswered())
	now := time.Now()
	h.renew(now)
	p := &poll{
		holder: h, named: req.GetLease(), every: pollEvery, places: req.GetPlaces(), subtrees: req.GetSubtrees(),
		arrived: now, term: max(0, h.until.Sub(now)), published: req.GetPublished(), done: done,
	}
	if heard := cmp.Or(req.GetHeard(), req.GetSeen()); h.sent(heard) {
		p.heard = heard
		t.takeUnused(h, req.GetUnused(), heard)
	}
	if req.GetSoon() {
		p.every = pollSoon
	}
	t.hold(p)
}

// open returns a new holder, or nil if there are too many.
func (t *Table) open(who, client string) *holder {
	if len(t.holders) >= maxHolders || t.byToken[who] >= maxHolders/4 {
		return nil
	}
	h := t.add(1+rand.Uint64N(math.MaxUint64), client)
	h.who = &who
	t.byToken[who]++
	t.unlisted.add(h)
	return h
}

// hasEnded reports whether writes have stopped waiting for a lease.
func (t *Table) hasEnded(lease uint64) bool {
	return lease != 0 && t.holders[lease] == nil && t.holders[unread] == nil
}

// sent reports whether a notice to this holder had that serial.
func (h *holder) sent(serial uint64) bool { return h.first < serial && serial <= h.serial }

func (o *order) seenBy(serial uint64) bool { return o.serial != 0 && o.serial <= serial }

// hold keeps a poll until there is news for it, or it is due.
func (t *Table) hold(p *poll) {
	h := p.holder
	t.release(h) // One of the two has been given up, but they may have overtaken each other.
	h.held = p
	due := t.start.Add(h.lastNotice.Add(p.every).Sub(t.start).Truncate(pollGrid))
	news := len(h.orders) > 0 && !h.orders[len(h.orders)-1].seenBy(p.heard)
	switch {
	case h.state == listing:
	case news || len(p.places)+len(p.subtrees) > 0:
		t.release(h)
	default:
		p.timer = time.AfterFunc(due.Sub(p.arrived), func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			if h.held == p {
				t.release(h)
			}
		})
	}
}

// release has a holder's poll answered, if one is held.
func (t *Table) release(h *holder) {
	if h.held == nil {
		return
	}
	if h.held.timer != nil {
		h.held.timer.Stop()
	}
	t.due.add(h.held)
	h.held = nil
}

// give sends an order with a holder's next notice.
func (t *Table) give(h *holder, o *order) *order {
	o.made = time.Now()
	o.done = make(chan struct{})
	h.orders = append(h.orders, o)
	if h.state == live {
		t.release(h)
	}
	return o
}

func (t *Table) answerPolls(ctx context.Context) {
	var slow sync.WaitGroup
	defer slow.Wait()
	for {
		select {
		case <-t.due.ready:
		case <-ctx.Done():
			return
		}
		t.mu.Lock()
		polls := t.due.take()
		t.mu.Unlock()
		t.answer(ctx, polls, &slow)
		retry.Sleep(ctx, roundGap)
	}
}

func (t *Table) confirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	return t.cfg.Confirm(ctx)
}

// answer leaves the polls that have to wait for something to goroutines in slow.
func (t *Table) answer(ctx context.Context, polls []*poll, slow *sync.WaitGroup) {
	if err := t.confirm(ctx); err != nil {
		for _, p := range polls {
			p.done(nil, api.Errorf(api.Code_UNAVAILABLE, "", "this server may no longer be the committer: %v", err))
		}
		return
	}
	granting := map[*poll]*api.Notice{}
	for _, p := range polls {
		switch {
		case len(p.subtrees) > 0:
			slow.Go(func() { p.done(t.noticeWithSubtrees(ctx, p), nil) })
		case len(p.places) > 0:
			granting[p] = t.notice(p)
		default:
			p.done(t.notice(p), nil)
		}
	}
	if len(granting) == 0 {
		return
	}
	slow.Go(func() {
		version := t.afterBatch()
		for p, n := range granting {
			n.Version = t.coveredFrom(n, version)
			p.done(n, nil)
		}
	})
}

// notice makes the answer to a poll, but the version of its grants has yet to be raised.
func (t *Table) notice(p *poll) *api.Notice {
	t.noticing.Lock()
	defer t.noticing.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	h := p.holder
	if h.state != live {
		return &api.Notice{Lapsed: t.hasEnded(p.named)}
	}
	h.serial++
	h.lastNotice = time.Now()
	n := &api.Notice{Lease: h.lease, Serial: h.serial, TermMs: uint32(termOf(p).Milliseconds()), Version: h.heededFrom}
	n.Lapsed = t.hasEnded(p.named)
	n.Quiet = t.past.before(t.cfg.Quiet)
	n.Published = t.cfg.Published()
	for _, path := range p.places {
		if t.grant(h, path) {
			n.Places = append(n.Places, path)
		}
	}
	for _, path := range p.subtrees {
		if t.grantSubtree(h, path) {
			n.Subtrees = append(n.Subtrees, path)
		}
	}
	t.sealQuestions(h.client)
	for _, o := range h.orders {
		if o.serial == 0 {
			o.serial = h.serial
		}
		if o.seenBy(p.heard) {
			continue
		}
		if o.question != nil {
			n.Questions = append(n.Questions, o.question)
		} else {
			n.Recalls = append(n.Recalls, o.recall)
			n.Keep = max(n.Keep, t.mayKeep(p, o))
		}
	}
	return n
}
