package announce

import (
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
)

// Expiry knows a version before which all that was vouched for has run out. The zero Expiry knows none.
type Expiry struct {
	mu      sync.Mutex
	version uint64
	changed chan struct{} // It is closed when the version is raised, unless it is nil.
}

// Version returns that version.
func (e *Expiry) Version() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.version
}

// watch returns the version, and a channel that is closed at the next raise.
func (e *Expiry) watch() (uint64, <-chan struct{}) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.changed == nil {
		e.changed = make(chan struct{})
	}
	return e.version, e.changed
}

// await takes a version that has been published, and the longest term that a mount may be using.
func (e *Expiry) await(version uint64, term time.Duration) {
	if planted.On(planted.SkipTerm) {
		term = 0
	}
	time.AfterFunc(withMargin(term), func() { e.raise(version) })
}

func (e *Expiry) raise(version uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.version = max(e.version, version)
	if e.changed != nil {
		close(e.changed)
		e.changed = nil
	}
}
