package conn

import (
	"runtime"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// While answers are awaited, a server that says nothing for pingAfter is
	// pinged, and doubted if it says nothing for pongWithin more.
	pingAfter  = 300 * time.Millisecond
	pongWithin = 500 * time.Millisecond
	// pollHeld is how long a server may hold a poll. If only polls are awaited, that much silence means nothing.
	pollHeld = time.Second
	// A timer this late shows that the silence may be our own process's.
	starved = 50 * time.Millisecond
	// retirement is how long a replaced session may take over its last answers.
	retirement = time.Second

	maxTimeout    = 16 * time.Second
	timeoutMemory = 5 * time.Second
)

// health is what a session knows of its server's liveness. It costs one
// timer, which runs only while something is awaited. session.mu guards it.
type health struct {
	timer   *time.Timer
	due     time.Time // when timer should fire; zero while it is stopped
	heard   time.Time // the last frame, or when the waiting began if that is later
	pinged  bool      // since heard
	pingDue bool      // the sender has yet to send it
	silent  bool      // the ping went unanswered; any frame clears this
	shunned bool      // draining or of no use, for good

	pong chan struct{} // If it is set, a frame is awaited for its own sake, and closes it.
}

func (s *session) awaiting() bool { return len(s.queue)+len(s.sent)+s.streams > 0 || s.pong != nil }

// pressing reports whether an answer is awaited that the server is not meant to hold back.
func (s *session) pressing() bool {
	return len(s.queue)+len(s.sent)+s.streams > s.polls || s.pong != nil
}

// slack is what the server last asked for in Responses.slack_ms.
func (s *session) slack() time.Duration {
	return min(time.Duration(s.slackMs.Load())*time.Millisecond, api.MaxSlack)
}

// expect is called just before one more answer is awaited, which the server may hold for some time.
func (s *session) expect(held time.Duration) {
	if s.pressing() && !s.due.IsZero() || s.awaiting() && s.pinged {
		return
	}
	s.heard = time.Now()
	if wait := pingAfter + held + s.slack(); s.due.IsZero() || !s.pinged && s.due.Sub(s.heard) > wait {
		s.checkIn(wait)
	}
}

func (s *session) hear() {
	s.heard, s.pinged, s.silent = time.Now(), false, false
	s.framedAt.Store(s.heard.UnixNano())
	if s.pong != nil {
		close(s.pong)
		s.pong = nil
	}
}

func (s *session) checkIn(d time.Duration) {
	s.due = time.Now().Add(d)
	if s.timer == nil {
		s.timer = time.AfterFunc(d, s.check)
	} else {
		s.timer.Reset(d)
	}
}

// awaitTurn is for a timer's function, which the runtime puts ahead of all else that can run. Without
// this it would seem on time in a busy process, and overtake the very answer that it misses.
func awaitTurn() { runtime.Gosched() }

func (s *session) check() {
	awaitTurn()
	s.mu.Lock()
	defer s.mu.Unlock()
	allowed := pingAfter + s.slack()
	if !s.pressing() {
		allowed += pollHeld
	}
	switch quiet := time.Since(s.heard); {
	case s.failure != nil || !s.awaiting():
		s.due, s.pinged = time.Time{}, false
	case quiet < allowed:
		s.checkIn(allowed - quiet)
	case !s.pinged:
		s.pinged, s.pingDue = true, true
		signal(s.wake)
		s.checkIn(s.link.timeout.get() + s.slack())
	case s.silent || time.Since(s.due) > starved:
		s.checkIn(pingAfter)
	default:
		s.silent = true
		s.link.timeout.double()
		signal(s.doubted)
		s.checkIn(pingAfter)
	}
}

// shun asks for another server, whatever this one does from now on.
func (s *session) shun() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shunned = true
	signal(s.doubted)
}

func (s *session) well() bool {
	if !s.usable() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.silent && !s.shunned
}

func (s *session) awaitDoubt() {
	for s.well() {
		select {
		case <-s.doubted:
		case <-time.After(idlePing):
			if s.quietFor(freshFor) {
				s.ping()
			}
		case <-s.ctx.Done():
			s.end(errClosed())
		}
	}
}

// attend has the server watched while another call uses the connection.
func (s *session) attend() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expect(0)
	s.streams++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.streams--
	}
}

// timeout is how long a ping may take. It doubles while one server after
// another seems silent, since the cause is then a slow link or a busy machine.
type timeout struct {
	mu    sync.Mutex
	wait  time.Duration
	until time.Time
}

func (t *timeout) get() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Now().Before(t.until) {
		return t.wait
	}
	return pongWithin
}

func (t *timeout) double() {
	wait := min(2*t.get(), maxTimeout)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wait, t.until = wait, time.Now().Add(wait+timeoutMemory)
}
