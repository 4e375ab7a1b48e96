package objstore

import (
	"net/http"
	"sync/atomic"
	"time"
)

// storeClock tells the time by the store's clock, which is what the store checks a signature's date against.
// So a machine whose own clock is wrong signs requests that work, for itself and for its clients.
type storeClock struct{ last atomic.Pointer[dated] }

// dated is the date of an answer, and when that answer came.
type dated struct{ date, at time.Time }

// now returns this machine's time until the store has answered.
func (c *storeClock) now() time.Time {
	last := c.last.Load()
	if last == nil {
		return time.Now()
	}
	return last.date.Add(time.Since(last.at))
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
		t.clock.last.Store(&dated{date, time.Now()})
	}
	return response, nil
}
