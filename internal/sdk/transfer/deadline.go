package transfer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// This file is the one judge of when a wait for the store has lasted too long. If the client has a timeout,
// a wait ends once a transfer has kept failing for that long, or the store has been silent for that long.
//
// An upload that shows no progress may be moving all the same: a socket or a proxy takes megabytes at once, and
// says nothing of their way over a thin link. So the store counts as silent only if it answers nothing else either.
// While a flow is quiet, small probes are sent beside it, and any answer will do, such as a 403. On a full link a
// probe waits behind the uploads, so the timeout is extended by the time of the bytes that may be ahead of it.
//
// Once the store has been found silent, uploads are cut off, and hold their bytes back until a probe is answered.
// So the next wait needs no such extension, and the uploads start again as soon as the store is back.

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

	// StreamWait is the least timeout for a caller who cannot try again, and would lose all that has been moved.
	StreamWait = 3 * time.Minute
)

// Flow is the transfers that one caller may wait for, such as those of an open file.
type Flow struct {
	store *Store

	mu   sync.Mutex
	jobs map[*job]bool
}

// NewFlow returns a flow with no transfers.
func (s *Store) NewFlow() *Flow { return &Flow{store: s} }

// Uploads returns the flow of all uploads, for one who waits for any of them to end.
func (s *Store) Uploads() *Flow { return s.uploads }

func (f *Flow) join(j *job) (leave func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.jobs == nil {
		f.jobs = map[*job]bool{}
	}
	f.jobs[j] = true
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.jobs, j)
	}
}

// states returns how each transfer of the flow is doing.
func (f *Flow) states() (states []state) {
	f.mu.Lock()
	jobs := slices.Collect(maps.Keys(f.jobs))
	f.mu.Unlock()
	for _, j := range jobs {
		j.update(func() { states = append(states, j.state) })
	}
	return states
}

// job is one transfer, over all its attempts.
type job struct {
	stalled bool // The last attempt at an upload moved nothing for too long. Only the transfer itself uses this.

	mu sync.Mutex
	state
}

type state struct {
	url     string             // It is empty until a request has been signed.
	cut     context.CancelFunc // It ends the attempt at that URL.
	moved   int64              // The furthest attempt has moved so many bytes.
	failure *api.Error         // This is why the last attempt failed.
	// These are the first and the last time that an attempt failed since one got further than any before.
	firstFailed, lastFailed time.Time
}

func (j *job) update(change func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change()
}

func (j *job) begin(url string, cut context.CancelFunc) { j.update(func() { j.url, j.cut = url, cut }) }

// explain notes a failure that has a bound of its own, and so does not count towards a timeout.
func (j *job) explain(failure *api.Error) { j.update(func() { j.failure = failure }) }

func (j *job) fail(failure *api.Error) {
	j.update(func() {
		j.failure = failure
		j.lastFailed = time.Now()
		j.firstFailed = cmp.Or(j.firstFailed, j.lastFailed)
	})
}

// excuse takes some time off that for which the job has been failing.
func (j *job) excuse(d time.Duration) {
	j.update(func() {
		if !j.firstFailed.IsZero() {
			j.firstFailed = j.firstFailed.Add(d)
		}
	})
}

func (j *job) reach(bytes int64) {
	j.update(func() {
		if bytes > j.moved {
			j.moved = bytes
			j.firstFailed, j.lastFailed = time.Time{}, time.Time{}
		}
	})
}

