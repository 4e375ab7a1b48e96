package objstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/uplink"
)

const (
	// maxAttempts bounds the attempts of one request. Past it, Retry takes over.
	maxAttempts = 8
	// linger is how long the losers of a race may run on. Cancelling an HTTP/1
	// request closes its connection, and a loser has mostly sent its bytes already.
	linger = 5 * time.Second
)

// HedgeConfig tunes Hedge. A zero field takes the default that journal/hedging.md arrives at.
type HedgeConfig struct {
	// A request is repeated each time that it has waited as long as this
	// quantile of the store's latency, for requests of its size.
	PutQuantile, GetQuantile float64
	// Budget is how many repeats each request earns, on average, so the store
	// never sees more than 1+Budget times the load that it would without us.
	PutBudget, GetBudget float64
	// MinDelay keeps a store that is fast anyway from being hedged.
	MinDelay time.Duration
	// Link, if it is set, counts the Puts, and has a say in whether one is repeated.
	Link *uplink.Link
	// Priority is that of all Puts on Link. Bulk ones wait for room. Whoever makes urgent ones should do that beforehand.
	Priority uplink.Priority
}

// Hedged is a Store that races repeats of slow Puts and Gets against them.
// That is safe because a key is only ever written with one content.
type Hedged struct {
	Store
	put, get *hedgePolicy
	link     *uplink.Link
	priority uplink.Priority

	closed   context.Context
	close    context.CancelFunc
	mu       sync.RWMutex // orders attempts.Go before attempts.Wait
	attempts sync.WaitGroup
}

// Hedge wraps store. Losing attempts outlive the call that began them: Close ends them.
func Hedge(store Store, cfg HedgeConfig) *Hedged {
	minDelay := cmp.Or(cfg.MinDelay, 10*time.Millisecond)
	h := &Hedged{
		Store:    store,
		link:     cfg.Link,
		priority: cfg.Priority,
		put:      newHedgePolicy(cmp.Or(cfg.PutQuantile, 0.3), cmp.Or(cfg.PutBudget, 1.5), minDelay),
		get:      newHedgePolicy(cmp.Or(cfg.GetQuantile, 0.9), cmp.Or(cfg.GetBudget, 0.25), minDelay),
	}
	h.closed, h.close = context.WithCancel(context.Background())
	return h
}

// HedgeBoth wraps store twice, on one link: for requests that somebody waits for, and for packs, where hedging less saves bytes.
func HedgeBoth(store Store, link *uplink.Link) (urgent, bulk *Hedged) {
	// A commit's copies race already, so each is repeated later than a lone PUT would be: see journal/three-puts.md.
	urgent = Hedge(store, HedgeConfig{PutQuantile: 0.75, Link: link})
	return urgent, Hedge(store, HedgeConfig{PutQuantile: 0.95, Link: link, Priority: uplink.Bulk})
}

type atOnceKey struct{}

// HedgeAtOnce returns a context whose requests get their first repeat with no delay, unless the store is fast anyway.
func HedgeAtOnce(ctx context.Context) context.Context {
	return context.WithValue(ctx, atOnceKey{}, true)
}

// Close cancels all attempts and waits for them. Later Puts and Gets fail.
func (h *Hedged) Close() {
	h.mu.Lock()
	h.close()
	h.mu.Unlock()
	h.attempts.Wait()
}

// Put implements Store.
func (h *Hedged) Put(ctx context.Context, key string, data []byte) error {
	_, err := h.race(withPayload(ctx, data), &race{policy: h.put, size: int64(len(data)), link: h.link, priority: h.priority}, func(ctx context.Context) ([]byte, error) {
		return nil, h.Store.Put(ctx, key, data)
	})
	return err
}

// Get implements Store.
func (h *Hedged) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	return h.race(ctx, &race{policy: h.get, size: cmp.Or(r.Length, unknownSize)}, func(ctx context.Context) ([]byte, error) {
		return h.Store.Get(ctx, key, r)
	})
}

type outcome struct {
	data []byte
	err  error
}

