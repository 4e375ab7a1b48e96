// Package race is the load of the fault tests: clients that race on the same
// few paths with every kind of operation, and have every answer checked. It
// needs only the SDK, and runs inside testing/synctest too.
//
// The load is made of rounds. A round has a new directory, a few clients on
// different servers, and a history of its own, which is checked when it ends.
// What it leaves behind is audited later, and perhaps long after.
package race

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
)

const (
	// wideRate is the operations a second of one client of the wide load.
	wideRate    = 5
	wideClients = 8
	// maxLingering bounds the long readers.
	maxLingering = 24
	// maxUnclosed bounds a track's rounds that still wait for anything at all.
	maxUnclosed = 6
)

// Config describes a Load.
type Config struct {
	// Connections should each prefer a different server. Clients share them.
	Connections []*client.Client
	Seed        uint64
	// Tracks is how many contended rounds run at once, as fast as they can.
	Tracks int
	// Think makes their clients pause before some operations, for up to this long.
	Think time.Duration
	// Rate is the operations a second of the wide load, whose rounds mostly make
	// files and seldom collide. What falls due during an outage is made up for.
	Rate int
	// Length is the actions of a round, for each of its clients; by default 100.
	Length int
	// Hold is the longest that a reader keeps a version; by default 20 s.
	Hold       time.Duration
	Uploads    bool // the clients can reach the store
	Conditions history.Conditions
	// Abandoned, if set, is told of each write lease that has ended with no file made of its chunks, perhaps of several at once.
	Abandoned func(*api.Lease)
	// Report is told of each history that breaks a rule, perhaps of several at once.
	Report func(*history.History, []history.Violation)
}

// Load runs rounds, and keeps what they leave for the audit.
type Load struct {
	*history.Recorder
	Rounds       atomic.Uint64 // that were checked
	Linearizable atomic.Uint64 // of those, by porcupine too
	Audited      atomic.Uint64 // entries
	Violations   atomic.Uint64

	cfg       Config
	tags      atomic.Int64
	lingering chan struct{}
	closing   sync.WaitGroup

	mu      sync.Mutex
	remains []*remains
}

// New returns a Load for a tree that no other Load with this seed has used.
func New(cfg Config) *Load {
	cfg.Length = cmp.Or(cfg.Length, 100)
	cfg.Hold = cmp.Or(cfg.Hold, 20*time.Second)
	return &Load{Recorder: history.NewRecorder(), cfg: cfg, lingering: make(chan struct{}, maxLingering)}
}

// Run starts rounds until stop is closed, and returns when all have been
// checked. End the faults then: a round that ctx cuts short is a violation.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) {
	var tracks sync.WaitGroup
	wide := (l.cfg.Rate + wideRate*wideClients - 1) / (wideRate * wideClients)
	for i := range l.cfg.Tracks + wide {
		t := &track{Load: l, index: i, stop: stop, random: rand.New(rand.NewPCG(l.cfg.Seed, uint64(i))), unclosed: make(chan struct{}, maxUnclosed)}
		if i >= l.cfg.Tracks {
			t.gap = time.Second * time.Duration(wide) / time.Duration(l.cfg.Rate)
			t.due = time.Now().Add(time.Duration(t.random.Int64N(int64(t.gap))))
		}
		tracks.Go(func() { t.run(ctx) })
	}
	tracks.Wait()
	l.closing.Wait()
}

func (l *Load) report(h *history.History, violations []history.Violation) {
	if len(violations) > 0 {
		l.Violations.Add(uint64(len(violations)))
		l.cfg.Report(h, violations)
	}
}

// track is one round after another.
type track struct {
	*Load
	index    int
	stop     <-chan struct{}
	random   *rand.Rand
	unclosed chan struct{}

	gap  time.Duration // between the operations of a wide track; 0 for a contended one
	pace sync.Mutex
	due  time.Time
}

func (t *track) run(ctx context.Context) {
	for number := 0; t.sleep(ctx, 0); number++ {
		t.newRound(number).run(ctx)
	}
}

// turn waits until the next operation is due, and reports whether to make it.
func (t *track) turn(ctx context.Context) bool {
	if t.gap == 0 {
		return t.sleep(ctx, 0)
	}
	t.pace.Lock()
	t.due = t.due.Add(t.gap)
	wait := time.Until(t.due)
	t.pace.Unlock()
	return t.sleep(ctx, wait)
}

// sleep reports whether the load goes on.
func (t *track) sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-t.stop:
		case <-ctx.Done():
		}
	}
	select {
	case <-t.stop:
		return false
	default:
		return ctx.Err() == nil
	}
}
