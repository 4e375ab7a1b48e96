package conn

// A client learns the newest version, and which servers there are, from its server's frames. An idle one gets none unless it
// asks. So it asks now and then, which also shows a server that has died in silence while there are others to go to.
//
// It asks again before a write, if need be. A write that names a version older than the outcomes which the servers remember
// cannot be repeated once an attempt is in doubt.

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	idlePing = 30 * time.Second
	freshFor = 5 * time.Second
	// A write that has only been turned away for so long takes a fresh version.
	redateAfter = time.Minute
)

// quietFor reports whether no frame has come for so long. It goes by the time of day, which runs on while a machine sleeps.
func (s *session) quietFor(d time.Duration) bool {
	return time.Duration(time.Now().UnixNano()-s.framedAt.Load()).Abs() >= d
}

// ping asks for a frame, and returns a channel that is closed when one comes.
func (s *session) ping() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pong == nil {
		s.expect(0)
		s.pong = make(chan struct{})
		s.pingDue = true
		signal(s.wake)
	}
	return s.pong
}

// freshVersion returns a version that was the newest, as far as the server knew, a moment ago.
func (s *session) freshVersion(ctx context.Context) (uint64, *api.Error) {
	if s.quietFor(freshFor) {
		select {
		case <-s.ping():
		case <-s.ctx.Done():
			return 0, s.left()
		case <-ctx.Done():
			return 0, s.left()
		}
	}
	return s.link.newest.Load(), nil
}
