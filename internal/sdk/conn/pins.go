package conn

// All who read one version through a link share one pin. So a reader that begins before another ends is never without
// it, and many open files cost one lease.
//
// The history keeps a recent version, so its pin is put off, and most reads end before they need one. Only a name or
// another's pin keeps a version from before the horizon, and that can end at any moment. So a read of such a version
// waits for its pin. That outlasts the last reader a little, so that a walk through many files pays for one.
//
// Invariants:
//   - A pin is dropped only when its version has no reader.
//   - A pin is due some time after its version began to have readers without a break, whoever those were.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// pinAfter is how long a read may last before it pins its version, unless the history is very short.
	pinAfter      = 3 * time.Second
	pinFreshAfter = 15 * time.Minute
	// oldPinWait bounds the wait for the pin of an old version, since reading by number needs no quorum, and a pin does.
	oldPinWait   = 3 * time.Second
	oldPinLinger = time.Second
)

// pins are the versions that are being read through one link.
type pins struct {
	mu       sync.Mutex
	versions map[uint64]*readVersion
}

// readVersion is a version that has readers, or lately had. It is under the mutex of its pins.
type readVersion struct {
	number    uint64
	since     time.Time
	readers   int
	idleSince time.Time
	pin       *readPin     // It is nil until one is due.
	inherited func() Lease // If it is set, it stops a pin whose owner has let go of it: see ReleasePin.
}

// readPin is a pin that is taken and kept in the background.
type readPin struct {
	began        time.Time
	answered     chan struct{} // It is closed once the pin has been granted or refused.
	pinned, done chan struct{} // These are closed once it is held, and once it has been given up or dropped.
	cancel       context.CancelFunc
}

// History returns for how long the servers keep every version, or 0 if they have not said.
func (c *Conn) History() time.Duration {
	return time.Duration(c.link.historyMs.Load()) * time.Millisecond
}

// learnHistory pins all that is being read if the history has been shortened, since the delays went by the longer one.
func (l *link) learnHistory(ms uint64) {
	if before := l.historyMs.Swap(ms); ms == 0 || ms >= before {
		return
	}
	l.pins.mu.Lock()
	defer l.pins.mu.Unlock()
	for _, v := range l.pins.versions {
		l.pinNow(v)
	}
}

// pinDelay returns a delay of up to most, which leaves a pin most of the history in which to be committed.
func (l *link) pinDelay(most time.Duration) time.Duration {
	const share = 4
	ms := l.historyMs.Load()
	if ms == 0 {
		return pinAfter
	}
	return time.Duration(min(ms, uint64(share*most.Milliseconds()))) * time.Millisecond / share
}

// PinLater pins a version, unless release is called within a few seconds. Should that fail, the version may expire.
// If the history no longer keeps the version, it is pinned before PinLater returns.
func (c *Conn) PinLater(version uint64) (release func()) {
	pin, leave := c.link.beginRead(version, pinAfter)
	if pin != nil {
		select {
		case <-pin.answered:
		case <-time.After(oldPinWait - time.Since(pin.began)):
		}
	}
	return sync.OnceFunc(func() { leave().drop(c.link) })
}

// PinFresh is PinLater for a version that was the newest just now. The history keeps that, so the pin can wait longer.
// Neither it nor its release ever waits. Release it once.
func (c *Conn) PinFresh(version uint64) (release func()) {
	_, leave := c.link.beginRead(version, pinFreshAfter)
	return func() {
		if v := leave(); v != nil {
			go v.drop(c.link)
		}
	}
}

// beginRead adds a reader to a version, and returns its pin if that is needed at once.
// Leave returns the version if its pins are to be dropped now, and otherwise nil.
func (l *link) beginRead(version uint64, delay time.Duration) (needed *readPin, leave func() *readVersion) {
	all := &l.pins
	all.mu.Lock()
	defer all.mu.Unlock()
	v := all.versions[version]
	if v == nil {
		v = &readVersion{number: version, since: time.Now()}
		all.versions[version] = v
	}
	v.readers++
	if version < l.horizon.Load() {
		l.pinNow(v)
		return v.pin, func() *readVersion { return l.endRead(v) }
	}
	due := time.AfterFunc(max(l.pinDelay(delay)-time.Since(v.since), 0), func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		l.pinNow(v)
	})
	return nil, func() *readVersion {
		due.Stop()
		return l.endRead(v)
	}
}

func (l *link) endRead(v *readVersion) (unread *readVersion) {
	all := &l.pins
	all.mu.Lock()
	defer all.mu.Unlock()
	v.readers--
	if v.readers > 0 {
		return nil
	}
	if v.number < l.horizon.Load() {
		v.idleSince = time.Now()
		time.AfterFunc(oldPinLinger, func() { l.dropIdlePins(oldPinLinger) })
		return nil
	}
	delete(all.versions, v.number)
	if v.pin == nil && v.inherited == nil {
		return nil
	}
	return v
}

