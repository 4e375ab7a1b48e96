// Package uplink shares a process's link to the store among its PUTs, so that a thin link slows them and does no more.
//
// Nobody tells us how fast the link is. All that we see is which PUTs finish, and how long they took:
//
//   - The window, the bytes that may be in flight, is a floor plus what was delivered in about the last second. On a fast
//     link it doubles with each round trip and soon binds nothing. On a thin one it settles at a second's worth.
//   - A repeat of a slow PUT helps if the store is slow with that one request, and harms if the bytes are queueing.
//   - Bytes in flight explain a wait, but only while the store still answers something.
//
// Invariants:
//   - A lane with nothing in flight has room at once, or if it is the bulk lane within maxYield. So neither can starve.
//   - Bulk PUTs never take room from urgent ones.
//   - No answer to a client depends on anything here. It decides only when bytes are sent.
package uplink

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// memory is the time in which a finished PUT loses all but 1/e of its weight.
	memory = time.Second
	// These are the floors of the windows. Each holds more than one commit, or one pack.
	urgentFloor, bulkFloor = 4 << 20, 8 << 20
	// A lane is congested if its PUTs take longer, on average, than congestedAt plus the time of their bytes at goodSpeed.
	congestedAt = 150 * time.Millisecond
	goodSpeed   = 50 << 20
	// Bulk PUTs yield to urgent ones that are delayed by yieldAt, but only for maxYield, since the store may just be slow.
	yieldAt, maxYield = 2 * congestedAt, 10 * time.Second
	// leastSpeed is that of the thinnest link that is worth waiting for, in bytes a second.
	leastSpeed = 128 << 10
	// fewBytes in flight cannot fill any link that is worth hedging on.
	fewBytes = 256 << 10
)

// ErrStalled is the cause with which a context from WhileMoving ends.
var ErrStalled = fmt.Errorf("the store has stopped taking PUTs: %w", context.DeadlineExceeded)

// Priority says whether somebody waits for a PUT.
type Priority int

// The priorities, each of which has a lane.
const (
	Urgent Priority = iota
	Bulk
)

// Link is the PUTs of one process. The zero Link is ready for use.
type Link struct {
	// LastAnswer, if it is set, says when the store last answered a request of any kind.
	LastAnswer func() time.Time

	mu      sync.Mutex
	lanes   [2]lane
	aged    time.Time     // The lanes' sums are as of this time.
	changed chan struct{} // It is closed when a PUT ends, and nil while nobody waits.
}

type lane struct {
	inFlight  int64
	busySince time.Time // This is when a PUT last came to find none waiting or in flight.
	waiting   []*int    // Each caller of await has a place, in order of arrival.
	// These are sums over finished PUTs, whose weights decay: of their bytes, and of their bytes times their delay.
	delivered, delayed float64
	lastDone           time.Time
	throttle           throttle
	// newestDone is, for each power of two of size, the latest time at which a PUT began that has finished.
	newestDone [65]time.Time
}

// delay returns how much longer than on a good link the lane's PUTs have lately taken.
func (n *lane) delay() time.Duration {
	if n.delivered < 1 {
		return 0
	}
	return time.Duration(n.delayed / n.delivered)
}

// lock takes the mutex, and brings the sums up to date.
func (l *Link) lock() {
	l.mu.Lock()
	now := time.Now()
	kept := math.Exp(-float64(now.Sub(l.aged)) / float64(memory))
	l.aged = now
	for i := range l.lanes {
		l.lanes[i].delivered *= kept
		l.lanes[i].delayed *= kept
	}
}

func (l *Link) inFlight() int64  { return l.lanes[Urgent].inFlight + l.lanes[Bulk].inFlight }
func (l *Link) delivered() int64 { return int64(l.lanes[Urgent].delivered + l.lanes[Bulk].delivered) }

// load returns the bytes in flight that count against a lane, and the floor of its window.
func (l *Link) load(p Priority) (bytes, floor int64) {
	if p == Urgent {
		return l.lanes[Urgent].inFlight, urgentFloor
	}
	return l.inFlight(), bulkFloor
}

func (l *Link) hasRoom(p Priority) bool {
	if p == Bulk && l.bulkYields() {
		return false
	}
	bytes, floor := l.load(p)
	return l.lanes[p].inFlight == 0 || bytes < floor+l.delivered()
}

// bulkYields reports whether bulk PUTs stand back for a burst of urgent ones. A link is shared by connection, so even one would take much of it.
func (l *Link) bulkYields() bool {
	urgent := &l.lanes[Urgent]
	return urgent.delivered > fewBytes && urgent.delay() > yieldAt && time.Since(l.lanes[Bulk].busySince) < maxYield
}

