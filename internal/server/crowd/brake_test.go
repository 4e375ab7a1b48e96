package crowd

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// The model is a server that gets through 10,000 requests a second, in the order in which they have begun.
	each = 100 * time.Microsecond
	span = 20 * time.Second
)

type model struct {
	Storms
	ctx      context.Context
	start    time.Time
	distance time.Duration // Every read takes this much longer, whatever the load.
	outside  atomic.Int64  // So does this, but the server cannot tell.
	users    sync.WaitGroup

	mu    sync.Mutex
	idle  time.Time
	worst time.Duration // This is the longest backlog after the first seconds.
}

// play runs a model for span, with the users that begin starts.
func play(t *testing.T, begin func(*model), check func(*model)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		m := &model{ctx: ctx, start: time.Now()}
		begin(m)
		m.Run(ctx, 1, Gauges{
			Read:     func(ctx context.Context) { retry.Sleep(ctx, m.distance+time.Duration(m.outside.Load())+m.add(0)) },
			Distance: func() time.Duration { return m.distance },
			Version:  func() uint64 { return 1 },
		})
		m.users.Wait()
		check(m)
	})
}

// add queues some work, and returns how long it waits.
func (m *model) add(work int) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	backlog := max(0, time.Until(m.idle))
	m.idle = time.Now().Add(backlog + time.Duration(work)*each)
	if time.Since(m.start) > span/4 && m.ctx.Err() == nil {
		m.worst = max(m.worst, backlog)
	}
	return backlog
}

// hiccup makes reads late for a moment in each period, whatever the load.
func (m *model) hiccup(moment, period time.Duration) {
	m.users.Go(func() {
		for retry.Sleep(m.ctx, period-moment) {
			m.outside.Store(int64(2 * lateAt))
			retry.Sleep(m.ctx, moment)
			m.outside.Store(0)
		}
	})
}

// offer starts a client that offers some requests every 2 ms. Once the model has ended, rate has those of a second.
func (m *model) offer(token *Meter, requests int) (rate *int) {
	rate = new(int)
	m.users.Go(func() {
		var client Meter
		for ; m.ctx.Err() == nil; *rate += requests {
			m.add(requests)
			m.Ordinary.Add(int64(requests))
			retry.Sleep(m.ctx, max(2*time.Millisecond, m.Tokens.Count(token, requests), m.Clients.Count(&client, requests)))
		}
		*rate /= int(span / time.Second)
	})
	return rate
}

// scan starts a listing, each of whose pages is the work of 20 requests. Its rate is that of the second half.
func (m *model) scan(token, client string) (rate *int) {
	const page = 20
	rate = new(int)
	m.users.Go(func() {
		for m.ctx.Err() == nil {
			m.Scans.Wait(m.ctx, token, client, page)
			retry.Sleep(m.ctx, m.add(page)+page*each)
			if time.Since(m.start) > span/2 {
				*rate += page
			}
		}
		*rate /= int(span / 2 / time.Second)
	})
	return rate
}

