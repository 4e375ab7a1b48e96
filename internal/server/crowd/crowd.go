// Package crowd protects a server from very many clients at once.
//
// A crowd can keep a cluster down by its own efforts to get through. Slow answers make clients repeat their requests
// and dial other servers, that takes the processor from the register, and then nobody is answered at all. So a server
//   - lets new connections in at a rate that it can bear, and turns the rest away before their handshake;
//   - tells its clients to allow it more time, the more of them there are and the later it runs;
//   - takes a knock from a lock's holder that cannot get through, which needs no handshake (server/knock.go).
//
// None of this touches fewer than crowdSize clients, however slow the machine is. See journal/crowds.md.
//
// A few clients can do as much harm with a burst of work. [Storms] slows those, and spares the others.
package crowd

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	crowdSize = 256
	// On each tick, each core lets so many connections in. If the server is strained, one gets in.
	doorTick, doorPerCore = 10 * time.Millisecond, 3
	// doorWait is how long a connection waits to be let in. Its client gives up after twice that.
	doorWait = 500 * time.Millisecond
	// doorQueue is how many may wait. It leaves room for other servers in the lobby, which holds four times as many.
	doorQueue = 512
	// A server is strained while its work starts this late, on average.
	strainedAt = 50 * time.Millisecond
	// slackPerSession keeps the retries of all sessions to a few thousand a second, for each core.
	slackPerSession = 400 * time.Microsecond
)

// Crowd is what a server knows of the press of its clients.
type Crowd struct {
	Cores    int // The server can keep so many busy.
	Sessions atomic.Int64
	lateness atomic.Int64 // It is a time.Duration, and 0 while there is no crowd.

	mu      sync.Mutex
	entered int       // So many have been let in ahead of the rate.
	waiting []arrival // The oldest is first.
	ticking bool
}

type arrival struct {
	at       time.Time
	admitted chan bool
}

// Admit reports whether a client's new connection may go on. It waits for about doorWait at most.
func (c *Crowd) Admit() bool {
	a := arrival{at: time.Now(), admitted: make(chan bool, 1)}
	c.mu.Lock()
	c.waiting = append(c.waiting, a)
	c.serveDoor()
	c.mu.Unlock()
	return <-a.admitted
}

// serveDoor lets the newest in first, since the others' clients are nearer to giving up. It needs the mutex.
func (c *Crowd) serveDoor() {
	for ; len(c.waiting) > 0 && c.entered < crowdSize; c.entered++ {
		last := len(c.waiting) - 1
		c.waiting[last].admitted <- true
		c.waiting = c.waiting[:last]
	}
	for len(c.waiting) > doorQueue || len(c.waiting) > 0 && time.Since(c.waiting[0].at) >= doorWait {
		c.waiting[0].admitted <- false
		c.waiting = c.waiting[1:]
	}
	if c.entered > 0 && !c.ticking {
		c.ticking = true
		since := time.Now()
		time.AfterFunc(doorTick, func() { c.tickDoor(int(min(time.Since(since), doorWait) / doorTick)) })
	}
}

func (c *Crowd) tickDoor(ticks int) {
	room := doorPerCore * c.Cores
	if c.strained() {
		room = 1
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ticking = false
	c.entered = max(0, c.entered-room*ticks)
	c.serveDoor()
}

func (c *Crowd) strained() bool { return time.Duration(c.lateness.Load()) >= strainedAt }

// Slack is the value of Responses.slack_ms.
func (c *Crowd) Slack() time.Duration {
	sessions := c.Sessions.Load()
	if sessions < crowdSize {
		return 0
	}
	bySize := time.Duration(sessions) * slackPerSession / time.Duration(c.Cores)
	return min(bySize+2*time.Duration(c.lateness.Load()), api.MaxSlack)
}

// Watch measures how late work starts: for want of a processor, and then in a queue whose delay it is told.
func (c *Crowd) Watch(ctx context.Context, queued func() time.Duration) {
	const often, seldom, memory = 20 * time.Millisecond, time.Second, 500 * time.Millisecond
	for {
		every, slept := seldom, time.Now()
		if c.Sessions.Load() >= crowdSize {
			every = often
		}
		if !retry.Sleep(ctx, every) {
			return
		}
		var average time.Duration
		if every == often {
			runtime.Gosched() // A goroutine that a timer wakes goes ahead of the others that can run.
			took := time.Since(slept)
			late, before := min(took-every+queued(), api.MaxSlack), time.Duration(c.lateness.Load())
			average = before + (late-before)*min(took, memory/4)/memory
		}
		c.lateness.Store(int64(average))
	}
}
