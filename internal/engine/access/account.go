package access

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

// Limits bound what one token may hold. All but Leases are for each server. Zero means the default.
type Limits struct {
	Memory      int64 // bytes of unfinished messages, of requests under way, and of answers not yet sent
	Connections int64
	Watchers    int64
	Calls       int64 // listings, diffs and other calls outside a session
	Leases      int64 // write leases and claim leases together, and as many pins
	// Linger is how long the connections of a token that has ended stay open, so that the outcomes of its last writes arrive.
	Linger time.Duration
}

// DefaultLimits leave room for 40,000 workers that share one token.
var DefaultLimits = Limits{Memory: 512 << 20, Connections: 100_000, Watchers: 4096, Calls: 32_768, Leases: 250_000, Linger: 3 * time.Second}

func (l Limits) orDefaults() Limits {
	d := DefaultLimits
	return Limits{
		Memory: cmp.Or(l.Memory, d.Memory), Connections: cmp.Or(l.Connections, d.Connections),
		Watchers: cmp.Or(l.Watchers, d.Watchers), Calls: cmp.Or(l.Calls, d.Calls), Leases: cmp.Or(l.Leases, d.Leases),
		Linger: cmp.Or(l.Linger, d.Linger),
	}
}

// gauge is how much a token holds of one resource.
type gauge struct {
	held    atomic.Int64
	limit   int64
	refusal *api.Error
}

// addUpTo adds n, unless that would pass limit. What it refuses never shows in the gauge, where it would get others refused.
func (g *gauge) addUpTo(n, limit int64) bool {
	for {
		held := g.held.Load()
		if n > 0 && held+n > limit {
			return false
		}
		if g.held.CompareAndSwap(held, held+n) {
			return true
		}
	}
}

// account is what one token holds on this server, and what it has done there.
type account struct {
	memory, connections, watchers, calls, leases gauge
	pins                                         gauge // These are counted apart, so that readers cannot stop writes.
	diagnostics                                  gauge // These calls are counted apart, so that a token at its limit can be told why.

	requests, denied, limited atomic.Uint64
	lastDenial, lastLimit     atomic.Pointer[api.Error]
	leasesStale               atomic.Bool // A lease was asked for since they were counted.

	mu   sync.Mutex
	open map[*connection]bool

	history history // It is guarded by Gate.mu.
}

func newAccount(name string, limits Limits) *account {
	a := &account{open: map[*connection]bool{}}
	// What passes by itself is OVERLOADED, which the SDK retries. What the token has to give up is OVER_QUOTA.
	set := func(g *gauge, limit int64, code api.Code, unit, flag string) {
		g.limit = limit
		g.refusal = api.Errorf(code, "", "token %s is at its limit of %d %s (--token-%s)", name, limit, unit, flag)
	}
	set(&a.memory, limits.Memory, api.Code_OVERLOADED, "bytes of requests and unread answers on one server", "memory")
	set(&a.connections, limits.Connections, api.Code_OVERLOADED, "connections to one server", "connections")
	set(&a.calls, limits.Calls, api.Code_OVERLOADED, "calls under way on one server", "calls")
	set(&a.diagnostics, limits.Calls, api.Code_OVERLOADED, "calls for the status of one server", "calls")
	set(&a.watchers, limits.Watchers, api.Code_OVER_QUOTA, "watchers on one server", "watchers")
	set(&a.leases, limits.Leases, api.Code_OVER_QUOTA, "leases", "leases")
	set(&a.pins, limits.Leases, api.Code_OVER_QUOTA, "pins", "leases")
	return a
}

// take adds to a gauge, unless that would pass its limit.
func (a *account) take(g *gauge, n int64) *api.Error { return a.takeUpTo(g, n, g.limit) }

// bulkLimit is the memory up to which the messages of calls, such as listings and copies of
// chunks, are taken. The rest is kept for sessions, so that those messages cannot stop writes.
func (a *account) bulkLimit() int64 { return a.memory.limit - a.memory.limit/8 }

func (a *account) takeUpTo(g *gauge, n, limit int64) *api.Error {
	if g.addUpTo(n, limit) {
		return nil
	}
	return a.refuse(g)
}

func (a *account) refuse(g *gauge) *api.Error {
	a.limited.Add(1)
	a.lastLimit.Store(g.refusal)
	return g.refusal
}

// note counts an error if it is a denial.
func (a *account) note(err *api.Error) {
	if a != nil && err.GetCode() == api.Code_DENIED {
		a.denied.Add(1)
		a.lastDenial.Store(err)
	}
}

// Note counts the error that a request is answered with, if it is a denial.
func (p *Pass) Note(err *api.Error) {
	if p != nil {
		p.account.note(err)
	}
}

// CountRequests adds to the token's use.
func (p *Pass) CountRequests(n int) {
	if p != nil && p.account != nil {
		p.account.requests.Add(uint64(n))
	}
}

// WatcherRest returns how long a watcher that is not far behind waits before it looks again. It grows with
// the token's watchers, so that together they wake at most about 20,000 times a second. A few never wait.
func (p *Pass) WatcherRest() time.Duration {
	const few, perWatcher = 256, 50 * time.Microsecond
	if p == nil || p.account == nil {
		return 0
	}
	watchers := p.account.watchers.held.Load()
	if watchers <= few {
		return 0
	}
	return time.Duration(watchers) * perWatcher
}

