package conn

// The history does not keep a version from before the horizon. Only a name or another's pin does, and that can end at
// any moment. So a read of such a version waits for its pin. All reads of that version share the pin, and it outlasts
// the last of them a little, so that a walk through many files pays for one.

import (
	"sync"
	"time"
)

const (
	// oldPinWait bounds the wait, since reading by number needs no quorum, and a pin does.
	oldPinWait   = 3 * time.Second
	oldPinLinger = time.Second
)

// oldPins are the pins of one link, by version.
type oldPins struct {
	mu   sync.Mutex
	pins map[uint64]*oldPin
}

type oldPin struct {
	*readPin
	waitUntil time.Time
	users     int
	idleSince time.Time
}

// pinOld is PinLater for a version before the horizon.
func (c *Conn) pinOld(version uint64) (release func()) {
	all := &c.link.oldPins
	all.mu.Lock()
	p := all.pins[version]
	if p == nil {
		p = &oldPin{readPin: c.pinAfter(0, version), waitUntil: time.Now().Add(oldPinWait)}
		all.pins[version] = p
	}
	p.users++
	all.mu.Unlock()
	if wait := time.Until(p.waitUntil); wait > 0 {
		select {
		case <-p.pinned:
		case <-p.done:
		case <-time.After(wait):
		}
	}
	return sync.OnceFunc(func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		p.users--
		if p.users == 0 {
			p.idleSince = time.Now()
			time.AfterFunc(oldPinLinger, func() { all.releaseIdle(oldPinLinger) })
		}
	})
}

// releaseIdle ends the pins that nobody has used for so long.
func (all *oldPins) releaseIdle(idle time.Duration) {
	var releases sync.WaitGroup
	defer releases.Wait()
	all.mu.Lock()
	defer all.mu.Unlock()
	for version, p := range all.pins {
		if p.users == 0 && time.Since(p.idleSince) >= idle {
			delete(all.pins, version)
			releases.Go(p.release)
		}
	}
}