func TestTheBrake(t *testing.T) {
	for _, c := range []struct {
		name          string
		first, second int           // These are the requests that two clients offer every 2 ms.
		oneToken      bool          // Otherwise each has its own.
		distance      time.Duration // Every read takes this much longer.
		outside       time.Duration // So it does from halfway on, for a reason that the server cannot see.
		hiccup        time.Duration // From the start, reads are late for so long in every 400 ms.
		least, most   int           // These bound the first client's requests a second.
		wait          time.Duration // This bounds the backlog after the first seconds, unless it is 0.
	}{
		{name: "a token that is alone", first: 60, least: 29_000, most: 31_000},
		{name: "two that are alike", first: 60, second: 40, least: 29_000, most: 31_000},
		{name: "a load that is borne", first: 18, second: 1, least: 8900, most: 9100, wait: lateAt},
		{name: "a storm", first: 60, second: 1, least: 5000, most: 10_000, wait: 5 * lateAt},
		{name: "a storm under a shared token", first: 60, second: 1, oneToken: true, least: 5000, most: 10_000, wait: 5 * lateAt},
		{name: "a slow register", first: 18, second: 1, distance: time.Second, least: 8900, most: 9100},
		{name: "a storm on another server", first: 12, second: 1, outside: 2 * lateAt, least: 5900, most: 6100},
		{name: "a busy machine", first: 12, second: 1, oneToken: true, hiccup: 50 * time.Millisecond, least: 5900, most: 6100},
		{name: "a swamped machine", first: 7, second: 1, oneToken: true, hiccup: 390 * time.Millisecond, least: 3400, most: 3600},
	} {
		t.Run(c.name, func(t *testing.T) {
			var first, second *int
			play(t, func(m *model) {
				m.distance = c.distance
				time.AfterFunc(span/2, func() { m.outside.Store(int64(c.outside)) })
				if c.hiccup > 0 {
					m.hiccup(c.hiccup, 400*time.Millisecond)
				}
				token := new(Meter)
				first = m.offer(token, c.first)
				if !c.oneToken {
					token = new(Meter)
				}
				second = m.offer(token, c.second)
			}, func(m *model) {
				if *first < c.least || *first > c.most || *second < 490*c.second || c.wait > 0 && m.worst > c.wait {
					t.Errorf("%d and %d requests a second, and a backlog of up to %v", *first, *second, m.worst)
				}
			})
		})
	}
}

func TestBulkWorkYieldsOnlyToOrdinaryRequests(t *testing.T) {
	for _, c := range []struct {
		name        string
		ordinary    int           // These are the requests every 2 ms.
		outside     time.Duration // Every read takes this much longer.
		least, most int           // These bound the work a second of 16 listings.
		wait        time.Duration
	}{
		{name: "an idle server", least: 9900, most: 10_100, wait: time.Second},
		{name: "a server that is half busy", ordinary: 10, least: 2500, most: 5100, wait: lateAt},
		{name: "reads that are late whatever it does", ordinary: 1, outside: lateAt, least: leastBulk * 9 / 10, most: 1500, wait: lateAt},
	} {
		t.Run(c.name, func(t *testing.T) {
			var scans []*int
			var ordinary *int
			play(t, func(m *model) {
				m.outside.Store(int64(c.outside))
				ordinary = m.offer(new(Meter), c.ordinary)
				for i := range 16 {
					scans = append(scans, m.scan("analyst", fmt.Sprint(i)))
				}
			}, func(m *model) {
				if all := sum(scans); all < c.least || all > c.most || *ordinary < 490*c.ordinary || m.worst > c.wait {
					t.Errorf("%d of bulk work and %d requests a second, and a backlog of up to %v", all, *ordinary, m.worst)
				}
			})
		})
	}
}

func sum(rates []*int) (all int) {
	for _, rate := range rates {
		all += *rate
	}
	return all
}

func TestTokensTakeTurnsAtAGateAndSoDoTheirClients(t *testing.T) {
	var greedy []*int
	var neighbour, stranger *int
	play(t, func(m *model) {
		m.outside.Store(int64(lateAt))
		m.offer(new(Meter), 1)
		for range 16 {
			greedy = append(greedy, m.scan("lab", "greedy"))
		}
		neighbour, stranger = m.scan("lab", "neighbour"), m.scan("other", "stranger")
	}, func(*model) {
		if *neighbour < sum(greedy)*2/3 || *stranger < (sum(greedy)+*neighbour)*2/3 {
			t.Errorf("the greedy client got %d, its neighbour %d, and another token %d", sum(greedy), *neighbour, *stranger)
		}
	})
}

func TestNothingWaitsLongAtAGate(t *testing.T) {
	play(t, func(m *model) {
		m.offer(new(Meter), 1)
		for range 100 {
			m.users.Go(func() {
				time.Sleep(time.Second)
				began := time.Now()
				m.Loads.Wait(m.ctx, "", "", 10_000)
				if took := time.Since(began); took > longestTurn {
					t.Errorf("a transaction waited for %v", took)
				}
			})
		}
	}, func(m *model) {
		if paced := m.Loads.Paced.Load(); paced == 0 || paced > 10 {
			t.Errorf("%d transactions passed in their turn", paced)
		}
	})
}
