package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// An upload that shows no progress may be moving all the same: a socket or a proxy takes megabytes at once, and
// says nothing of their way over a thin link. So the store counts as silent only if it answers nothing else either.
// While an upload is quiet, small probes are sent beside it, and any answer will do, such as a 403. A refused connection is none.
//
// On a full link a probe waits behind the uploads. So the timeout is extended by the time of the bytes that may be ahead of it.

const (
	// A probe is taken to wait behind at most mostQueued bytes, which move at queueSpeed bytes a second.
	mostQueued = 4 << 20
	queueSpeed = 128 << 10
	// Probes are sent probesPerTimeout times in a timeout, but at most once in leastProbePause.
	probesPerTimeout = 4
	leastProbePause  = time.Second
)

// errSilent is the cause with which a context from whileAnswered ends.
var errSilent = errors.New("the store is silent")

// signsOfLife is what the transfers of one connection know of the store together.
type signsOfLife struct {
	answers   atomic.Uint64 // It rises when a request is answered, with whatever status, and when bytes arrive.
	uploading atomic.Int64  // This is the size of all the uploads under way.

	mu     sync.Mutex
	probed time.Time
}

// mayProbe lets all uploads share their probes.
func (s *signsOfLife) mayProbe() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.probed) < leastProbePause {
		return false
	}
	s.probed = time.Now()
	return true
}

// whileAnswered returns a context for an upload, which ends once that has made no headway, and the store has been silent, for its timeout.
// Time is counted in pauses, so that a stall of this process is not held against the store.
func (ts *transfers) whileAnswered(ctx context.Context, t transfer, made *headway) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	pause := max(t.timeout/probesPerTimeout, leastProbePause)
	answers := ts.life.answers.Load()
	go func() {
		var taken int64
		var probing time.Duration
		for retry.Sleep(ctx, pause) {
			nowAnswers, nowTaken := ts.life.answers.Load(), made.furthest()
			queued := min(ts.life.uploading.Load()-t.size+nowTaken, mostQueued)
			switch {
			case nowAnswers != answers || nowTaken != taken:
				answers, taken, probing = nowAnswers, nowTaken, 0
			case probing >= t.timeout+time.Duration(queued)*time.Second/queueSpeed:
				cancel(errSilent)
			default:
				go ts.probe(ctx, t.signed.GetUrl())
				probing += pause
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// probe sends a request to the host of a URL. It names no object, since a store may remember that one was missing.
func (ts *transfers) probe(ctx context.Context, address string) {
	if !ts.life.mayProbe() {
		return
	}
	signed, err := url.Parse(address)
	if err != nil {
		return
	}
	root := url.URL{Scheme: signed.Scheme, Host: signed.Host, Path: "/"}
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, root.String(), http.NoBody)
	if err != nil {
		return
	}
	if response, err := ts.http.Do(request); err == nil {
		ts.life.answers.Add(1)
		_ = response.Body.Close()
	}
}
