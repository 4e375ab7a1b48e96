package transfer

import (
	"cmp"
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
)

const (
	// A transfer gets a twin once it has taken this much longer than is usual for its size.
	// On the hostile store, one in five of 2 MiB does (journal/s3.md).
	lateness = 1.25
	// A store that is faster than leastDelay is not worth a second request.
	leastDelay = 50 * time.Millisecond
	// Until one of its size has been timed, a transfer is given firstDelay, and its bytes' time at firstSpeed.
	firstDelay = 100 * time.Millisecond
	firstSpeed = 32 << 20 // bytes a second
	// A GET whose answer has brought nothing new for quietAfter is not merely sharing a thin link.
	quietAfter = 3 * time.Second
)

// paces holds a running mean of the time that transfers take, for each power of two of their size.
type paces [64]atomic.Int64

func (p *paces) of(size int64) *atomic.Int64 { return &p[bits.Len64(uint64(max(size-1, 0)))] }

// delay returns how long a transfer may take before it gets a twin.
func (p *paces) delay(size int64) time.Duration {
	if usual := p.of(size).Load(); usual > 0 {
		return max(time.Duration(lateness*float64(usual)), leastDelay)
	}
	return firstDelay + time.Duration(size)*time.Second/firstSpeed
}

// observe may lose one of two times that come at once, which a mean can spare.
func (p *paces) observe(size int64, took time.Duration) {
	mean := p.of(size)
	usual := cmp.Or(mean.Load(), int64(took))
	mean.Store(usual + (int64(took)-usual)/16)
}

// headway is how far the furthest attempt of a transfer has got.
// Attempts that fail at the same place again and again make none.
type headway struct {
	mu    sync.Mutex
	bytes int64
	at    time.Time // It is zero until a body has begun.
}

// reach reports whether no attempt had got so far before.
func (h *headway) reach(bytes int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if bytes <= h.bytes && !h.at.IsZero() {
		return false
	}
	h.bytes = bytes
	h.at = time.Now()
	return true
}

func (h *headway) moving() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.at) < quietAfter
}

// hedge makes one attempt, and a second beside it if the first is slow. A second
// that fails is replaced, or it would be the slow one that has the last word.
// It gives up when neither has made headway for too long, so a thin link only slows it.
func (s *Store) hedge(ctx context.Context, t Request, job *job) ([]byte, *api.Error) {
	ctx, cancel := retry.WhileProgressing(ctx, t.stall())
	defer cancel()
	var made headway
	isPut := t.isPut()
	pace, link := &s.gets, &s.downlink
	if isPut {
		pace, link = &s.puts, &s.uplink
	}
	type result struct {
		data    []byte
		failure *api.Error
	}
	results := make(chan result, 2)
	start := func() uplink.Put {
		inFlight := link.Begin(uplink.Bulk, t.Size)
		go func() {
			data, failure := s.counted(ctx, t, func(bytes int64) {
				if made.reach(bytes) {
					retry.Progressed(ctx)
					job.reach(bytes)
				}
			})
			inFlight.End(failure == nil)
			results <- result{data, failure}
		}()
		return inFlight
	}
	started := time.Now()
	latest := start()
	twin, pause := time.NewTimer(pace.delay(t.Size)), retry.Backoff{Ceiling: minBackoff}
	defer twin.Stop()
	for running := 1; ; {
		select {
		case <-twin.C:
			// A GET that has no answer yet takes nothing of the link, so the link cannot be what delays it.
			if (isPut || made.moving()) && !latest.WorthRepeating() {
				twin.Reset(leastDelay)
				continue
			}
			running++
			latest = start()
		case r := <-results:
			if r.failure == nil {
				pace.observe(t.Size, time.Since(started))
				return r.data, nil
			}
			if running--; running == 0 {
				return nil, r.failure
			}
			if r.failure.Code.Transient() {
				twin.Reset(pause.Next(maxBackoff))
			}
		}
	}
}

// counted makes an attempt, and counts its bytes as queued or as answers while it lasts.
func (s *Store) counted(ctx context.Context, t Request, moved func(bytes int64)) ([]byte, *api.Error) {
	const over = -1 // The transport may still read the body after the attempt has ended.
	var sent atomic.Int64
	defer func() { s.queued.Add(-sent.Swap(over)) }()
	t.moved = func(bytes int64) {
		moved(bytes)
		if !t.isPut() {
			s.answers.Add(1)
			return
		}
		if before := sent.Load(); before != over && sent.CompareAndSwap(before, bytes) {
			s.queued.Add(bytes - before)
		}
	}
	return s.attempt(ctx, t)
}
