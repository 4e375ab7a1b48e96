// Package announce lets any server vouch for a directory, with no record of who was told.
//
// A mount that walks a path for the first time has no places on it. So the answer to a lookup also brings directories
// beneath the one that it finds, and vouches for them for a short term. A write that would move, remove or replace one,
// or change its mode or owner, is announced in the catalog first, and waits out the term:
//
//	mount      Stat sent ├────── term ──────┤
//	committer       announcement published ├────── term ──────┤ the write is applied
//
// A linearizable read that does not show the announcement was sent before that was published. So its term ends first.
// model/announcements.pml is a model of these rules, and journal/announcements-built.md has the options that lost.
//
// Invariants:
//   - A directory is guarded if it and all above it were made by some version. Others are displaced at once.
//   - Notices call a version settled only once every write that was checked without its guard has been published.
//   - A term is told only with a read lease, and ends with that. So it is out of use leases.Term after it was last told.
//   - The published row bounds every term that may be in use, so the next epoch knows how long to wait.
//   - An announcement lets writes pass only until the row is about to lose it.
//   - Announcements outlast epochs, and so does the time that a server has waited. So short epochs starve no write.
//   - If the row cannot be changed, no more terms are told. Writes then wait until none is in use.
package announce

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/core/catalog"
)

const (
	// tick is how often a Board that is in use looks at its terms, and at the announcements that nobody needs.
	tick = 250 * time.Millisecond
	// failurePause is how long no terms are told once the row could not be changed.
	failurePause = time.Minute
)

// Config connects a Board to its committer.
type Config struct {
	// Crowd is how many mounts there must be before terms are told. That ends when fewer than half are left.
	Crowd int
	// Term is the shortest term to tell. It is rounded up to one of a few.
	Term time.Duration
	// Young is how long a new directory goes unguarded, at least.
	Young time.Duration
	// Mounts returns the number of read leases.
	Mounts func() int
	// Commit changes a row in this epoch or never, and returns the version once that has been published.
	Commit func(context.Context, catalog.Change) (uint64, error)
	// Checked returns a version that holds every write which has been checked so far.
	Checked func() uint64
	// Published returns a version that has been published.
	Published func() uint64
	// Expiry is shared by all the epochs of one committer.
	Expiry *Expiry
}

// Board holds the announcements of one epoch.
type Board struct {
	cfg     Config
	news    chan struct{}
	guarded atomic.Uint64 // Directories that were made by this version are guarded. With 0 none is.

	// These belong to Run.
	row      *catalog.Announcements // This is the published one.
	undated  bool                   // It has announcements from an earlier epoch, without their versions.
	settling settling
	failed   time.Time

	mu      sync.Mutex
	terms   terms
	settled uint64 // Notices tell this.
	open    map[string]*announcement
}

// New returns the Board of an epoch that has just taken over at a version, which has this catalog. Call Run next.
func New(cfg Config, version uint64, rows catalog.Catalog) *Board {
	b := &Board{cfg: cfg, news: make(chan struct{}, 1), open: map[string]*announcement{}}
	b.terms.slow = map[uint64]int{}
	row, err := catalog.Announced.Get(rows, "")
	b.row = row.Value
	inherited := time.Duration(b.row.GetLongestMs()) * time.Millisecond
	if err != nil {
		inherited = longestTerm
	}
	if inherited > 0 {
		b.guarded.Store(version)
		b.settled = version
		b.terms.inherit(inherited, err == nil)
		b.inherit(version, inherited)
	}
	return b
}

// inherit keeps the row's announcements open until their writes have had time to come again.
func (b *Board) inherit(version uint64, term time.Duration) {
	for i, path := range b.row.GetPaths() {
		a := &announcement{path: path, version: version}
		if versions := b.row.GetVersions(); i < len(versions) && versions[i] != 0 {
			a.version = versions[i]
		} else {
			b.undated = true
		}
		a.keepFor(withMargin(term) + inheritedLinger)
		b.open[path] = a
	}
	b.cfg.Expiry.await(version, term)
}

// Run keeps the row until ctx ends.
func (b *Board) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var due <-chan time.Time
		if busy := b.step(ctx); busy {
			due = time.After(tick)
		}
		select {
		case <-b.news:
		case <-due:
		case <-ctx.Done():
		}
	}
}

