// Package transfer moves the chunks of files between a client and the object store, by requests that servers sign.
//
// A transfer is tried until it succeeds, fails for good, or its context ends. An outage alone never ends it.
// Deadlines are for those who wait for transfers: see [Flow]. A slow attempt gets a twin (hedge.go), uploads that
// have stalled take turns (turns.go), and a fresh chunk may come from a server's copy (copies.go).
package transfer

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/cabundle"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

const (
	// An attempt is given up once it has moved nothing for stallAfter, and the time of its bytes at leastSpeed.
	stallAfter = 30 * time.Second
	leastSpeed = 64 << 10

	minBackoff  = 25 * time.Millisecond
	maxBackoff  = 500 * time.Millisecond
	resignEvery = 12 * time.Second // This is longer than a fresh object is usually hidden.
	// hiddenFor is how long an object may be missing, unless the timeout is longer. A fresh one may be for a minute.
	hiddenFor = 3*time.Minute + stallAfter
	// A server learns within rejectedFor that the store rejects its keys. It then signs with new ones, or says that it is unavailable.
	rejectedFor = 30 * time.Second
	// maxStrikes is how often an answer that is unlikely to change is tried: damage, or a refusal.
	maxStrikes = retry.MaxDamaged

	connections = 512
	// A handshake goes on after its request has ended, and holds a connection. On a full link it can be slow.
	handshakeWait = 2 * time.Minute
)

// sharedHTTP serves every client that brings none, as http.DefaultClient would
// if it kept more than two connections, and had a bound on how many it opens.
var sharedHTTP = &http.Client{Transport: &http.Transport{
	Proxy:               http.ProxyFromEnvironment,
	MaxConnsPerHost:     connections,
	MaxIdleConnsPerHost: connections,
	TLSClientConfig:     trust(),
	TLSHandshakeTimeout: handshakeWait,
	IdleConnTimeout:     time.Minute,
	DisableCompression:  true,
	Protocols:           onlyHTTP1(),
}}

// onlyHTTP1 gives a repeat, and a twin, a connection of its own. Under HTTP/2 they would share the one that has died.
func onlyHTTP1() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return protocols
}

// trust heeds AWS_CA_BUNDLE. If that cannot be read, a store that needs it fails for its certificate.
func trust() *tls.Config {
	config, _ := cabundle.FromEnv()
	return config
}

// Store is the object store, as a client and its forks reach it.
type Store struct {
	conn       *conn.Conn
	http       *http.Client
	puts, gets paces
	uplink     uplink.Link
	downlink   uplink.Link // It tells for GETs, as the uplink does for PUTs, whether their bytes are queueing.
	turns      turns
	copies     copies
	uploads    *Flow // Every PUT is in this flow, beside its own.

	needsMD5 atomic.Bool   // A server has said that the store checks an upload only by that.
	answers  atomic.Uint64 // It rises when a request is answered, with whatever status, and when bytes arrive.
	queued   atomic.Int64  // So many bytes have been sent of PUTs that await their answers.

	read, written, failures atomic.Uint64

	mu      sync.Mutex
	probed  time.Time // The last probe was sent then.
	silence silence
}

// New returns the store that the servers of c sign requests for. The HTTP client may be nil.
func New(c *conn.Conn, client *http.Client) *Store {
	// Whoever answers at another address is not the store, and a redirected PUT goes on as a GET.
	direct := *cmp.Or(client, sharedHTTP)
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	s := &Store{conn: c, http: &direct}
	s.copies.conn = c
	s.turns.bytes = semaphore.NewWeighted(turnBytes)
	s.uploads = s.NewFlow()
	return s
}

// Close ends the connections that carry copies. Call it after closing the Conn.
func (s *Store) Close() { s.copies.close() }

// Traffic is what a client has moved to and from the store.
type Traffic struct {
	Read, Written uint64 // These count the bytes of the transfers that succeeded.
	Failures      uint64 // So many attempts failed, if only because a fresh object was still hidden.
}