// AwaitRoom returns once the window has room for another PUT, or ctx ends.
func (l *Link) AwaitRoom(ctx context.Context, p Priority) error { return l.await(ctx, p, 0) }

// await waits for its turn and for room, and then counts size bytes as in flight.
func (l *Link) await(ctx context.Context, p Priority, size int64) error {
	l.lock()
	defer l.mu.Unlock()
	n, place := &l.lanes[p], new(int)
	if len(n.waiting) == 0 && n.inFlight == 0 {
		n.busySince = time.Now()
	}
	n.waiting = append(n.waiting, place)
	defer func() {
		n.waiting = slices.DeleteFunc(n.waiting, func(other *int) bool { return other == place })
		l.wake()
	}()
	for n.waiting[0] != place || !l.hasRoom(p) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(memory / 4): // Yielding ends with time alone.
		case <-ctx.Done():
		}
		l.lock()
	}
	n.inFlight += size
	return nil
}

func (l *Link) wake() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// Put is one attempt in flight.
type Put struct {
	link     *Link
	priority Priority
	size     int64
	began    time.Time
}

// Begin counts an attempt as in flight, whether or not there is room.
func (l *Link) Begin(p Priority, size int64) Put {
	l.lock()
	defer l.mu.Unlock()
	l.lanes[p].inFlight += size
	return Put{l, p, size, time.Now()}
}

// BeginInTurn is Begin, once there is room.
func (l *Link) BeginInTurn(ctx context.Context, p Priority, size int64) (Put, error) {
	if err := l.await(ctx, p, size); err != nil {
		return Put{}, err
	}
	return Put{l, p, size, time.Now()}, nil
}

// End says that the attempt is over, and whether the store took it. It must be called once.
func (a Put) End(stored bool) {
	l := a.link
	l.lock()
	defer l.mu.Unlock()
	n := &l.lanes[a.priority]
	n.inFlight -= a.size
	l.wake()
	if !stored {
		return
	}
	n.lastDone = time.Now()
	n.delivered += float64(a.size)
	n.delayed += float64(a.size) * float64(n.lastDone.Sub(a.began)-timeOf(a.size, goodSpeed))
	if newest := &n.newestDone[bits.Len64(uint64(a.size))]; a.began.After(*newest) {
		*newest = a.began
	}
}

func timeOf(bytes, speed int64) time.Duration {
	return time.Duration(float64(bytes) / float64(speed) * float64(time.Second))
}

// WorthRepeating reports whether a second attempt beside this one would do more than add load.
func (a Put) WorthRepeating() bool {
	l := a.link
	l.lock()
	defer l.mu.Unlock()
	// The lanes share one link, and the bulk one may have finished too little to know that it is full.
	if !l.congested(a.priority) && !l.congested(Urgent) {
		return true
	}
	n, age := &l.lanes[a.priority], time.Since(a.began)
	overtaken := slices.ContainsFunc(n.newestDone[bits.Len64(uint64(a.size)):], a.began.Before)
	return overtaken && age > 2*n.delay() || age > memory+timeOf(l.inFlight(), leastSpeed)
}

// Congested reports whether a lane's bytes seem to be queueing for the link.
func (l *Link) Congested(p Priority) bool {
	l.lock()
	defer l.mu.Unlock()
	return l.congested(p)
}

func (l *Link) congested(p Priority) bool {
	bytes, floor := l.load(p)
	// The second test notices a burst before any of it has finished.
	return bytes > fewBytes && (l.lanes[p].delay() > congestedAt || bytes >= floor+l.delivered()/4)
}

// Load returns the bytes in flight, and about how many the store has taken in the last second.
func (l *Link) Load() (inFlight, delivered int64) {
	l.lock()
	defer l.mu.Unlock()
	return l.inFlight(), l.delivered()
}

// WhileMoving returns a context that ends once no PUT of the lane has finished for the length of timeout,
// or for longer if the bytes in flight can explain that.
func (l *Link) WhileMoving(ctx context.Context, p Priority, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := time.Now()
	go func() {
		for left := timeout; left > 0 && retry.Sleep(ctx, left); {
			left = min(l.timeLeft(p, began, timeout), timeout/4)
		}
		cancel(ErrStalled)
	}()
	return ctx, func() { cancel(nil) }
}

// timeLeft returns how much longer a PUT may wait.
func (l *Link) timeLeft(p Priority, began time.Time, timeout time.Duration) time.Duration {
	answering := l.LastAnswer != nil && time.Since(l.LastAnswer()) < timeout
	l.lock()
	defer l.mu.Unlock()
	if answering {
		timeout += timeOf(l.inFlight(), leastSpeed)
	}
	return timeout - min(time.Since(began), time.Since(l.lanes[p].lastDone))
}