func (b *Board) wake() {
	select {
	case b.news <- struct{}{}:
	default:
	}
}

// step changes the row at most once. It reports false if there is nothing to do until a poll brings a crowd.
func (b *Board) step(ctx context.Context) bool {
	wanted := b.chooseTerm()
	if wanted > 0 {
		b.settle()
	}
	row, added := b.nextRow(wanted)
	if !b.mayCommit() {
		return true
	}
	same := row.GetLongestMs() == b.row.GetLongestMs() && slices.Equal(row.GetPaths(), b.row.GetPaths())
	if len(added) > 0 || b.undated || !same {
		b.publish(ctx, row, added)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.terms.current = wanted
	if !b.mayCommit() {
		b.terms.current = 0
	}
	return row.GetLongestMs() > 0
}

func (b *Board) mayCommit() bool { return b.failed.IsZero() || time.Since(b.failed) > failurePause }

// chooseTerm returns the term that is to be told. One that is shorter than the last takes effect at once.
func (b *Board) chooseTerm() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	mounts, wanted := b.cfg.Mounts(), time.Duration(0)
	crowded := mounts >= b.cfg.Crowd || (b.terms.current > 0 && 2*mounts >= b.cfg.Crowd)
	if crowded && b.mayCommit() {
		wanted = max(b.terms.needed(mounts), shortestTerm<<indexOf(b.cfg.Term))
	}
	b.terms.current = min(b.terms.current, wanted)
	if wanted == 0 && b.terms.longest() == 0 && b.guarded.Load() != 0 {
		b.settled, b.settling = 0, settling{}
		b.guarded.Store(0)
		clear(b.open)
		b.cfg.Expiry.raise(0) // This wakes the writes that wait.
	}
	return wanted
}

// nextRow closes the announcements that nobody needs. It returns the row for the rest, and those that are new to it.
func (b *Board) nextRow(wanted time.Duration) (row *catalog.Announcements, added []*announcement) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.open, func(_ string, a *announcement) bool { return a.isIdle() })
	row = &catalog.Announcements{LongestMs: uint32(max(wanted, b.terms.longest()).Milliseconds())}
	for _, path := range slices.Sorted(maps.Keys(b.open)) {
		a := b.open[path]
		row.Paths, row.Versions = append(row.Paths, path), append(row.Versions, a.version)
		if a.version == 0 {
			added = append(added, a)
		}
	}
	return row, added
}

// publish commits a row, and starts the wait of the announcements that it adds.
func (b *Board) publish(ctx context.Context, row *catalog.Announcements, added []*announcement) {
	version, err := b.cfg.Commit(ctx, catalog.Announced.Set("", row))
	if err != nil {
		b.failed = time.Now()
		return
	}
	b.row, b.undated = row, false
	if len(added) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range added {
		a.version = version
	}
	b.cfg.Expiry.await(version, b.terms.longest())
}

// settling is the way of a version to being settled: it ages, is guarded, and waits for the unguarded writes.
type settling struct {
	aging []sample // These are oldest first.
	// Once the version after has been published, the version guarded is settled.
	guarded, after uint64
}

// sample is the newest version at some time.
type sample struct {
	version uint64
	at      time.Time
}

// settle takes versions a step further on that way.
func (b *Board) settle() {
	s := &b.settling
	if len(s.aging) == 0 || time.Since(s.aging[len(s.aging)-1].at) >= tick/2 {
		s.aging = append(s.aging, sample{b.cfg.Checked(), time.Now()})
	}
	if b.cfg.Published() < s.after {
		s.aging = s.aging[:min(len(s.aging), 1+int(2*b.cfg.Young/tick))]
		return
	}
	b.mu.Lock()
	b.settled = max(b.settled, s.guarded)
	b.mu.Unlock()
	for len(s.aging) > 0 && time.Since(s.aging[0].at) >= b.cfg.Young {
		b.guarded.Store(max(s.aging[0].version, b.guarded.Load()))
		s.aging = s.aging[1:]
	}
	s.guarded = b.guarded.Load()
	s.after = b.cfg.Checked()
}
