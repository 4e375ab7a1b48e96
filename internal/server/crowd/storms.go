package crowd

import (
	"context"
	"math/bits"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	lookEvery = 50 * time.Millisecond
	// Bulk work is slowed once a read waits for bulkLateAt. A few clients are slowed once lateReads in a row wait for
	// clientLateAt, and a whole token, which may be the main job's, only once they average lateAt.
	bulkLateAt, clientLateAt, lateAt = 4 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond
	// A storm makes every read late. A busy machine delays one now and then, which no brake would prevent.
	lateReads = 3
	// For each core, a token may always do tokenFloor of work a second, and a client clientFloor.
	// A client may be a whole pipeline, and at that rate it takes too little of a server to be why reads are late.
	tokenFloor, clientFloor = 500, 2000
)

// Storms keeps one user's burst of work from being everybody's wait. See journal/storms.md.
type Storms struct {
	Tokens, Clients Brake
	Scans, Loads    Gate
	// Ordinary counts the requests of clients that do no bulk work.
	Ordinary atomic.Int64
}

// Gauges are how Storms learns what a server's users see.
type Gauges struct {
	Read     func(context.Context) // It waits as a linearizable read does.
	Distance func() time.Duration  // No load can explain so much of that wait.
	Version  func() uint64         // This is the newest. It shows others at work on other servers.
}

// sightings has a bit for each look, which is set if that saw others at work. The lowest is the newest.
type sightings uint8

func (s *sightings) add(seen bool) {
	*s <<= 1
	if seen {
		*s |= 1
	}
}

// steady reports whether three of the last eight looks have seen them, and one of the last two.
// So neither a command's own first requests, nor those of the command before it, slow its bulk work for long.
func (s *sightings) steady() bool { return bits.OnesCount8(uint8(*s)) >= 3 && *s&0b11 != 0 }

// Run works the brakes and the gates of a server with so many cores, until ctx ends.
func (s *Storms) Run(ctx context.Context, cores int, gauges Gauges) {
	var requests, commits sightings
	var usualWait time.Duration
	var lateInARow int
	version := gauges.Version()
	leastToken, leastClient := float64(tokenFloor*cores), float64(clientFloor*max(cores, 2))
	for last := time.Now(); ; {
		due := time.Now().Add(lookEvery)
		if !retry.Sleep(ctx, lookEvery) {
			return
		}
		elapsed, newest := time.Since(last), gauges.Version()
		requests.add(s.Ordinary.Swap(0) > 0)
		commits.add(newest > version)
		last, version = time.Now(), newest

		tokens, clients := s.Tokens.look(elapsed, leastToken), s.Clients.look(elapsed, leastClient)
		scans := s.Scans.look(cores, requests.steady() || commits.steady())
		loads := s.Loads.look(cores, requests.steady())
		if !tokens && !clients && !scans && !loads {
			usualWait, lateInARow = 0, 0
			continue
		}
		wait := gauges.probe(ctx, due)
		usualWait = (usualWait + wait) / 2
		lateInARow++
		if wait <= clientLateAt {
			lateInARow = 0
		}
		if tokens {
			s.Tokens.adjust(elapsed, leastToken, usualWait > lateAt)
		}
		if clients {
			s.Clients.adjust(elapsed, leastClient, lateInARow >= lateReads)
		}
		if scans {
			s.Scans.adjust(cores, wait > bulkLateAt)
		}
		if loads {
			s.Loads.adjust(cores, wait > bulkLateAt)
		}
	}
}

// probe returns how much load has delayed a read that was due at some time.
func (g Gauges) probe(ctx context.Context, due time.Time) time.Duration {
	runtime.Gosched() // A goroutine that a timer wakes goes ahead of the others that can run.
	ctx, cancel := context.WithTimeout(ctx, g.Distance()+3*lateAt)
	defer cancel()
	g.Read(ctx)
	return min(time.Since(due)-g.Distance(), 3*lateAt)
}