// dropIdlePins ends the pins that nobody has used for so long.
func (l *link) dropIdlePins(idle time.Duration) {
	var drops sync.WaitGroup
	defer drops.Wait()
	l.pins.mu.Lock()
	defer l.pins.mu.Unlock()
	for number, v := range l.pins.versions {
		if v.readers == 0 && time.Since(v.idleSince) >= idle {
			delete(l.pins.versions, number)
			drops.Go(func() { v.drop(l) })
		}
	}
}

// drop ends the pins of a version that has left the table, and waits a moment for a server to hear of that.
// It does nothing for nil.
func (v *readVersion) drop(l *link) {
	if v == nil {
		return
	}
	if v.inherited != nil {
		lease := v.inherited()
		lease.Conn = l.upkeeper
		lease.Abandon()
	}
	if v.pin == nil {
		return
	}
	v.pin.cancel()
	if closed(v.pin.pinned) {
		select {
		case <-v.pin.done:
		case <-time.After(dropWait): // The drop goes on by itself.
		}
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// pinNow starts to pin a version that has readers, unless that is under way. It needs the mutex of the pins.
func (l *link) pinNow(v *readVersion) {
	if v.readers == 0 || (v.pin != nil && !closed(v.pin.done)) {
		return
	}
	wanted, cancel := context.WithCancel(l.ctx)
	pin := &readPin{
		began: time.Now(), cancel: cancel,
		answered: make(chan struct{}), pinned: make(chan struct{}), done: make(chan struct{}),
	}
	v.pin = pin
	answered := sync.OnceFunc(func() { close(pin.answered) })
	go func() {
		defer close(pin.done)
		defer cancel()
		defer answered()
		lease, err := l.pinWhile(wanted, v.number, answered)
		if err != nil {
			return
		}
		close(pin.pinned)
		answered()
		lease.keepPin(wanted, v.number, func(next Lease) bool {
			lease = next
			return true
		})
		if wanted.Err() != nil {
			ctx, cancel := context.WithTimeout(l.ctx, LeaseDuration)
			defer cancel()
			_ = lease.Drop(ctx) // Otherwise it expires.
		}
	}()
}

// KeepPin is Keep for a pin. Stop returns the lease that holds the version by then.
func (l Lease) KeepPin(version uint64) (stop func() Lease) {
	ctx, cancel := context.WithCancel(l.Conn.Context())
	var mu sync.Mutex
	go l.keepPin(ctx, version, func(next Lease) bool {
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() != nil {
			return false
		}
		l = next
		return true
	})
	return func() Lease {
		mu.Lock()
		defer mu.Unlock()
		cancel()
		return l
	}
}

// keepPin renews a pin until the context ends. It takes another if the pin has lapsed, and offers that to replace.
// One that an operator has dropped stays so.
func (l Lease) keepPin(ctx context.Context, version uint64, replace func(Lease) bool) {
	for l.renewUntilLost(ctx) {
		next, err := l.Conn.link.pinWhile(ctx, version, func() {})
		if err != nil {
			return
		}
		if !replace(next) {
			next.Abandon()
			return
		}
		l = next
	}
}

// ReleasePin ends a pin that KeepPin keeps. If the version has other readers on the link, it lasts until they end,
// since their own pin may not have been taken yet.
func (c *Conn) ReleasePin(ctx context.Context, version uint64, stop func() Lease) error {
	if c.link.pins.inherit(version, stop) {
		return nil
	}
	return stop().Drop(ctx)
}

func (all *pins) inherit(version uint64, stop func() Lease) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	v := all.versions[version]
	if v == nil || v.readers == 0 || v.inherited != nil {
		return false
	}
	v.inherited = stop
	return true
}

// pinWhile tries for as long as a pin is wanted and might be had: a token may be at its limit, or about to be replaced.
// A try that is under way goes on, since a pin that nobody knows of cannot be dropped.
func (l *link) pinWhile(wanted context.Context, version uint64, refused func()) (Lease, error) {
	for {
		try, cancel := context.WithTimeout(l.ctx, LeaseDuration)
		pin, err := l.upkeeper.TakeLease(try, &api.TakeLease{Pin: true, Version: version}, LeaseDuration)
		cancel()
		if err == nil || errors.Is(err, api.Code_EXPIRED) || errors.Is(err, api.Code_INVALID) {
			return pin, err
		}
		pause := time.Second
		if !api.CodeOf(err).Transient() {
			refused()
			pause = LeaseDuration / 4
		}
		if !retry.Sleep(wanted, pause) {
			return pin, err
		}
	}
}
