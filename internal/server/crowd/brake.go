package crowd

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Tokens and their clients take turns in a server's queues, but one of them can still fill the processors with commits
// and their replay, for which everybody's reads wait. While reads are late, a Brake therefore lowers a common limit
// on the work that each may begin. Three kinds are never slowed: one that is alone, one that is about as busy as most
// others, and one that does no more than it did while reads were on time.
const (
	stormShare = 4 // A storm is over this many times the median.
	// A rate that was borne may be exceeded by this factor.
	headroom = 1.25
	// A meter's rate is an average over rateMemory, and what has been borne over borneMemory.
	rateMemory, borneMemory = 250 * time.Millisecond, 2 * time.Second
	// presentFor is how long after its last work a token or a client counts as present.
	presentFor = 2 * time.Second
	// The limit is multiplied by one of these at each look.
	slower, faster = 0.75, 1.02
)

// Meter is what a Brake knows of one token, or of one client. Its zero value is ready for use.
type Meter struct {
	work     atomic.Int64 // So much has begun since the last look.
	interval atomic.Int64 // This is the least time for each unit of work, on average, or 0.
	present  atomic.Bool  // The Brake has it in its list.

	// These belong to the loop that works the Brake.
	rate, borne float64
	idle        time.Duration

	mu   sync.Mutex
	free time.Time // The work so far has used up the time until then.
}

// Brake slows down those among its meters that make a storm. Work is counted in simple requests, such as one create.
type Brake struct {
	storm atomic.Pointer[Meter] // It does nearly all the work, though others are present. It may be nil.

	mu       sync.Mutex
	arrivals []*Meter

	// These belong to the loop.
	meters []*Meter
	top    float64 // This is the highest rate.
	limit  float64 // It is 0 if there is none.
}

// Note counts work that a Gate paces. It weighs in the choice of whom to slow, but its owner's requests do not wait for it.
func (b *Brake) Note(m *Meter, work int) {
	m.work.Add(int64(work))
	if !m.present.Load() && m.present.CompareAndSwap(false, true) {
		b.mu.Lock()
		b.arrivals = append(b.arrivals, m)
		b.mu.Unlock()
	}
}

// Count notes that some work has begun, and returns how long its owner must wait before it begins more.
func (b *Brake) Count(m *Meter, work int) time.Duration {
	if work == 0 {
		return 0
	}
	b.Note(m, work)
	interval := time.Duration(m.interval.Load())
	if interval == 0 {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// A client's renewals wait with its other requests, so no debt may last for much of a lease.
	wait := min(max(0, time.Until(m.free))+time.Duration(work)*interval, presentFor/2)
	m.free = time.Now().Add(wait)
	return wait
}

// Slowed reports whether its owner's requests are being held back.
func (m *Meter) Slowed() bool { return m.interval.Load() != 0 }

// Bystander reports whether another meter than this one does nearly all the work.
func (b *Brake) Bystander(m *Meter) bool {
	storm := b.storm.Load()
	return storm != nil && storm != m
}

// blend moves an average towards a sample that stands for some time.
func blend(average, sample float64, elapsed, memory time.Duration) float64 {
	return average + (sample-average)*min(1, float64(elapsed)/float64(memory))
}

// look brings the rates up to date, and reports whether any is over floor, below which nobody is slowed.
func (b *Brake) look(elapsed time.Duration, floor float64) (busy bool) {
	b.mu.Lock()
	b.meters = append(b.meters, b.arrivals...)
	b.arrivals = nil
	b.mu.Unlock()

	var busiest *Meter
	var all float64
	b.top = 0
	b.meters = slices.DeleteFunc(b.meters, func(m *Meter) bool { return !m.update(elapsed) })
	for _, m := range b.meters {
		all += m.rate
		if m.rate > b.top {
			busiest, b.top = m, m.rate
		}
	}
	busy = b.top > floor || b.limit > 0
	if !busy || len(b.meters) < 2 || b.top <= stormShare*(all-b.top) {
		busiest = nil
	}
	b.storm.Store(busiest)
	return busy
}

// update takes in the work since the last look, and reports whether its owner is still present.
func (m *Meter) update(elapsed time.Duration) bool {
	work := m.work.Swap(0)
	m.rate = blend(m.rate, float64(work)/elapsed.Seconds(), elapsed, rateMemory)
	m.idle += elapsed
	if work > 0 {
		m.idle = 0
	}
	if m.idle < presentFor {
		return true
	}
	m.rate, m.borne, m.idle = 0, 0, 0
	m.interval.Store(0)
	m.present.Store(false)
	return false
}

// adjust moves the limit, after a look that has found the Brake busy.
func (b *Brake) adjust(elapsed time.Duration, floor float64, late bool) {
	b.limit *= faster
	if late && b.top > 0 {
		least := max(floor, stormShare*b.median())
		b.limit = max(least, min(b.top, cmp.Or(b.limit, b.top))*slower)
	}
	if b.limit > 3*b.top {
		b.limit = 0
	}
	for _, m := range b.meters {
		var interval float64
		if limit := max(b.limit, headroom*m.borne); b.limit > 0 && m.rate > limit/2 {
			interval = float64(time.Second) / limit
		}
		m.interval.Store(int64(interval))
		if !late && interval == 0 {
			m.borne = blend(m.borne, m.rate, elapsed, borneMemory)
		}
	}
}

// median returns the lower of two in the middle.
func (b *Brake) median() float64 {
	slices.SortFunc(b.meters, func(x, y *Meter) int { return cmp.Compare(x.rate, y.rate) })
	return b.meters[(len(b.meters)-1)/2].rate
}