// LeaseRefusal returns what the committer is to answer if a write takes a lease, or nil if it may. Only the committer
// can give that answer, since the write may be a repeat of one that succeeded.
//
// The count is that of the last scan of the catalog, plus what this server has let through since.
func (p *Pass) LeaseRefusal(w *api.Write) *api.Error {
	var leases, pins int64
	for _, op := range w.GetOps() {
		switch {
		case op.GetTakeLease().GetPin():
			pins++
		case op.GetTakeLease() != nil || op.GetTakeClaimLease() != nil:
			leases++
		}
	}
	if refusal := p.CountLeases(leases); refusal != nil || pins == 0 || p == nil || p.account == nil {
		return refusal
	}
	p.account.leasesStale.Store(true)
	return p.account.take(&p.account.pins, pins)
}

// CountLeases adds leases that are about to be taken in the token's name, unless that would pass its limit.
func (p *Pass) CountLeases(n int64) *api.Error {
	if n == 0 || p == nil || p.account == nil {
		return nil
	}
	p.account.leasesStale.Store(true)
	return p.account.take(&p.account.leases, n)
}

// alwaysAllowed is what a connection may hold even if its token is at the limit. It is enough to ask for the status.
const alwaysAllowed = 256

// Holding is the memory that one session, connection or call is charged for. Closing it frees
// all of that, so a request that outlives its session leaks nothing. A nil Holding has no limit.
type Holding struct {
	account *account
	mu      sync.Mutex
	bytes   int64
	closed  bool
}

// NewHolding returns an empty Holding, which must be closed.
func (p *Pass) NewHolding() *Holding {
	if p == nil || p.account == nil {
		return nil
	}
	return &Holding{account: p.account}
}

// Take charges bytes, unless the token would then be over its limit.
func (h *Holding) Take(bytes int64) *api.Error {
	if h == nil {
		return nil
	}
	return h.takeUpTo(bytes, h.account.memory.limit)
}

func (h *Holding) takeUpTo(bytes, limit int64) *api.Error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return nil
	}
	memory := &h.account.memory
	if h.bytes+bytes <= alwaysAllowed {
		memory.held.Add(bytes)
	} else if refusal := h.account.takeUpTo(memory, bytes, limit); refusal != nil {
		return refusal
	}
	h.bytes += bytes
	return nil
}

// Need makes bytes the whole charge of a call, unless that leaves too little for the token's sessions.
func (h *Holding) Need(bytes int64) error {
	if h == nil || h.resize(bytes, h.account.bulkLimit()) {
		return nil
	}
	return h.account.refuse(&h.account.memory)
}

// Want is Need for what the call can do without. All such calls together get half of the token's memory.
// One gets a quarter, so that it leaves room for what it will need later, and for KeepTail.
func (h *Holding) Want(bytes int64) bool {
	if h == nil {
		return true
	}
	limit := h.account.memory.limit
	return bytes <= limit/4 && h.resize(bytes, limit/2)
}

func (h *Holding) resize(bytes, limit int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.grow(bytes-h.bytes, limit)
}

// grow needs h.mu.
func (h *Holding) grow(more, limit int64) bool {
	if h.closed {
		return true
	}
	if !h.account.memory.addUpTo(more, limit) {
		return false
	}
	h.bytes += more
	return true
}

// TakePiece adds to the charge of a call for a piece of the log, and returns how much. A piece that the call can do without
// has the limit of Want. One that it needs has that of Need. It cannot be split, so it counts for no more than is sure to fit some day.
func (h *Holding) TakePiece(bytes int64, needed bool) (int64, error) {
	if h == nil {
		return 0, nil
	}
	a := h.account
	limit := a.memory.limit / 2
	if needed {
		limit = a.bulkLimit()
		bytes = min(bytes, a.memory.limit/8)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.grow(bytes, limit):
		return bytes, nil
	case needed:
		return 0, a.refuse(&a.memory)
	}
	return 0, a.memory.refusal
}

// KeepTail charges for what a call keeps of a tail, which weigh is to count up to some bound. Like a piece of the log, that cannot be split,
// and counts for no more than is sure to fit some day. Its limit is above that of Want and below that of Need, so such calls stop no others.
func (h *Holding) KeepTail(weigh func(most int64) int64) error {
	if h == nil {
		return nil
	}
	limit := h.account.memory.limit
	bytes := min(weigh(limit/8), limit/8)
	if refusal := h.takeUpTo(bytes, limit-limit/4); refusal != nil {
		return refusal
	}
	return nil
}

// Force charges bytes that are held already, such as those of a refusal. It
// fails if the token is far over its limit, and the caller must then close.
func (h *Holding) Force(bytes int64) *api.Error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return nil
	}
	memory := &h.account.memory
	h.bytes += bytes
	held := memory.held.Add(bytes)
	if held > memory.limit+memory.limit/8 {
		return h.account.refuse(memory)
	}
	return nil
}

// Release frees bytes, but no more than were charged.
func (h *Holding) Release(bytes int64) {
	if h == nil || bytes == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	bytes = min(bytes, h.bytes)
	h.bytes -= bytes
	h.account.memory.held.Add(-bytes)
}

// Close frees all, and makes later calls do nothing.
func (h *Holding) Close() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.account.memory.held.Add(-h.bytes)
	h.bytes = 0
	h.closed = true
}
