package conn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

// A request that its server fails for shunAfter makes the client leave that server. But a caller whose
// deadlines are shorter has no such request, so a session also times the failures of one request after another.
//
// A server that is cut off still answers some kinds of request.
// So each kind has a streak of its own, which only its own kind ends.
type streaks struct {
	writes      streak
	latestReads streak // These need a quorum.
	otherReads  streak
	polls       streak
	calls       streak // These go beside the session.
}

// streak is when a run of failures began. It is nil while there is none.
type streak struct{ since atomic.Pointer[time.Time] }

// streakOf returns nil for a wait for a lock, which is meant to take long.
func (s *session) streakOf(request *api.Request) *streak {
	switch {
	case request.GetAwaitLock() != nil:
		return nil
	case request.GetPoll() != nil:
		return &s.streaks.polls
	case request.GetWrite() != nil:
		return &s.streaks.writes
	case request.GetStat().GetAt() == nil && request.GetRead().GetAt() == nil:
		return &s.streaks.latestReads
	}
	return &s.streaks.otherReads
}

// judge takes in how an attempt ended, and shuns the server if it has failed all of that kind for too long.
func (s *session) judge(ctx context.Context, run *streak, failure *api.Error) {
	if run == nil || errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	since := run.since.Load()
	switch failed := failure != nil && failure.Code.Transient() && failure.Code != api.Code_OVERLOADED; {
	case !failed && since != nil:
		run.since.Store(nil)
	case !failed:
	case since == nil:
		run.since.CompareAndSwap(nil, new(time.Now()))
	case time.Since(*since) > shunAfter && len(s.link.known()) > 1:
		s.shun()
	}
}
