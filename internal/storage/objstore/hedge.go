package objstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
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
}

// Hedged is a Store that races repeats of slow Puts and Gets against them.
// That is safe because a key is only ever written with one content.
type Hedged struct {
	Store
	put, get *hedgePolicy

	closed   context.Context
	close    context.CancelFunc
	mu       sync.RWMutex // orders attempts.Go before attempts.Wait
	attempts sync.WaitGroup
}

// Hedge wraps store. Losing attempts outlive the call that began them: Close ends them.
func Hedge(store Store, cfg HedgeConfig) *Hedged {
	minDelay := cmp.Or(cfg.MinDelay, 10*time.Millisecond)
	h := &Hedged{
		Store: store,
		put:   newHedgePolicy(cmp.Or(cfg.PutQuantile, 0.3), cmp.Or(cfg.PutBudget, 1.5), minDelay),
		get:   newHedgePolicy(cmp.Or(cfg.GetQuantile, 0.9), cmp.Or(cfg.GetBudget, 0.25), minDelay),
	}
	h.closed, h.close = context.WithCancel(context.Background())
	return h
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
	_, err := h.race(withPayload(ctx, data), h.put, int64(len(data)), func(ctx context.Context) ([]byte, error) {
		return nil, h.Store.Put(ctx, key, data)
	})
	return err
}

// Get implements Store.
func (h *Hedged) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	return h.race(ctx, h.get, cmp.Or(r.Length, unknownSize), func(ctx context.Context) ([]byte, error) {
		return h.Store.Get(ctx, key, r)
	})
}

type outcome struct {
	data []byte
	err  error
}

// A race is the attempts at one request.
type race struct {
	policy   *hedgePolicy
	size     int64
	launch   func()
	outcomes chan outcome
	started  int
	running  int
}

func (h *Hedged) race(ctx context.Context, policy *hedgePolicy, size int64, attempt func(context.Context) ([]byte, error)) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	attemptCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	unhook := context.AfterFunc(h.closed, cancel)
	end := func() { unhook(); cancel() }

	r := &race{policy: policy, size: size, outcomes: make(chan outcome, maxAttempts)}
	r.launch = func() {
		r.started++
		r.running++
		h.mu.RLock()
		defer h.mu.RUnlock()
		if err := h.closed.Err(); err != nil {
			r.outcomes <- outcome{err: errors.Join(ErrRefused, err)}
			return
		}
		h.attempts.Go(func() {
			data, err := attempt(attemptCtx)
			r.outcomes <- outcome{data, err}
		})
	}
	won := r.run(ctx)
	if r.running > 0 && isFinal(won.err) {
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
	late, throttled := false, false
	for {
		select {
		case o := <-r.outcomes:
			r.running--
			if isFinal(o.err) {
				if !late {
					r.policy.observe(r.size, false)
				}
				return o
			}
			if throttled = throttled || errors.Is(o.err, ErrThrottled); !throttled {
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
		case <-ctx.Done():
			return outcome{err: ctx.Err()}
		}
	}
}

func (r *race) repeat() {
	if r.started < maxAttempts && r.policy.spend() {
		r.launch()
	}
}
