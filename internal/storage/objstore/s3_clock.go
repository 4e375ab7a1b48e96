package objstore

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// leastSkew is how far a signature's date must be from the store's for that to be the cause of a refusal. S3 allows 15 minutes.
const leastSkew = 4 * time.Minute

// leastLeap is more than dates in whole seconds can be off by.
const leastLeap = 2 * time.Second

// storeClock tells the time by the store's clock, which is what the store checks a signature's date against.
// So a machine whose own clock is wrong signs requests that work, for itself and for its clients.
// Each endpoint checks by its own clock, so it keeps their times apart.
type storeClock struct {
	byHost sync.Map              // It holds each host's last *dated.
	last   atomic.Pointer[dated] // It is from any host.
	leapt  atomic.Pointer[dated] // This is the last that was well ahead of what its host's answer before had led us to expect.
}

// dated is the date of an answer, and when that answer came.
type dated struct{ date, at time.Time }

// now returns a host's time. Until that host has answered it returns another's, or failing that this machine's.
func (c *storeClock) now(host string) time.Time {
	last := c.last.Load()
	if own, found := c.byHost.Load(host); found {
		last = own.(*dated)
	}
	if last == nil {
		return time.Now()
	}
	return last.date.Add(time.Since(last.at))
}

// LastLeap returns when the store's clock was last seen to jump ahead of this machine's, or zero.
// That is all that a machine notices of having been frozen with its clocks.
func (s *S3) LastLeap() time.Time {
	if leapt := s.endpoints[0].clock.leapt.Load(); leapt != nil {
		return leapt.at
	}
	return time.Time{}
}

// datedTransport sets a storeClock by the answers that pass through it, refusals included.
type datedTransport struct {
	*http.Transport
	clock *storeClock
}

func (t datedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil || response.Header.Get("Age") != "" { // An answer from a cache has an old date.
		return response, err
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		answer := &dated{date, time.Now()}
		if date.Sub(t.clock.now(request.URL.Host)) > leastLeap {
			t.clock.leapt.Store(answer)
		}
		t.clock.byHost.Store(request.URL.Host, answer)
		t.clock.last.Store(answer)
	}
	return response, nil
}
