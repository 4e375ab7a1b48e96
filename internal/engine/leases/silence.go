package leases

// A mount that has died would be waited for by every question until its claims end. So its silence counts once, from
// the last poll or write that it sent, whether or not anybody was asking.
//
// A write counts because a mount that comes back may close a file before it polls. That close has either written, or
// come within conn's trustFor of a write. So whoever reads the file next has the mount asked.

import (
	"maps"
	"sync"
	"time"
)

// rememberFor outlasts the claims of a silent mount.
const rememberFor = 30 * time.Second

// silence says how long each mount has gone unheard. It has its own mutex, since polls keep the table's busy.
type silence struct {
	mu    sync.Mutex
	now   time.Duration            // This clock runs only while mounts can find the committer.
	heard map[string]time.Duration // These are by client.
}

// Hear notes a sign of life from a mount.
func (t *Table) Hear(client string) {
	s := &t.silence
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.heard) == 0 {
		t.startTicks()
	}
	s.heard[client] = s.now
}

// watch starts the count for a client that has not been heard in this epoch.
func (s *silence) watch(client string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.heard[client]; !known {
		s.heard[client] = s.now
	}
}

func (s *silence) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now += askTick
	maps.DeleteFunc(s.heard, func(_ string, heard time.Duration) bool { return s.now-heard > rememberFor })
}

// outOfReach reports whether a client has gone unheard for a Term. The first tick may have come at once.
func (s *silence) outOfReach(client string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	heard, known := s.heard[client]
	return known && s.now-heard > Term
}

func (s *silence) watchesAny() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.heard) > 0
}