// Traffic returns the totals so far.
func (s *Store) Traffic() Traffic { return Traffic{s.read.Load(), s.written.Load(), s.failures.Load()} }

func (s *Store) count(t Request, failure *api.Error) {
	switch {
	case failure != nil:
		s.failures.Add(1)
	case t.isPut():
		s.written.Add(uint64(t.Size))
	default:
		s.read.Add(uint64(t.Size))
	}
}

// run retries a request until it succeeds, and returns the bytes of a GET.
func (f *Flow) run(ctx context.Context, t Request) ([]byte, error) {
	s := f.store
	job := new(job)
	defer f.join(job)()
	if t.isPut() {
		defer s.uploads.join(job)()
	}
	pause := retry.Backoff{Ceiling: minBackoff}
	signedAt := time.Now()
	var hiddenSince, rejectedSince time.Time
	for strikes := 0; ; {
		data, failure := s.signAndTry(ctx, &t, job, &signedAt)
		if ctx.Err() == nil {
			s.count(t, failure)
		}
		if failure == nil {
			return data, nil
		}
		switch {
		case failure.Code == api.Code_NOT_FOUND && t.Signed != nil:
			failure.Code = api.Code_UNAVAILABLE
			job.explain(failure)
			hiddenSince = cmp.Or(hiddenSince, time.Now())
			if time.Since(hiddenSince) > max(hiddenFor, s.conn.Options().Timeout) {
				return nil, failure
			}
		case failure.Code == api.Code_DENIED && t.Signed != nil && !IsCut(t.Signed):
			rejectedSince = cmp.Or(rejectedSince, time.Now())
			if time.Since(rejectedSince) > rejectedFor {
				failure.Code = api.Code_INTERNAL
				return nil, failure
			}
			failure.Code = api.Code_UNAVAILABLE
			t.Signed = nil
			job.explain(failure)
		case failure.Code.Transient():
			rejectedSince = time.Time{}
			job.fail(failure)
		case t.Signed == nil || strikes+1 == maxStrikes:
			return nil, failure
		case failure.Code == api.Code_CORRUPT: // It may have been damaged on the way.
			strikes++
			failure = api.Errorf(api.Code_UNAVAILABLE, "", "time ran out before a second look: %s", failure.Detail)
			job.explain(failure)
		default: // Stores say in many ways that a signature has expired.
			strikes++
			t.Signed = nil
			job.explain(failure)
		}
		if !retry.Sleep(ctx, pause.Next(maxBackoff)) || s.conn.Context().Err() != nil {
			return nil, conn.GaveUp(ctx, failure)
		}
	}
}

// signAndTry makes one hedged attempt, under a fresh signature. If it gets none, it leaves t without one.
func (s *Store) signAndTry(
	ctx context.Context, t *Request, job *job, signedAt *time.Time,
) (_ []byte, failure *api.Error) {
	if job.stalled {
		turn, queued := s.turns.await(ctx, *t)
		defer func() { turn.end(failure == nil) }()
		job.excuse(queued)
	}
	if t.Signed == nil || time.Since(*signedAt) > resignEvery {
		signed, err := t.Sign(ctx)
		if err != nil {
			t.Signed = nil
			return nil, api.AsError(err)
		}
		t.Signed = signed
		*signedAt = time.Now()
	}
	if t.Admit != nil {
		done := t.Admit(ctx)
		defer func() { done(failure == nil) }()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job.begin(t.Signed.GetUrl(), cancel)
	if t.isPut() {
		s.holdBack(ctx, t.Signed.GetUrl())
	}
	began := time.Now()
	data, failure := s.hedge(ctx, *t, job)
	job.stalled = t.isPut() && time.Since(began) >= t.stall()
	return data, failure
}

func (t Request) stall() time.Duration {
	return stallAfter + time.Duration(t.Size/leastSpeed)*time.Second
}