// Await returns once done is closed, or fails as Wait does.
func (f *Flow) Await(ctx context.Context, least time.Duration, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
	}
	return f.Wait(ctx, least, func(ctx context.Context) error {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// Wait calls wait with a context that also ends when the flow has got nowhere for the client's timeout, if it has one,
// or for least if that is longer. If wait fails once its context has ended, the error is UNAVAILABLE, and says why.
func (f *Flow) Wait(ctx context.Context, least time.Duration, wait func(context.Context) error) error {
	bounded, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if timeout := f.store.conn.Options().Timeout; timeout > 0 {
		go func() { cancel(f.watch(bounded, max(timeout, least))) }()
	}
	err := wait(bounded)
	if err == nil || bounded.Err() == nil {
		return err
	}
	why := "a wait for the store was cut short"
	if ctx.Err() == nil {
		why = context.Cause(bounded).Error()
	}
	last, _ := errors.AsType[*api.Error](err)
	for _, state := range f.states() {
		last = cmp.Or(last, state.failure)
	}
	if last != nil {
		why += ": " + last.Detail
	}
	return conn.GaveUp(ctx, api.Errorf(api.Code_UNAVAILABLE, "", "%s", why))
}

// watch returns when ctx ends, or with the reason to end it.
// Silence is counted in pauses, so that a stall of this process is not held against the store.
func (f *Flow) watch(ctx context.Context, timeout time.Duration) error {
	s := f.store
	began := time.Now()
	pause := max(timeout/probesPerTimeout, leastProbePause)
	answers := s.answers.Load()
	var moved int64
	var quiet time.Duration
	for retry.Sleep(ctx, pause) {
		states := f.states()
		var nowMoved int64
		var url string
		for _, state := range states {
			nowMoved += state.moved
			url = cmp.Or(url, state.url)
			if min(state.lastFailed.Sub(state.firstFailed), state.lastFailed.Sub(began)) >= timeout {
				return errors.New("a transfer has kept failing for " + timeout.String())
			}
		}
		nowAnswers := s.answers.Load()
		queueTime := time.Duration(min(s.queued.Load(), mostQueued)) * time.Second / queueSpeed
		switch {
		case len(states) == 0 || nowAnswers != answers || nowMoved != moved:
			answers, moved, quiet = nowAnswers, nowMoved, 0
		case quiet <= timeout+queueTime: // The first probe and the last are a whole timeout apart.
			go s.probe(ctx, url)
			quiet += pause
		case url == "":
			return errors.New("no server has signed a request for over " + timeout.String())
		default:
			s.foundSilent(answers, states)
			return errors.New("the store has answered nothing for over " + timeout.String())
		}
	}
	return nil
}

// silence is when the store was last found silent, and the count of its answers by then.
type silence struct {
	at      time.Time
	answers uint64
}

func (s *Store) foundSilent(answers uint64, waitedFor []state) {
	s.mu.Lock()
	if s.silence.answers != answers || time.Since(s.silence.at) > mostQueueTime {
		s.silence = silence{at: time.Now(), answers: answers}
	}
	s.mu.Unlock()
	for _, state := range waitedFor {
		if state.cut != nil {
			state.cut()
		}
	}
}

// holdBack waits while the store has just been found silent, and has answered nothing since.
func (s *Store) holdBack(ctx context.Context, url string) {
	s.mu.Lock()
	last := s.silence
	s.mu.Unlock()
	for s.answers.Load() == last.answers && time.Since(last.at) < mostQueueTime {
		go s.probe(ctx, url)
		if !retry.Sleep(ctx, lookPause) {
			return
		}
	}
}

// mayProbe lets all who wait share their probes.
func (s *Store) mayProbe() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.probed) < leastProbePause {
		return false
	}
	s.probed = time.Now()
	return true
}

// probe sends a request to the host of a URL. It names no object, since a store may remember that one was missing.
func (s *Store) probe(ctx context.Context, address string) {
	signed, err := url.Parse(address)
	if err != nil || address == "" || !s.mayProbe() {
		return
	}
	root := url.URL{Scheme: signed.Scheme, Host: signed.Host, Path: "/"}
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, root.String(), http.NoBody)
	if err != nil {
		return
	}
	if response, err := s.http.Do(request); err == nil {
		s.answers.Add(1)
		_ = response.Body.Close()
	}
}
