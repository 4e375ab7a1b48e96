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
//
// One call may wait for several uploads in a row, as for another's save and then for its own. So an upload that begins soon
// after one has been given up holds its bytes back until a probe is answered. They cannot delay that, and need no time allowed.

const (
	// A probe is taken to wait behind at most mostQueued bytes, which move at queueSpeed bytes a second.
	mostQueued = 4 << 20
	queueSpeed = 128 << 10
	// Uploads are held back only for mostQueueTime, so a store that answers no probes is tried again.
	mostQueueTime = mostQueued / queueSpeed * time.Second
	// Probes are sent probesPerTimeout times in a timeout, but at most once in leastProbePause.
	probesPerTimeout = 4
	leastProbePause  = time.Second
	// An upload that is held back looks for an answer once in lookPause.
	lookPause = 50 * time.Millisecond
)

// errSilent is the cause with which a context from whileAnswered ends.
var errSilent = errors.New("the store is silent")

// signsOfLife is what the transfers of one connection know of the store together.
type signsOfLife struct {
	answers   atomic.Uint64 // It rises when a request is answered, with whatever status, and when bytes arrive.
	uploading atomic.Int64  // This is the size of all the uploads under way, but for those that are held back.

	lastSilence atomic.Pointer[silence]

	mu     sync.Mutex
	probed time.Time
}

// silence is when an upload was given up, and the count of answers by then.
type silence struct {
	at      time.Time
	answers uint64
}

func queueTime(bytes int64) time.Duration {
	return time.Duration(min(bytes, mostQueued)) * time.Second / queueSpeed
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
			queued := ts.life.uploading.Load() - t.size + nowTaken
			switch {
			case nowAnswers != answers || nowTaken != taken:
				answers, taken, probing = nowAnswers, nowTaken, 0
			case probing > t.timeout+queueTime(queued): // The first probe and the last are a whole timeout apart.
				ts.life.lastSilence.Store(&silence{time.Now(), answers})
				cancel(errSilent)
			default:
				go ts.probe(ctx, t.signed.GetUrl())
				probing += pause
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// staysSilent holds an upload back if the store has just been found silent, and reports whether it then answers nothing for another timeout.
// A timeout that is longer than any queue would gain little by that.
func (ts *transfers) staysSilent(ctx context.Context, t transfer) bool {
	last := ts.life.lastSilence.Load()
	if last == nil || time.Since(last.at) > mostQueueTime || t.timeout > mostQueueTime {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	const lastProbe = 2 * leastProbePause // One is sent after the timeout, and has time to be answered.
	for waited := time.Duration(0); ts.life.answers.Load() == last.answers; waited += lookPause {
		if waited >= t.timeout+lastProbe+queueTime(ts.life.uploading.Load()) {
			return true
		}
		go ts.probe(ctx, t.signed.GetUrl())
		if !retry.Sleep(ctx, lookPause) {
			break
		}
	}
	return false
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