// An outage may swallow every attempt at a Put, and the budget too. So one that is still unanswered
// after firstRescue is sent again all the same, and then at doubling intervals.
// But one that the store has throttled waits until the store takes another.
const (
	firstRescue = 3 * time.Second
	maxRescues  = 8
)

// A race is the attempts at one request.
type race struct {
	policy   *hedgePolicy
	size     int64
	link     *uplink.Link // It is nil unless the attempts are counted there.
	priority uplink.Priority
	newest   uplink.Put // This is the last attempt that was counted on link.
	launch   func()
	outcomes chan outcome
	started  int
	running  int
}

func (h *Hedged) race(ctx context.Context, r *race, attempt func(context.Context) ([]byte, error)) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	inTurn := r.link != nil && h.priority == uplink.Bulk
	if inTurn {
		first, err := r.link.BeginInTurn(ctx, h.priority, r.size)
		if err != nil {
			return nil, err
		}
		r.newest = first
	}
	attemptCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	unhook := context.AfterFunc(h.closed, cancel)
	end := func() { unhook(); cancel() }

	r.outcomes = make(chan outcome, maxAttempts+maxRescues)
	r.launch = func() {
		r.started++
		r.running++
		if r.link != nil && (r.started > 1 || !inTurn) {
			r.newest = r.link.Begin(h.priority, r.size)
		}
		counted := r.newest
		finish := func(o outcome) {
			if r.link != nil {
				counted.End(o.err == nil)
				if errors.Is(o.err, ErrThrottled) {
					counted.Throttled()
				}
			}
			r.outcomes <- o
		}
		h.mu.RLock()
		defer h.mu.RUnlock()
		if err := h.closed.Err(); err != nil {
			finish(outcome{err: errors.Join(ErrRefused, err)})
			return
		}
		h.attempts.Go(func() {
			data, err := attempt(attemptCtx)
			finish(outcome{data, err})
		})
	}
	won := r.run(ctx)
	congested := r.link != nil && r.link.Congested(h.priority) // The losers' bytes then cost more than their connections.
	if r.running > 0 && isFinal(won.err) && !congested {
		time.AfterFunc(linger, end)
	} else {
		end()
	}
	return won.data, won.err
}

// run returns the first answer, or the last failure once no attempt is left.
func (r *race) run(ctx context.Context) outcome {
	delay := r.policy.begin(r.size)
	ticker := time.NewTicker(delay)
	defer ticker.Stop()
	r.launch()
	if ctx.Value(atOnceKey{}) != nil && delay > 2*r.policy.minDelay {
		r.repeat()
	}
	rescue := time.NewTimer(firstRescue)
	defer rescue.Stop()
	rescues := 0
	late, throttled := false, false
	for {
		select {
		case o := <-r.outcomes:
			r.running--
			if o.err == nil {
				r.policy.refusing.Store(false)
			}
			if isFinal(o.err) {
				if !late {
					r.policy.observe(r.size, false)
				}
				return o
			}
			if errors.Is(o.err, ErrThrottled) || errors.Is(o.err, ErrFull) {
				throttled = true
				r.policy.refusing.Store(true)
			}
			if !throttled {
				r.repeat()
			}
			if r.running == 0 {
				return o
			}
		case <-ticker.C:
			if !late {
				late = true
				r.policy.observe(r.size, true)
			}
			if !throttled {
				r.repeat()
			}
		case <-rescue.C:
			unwelcome := throttled && r.policy.refusing.Load()
			if r.link != nil && !unwelcome && r.newest.WorthRepeating() {
				r.launch()
				rescues++
			}
			if rescues < maxRescues {
				rescue.Reset(firstRescue << rescues)
			}
		case <-ctx.Done():
			return outcome{err: ctx.Err()}
		}
	}
}

func (r *race) repeat() {
	if r.link != nil && r.running > 0 && (r.link.Spacing(r.priority) > 0 || !r.newest.WorthRepeating()) {
		return
	}
	if r.started < maxAttempts && r.policy.spend() {
		r.launch()
	}
}
