package announce

// An answer that takes longer than the term vouches for nothing, and its mount then asks for each directory in turn,
// which adds to the load that made it slow. So the term grows with the time that mounts report for their lookups.

import (
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

const (
	// There are termCount terms, each twice the one before.
	termCount    = 5
	shortestTerm = 100 * time.Millisecond
	longestTerm  = shortestTerm << (termCount - 1)
	// A term suits a mount if it lasts for this many of its lookups.
	lookupsPerTerm = 3
	// The term is the shortest that has suited all but one in unsuited of the mounts in the last reportsFor.
	unsuited   = 10
	reportsFor = time.Second
)

// withMargin returns how long to wait for a time that a mount counts, whose clock may be slower.
func withMargin(d time.Duration) time.Duration { return d + d/40 }

// terms is which term notices tell, and which may still be in use.
type terms struct {
	current time.Duration // It is 0 if none is told.
	usedTo  [termCount]time.Time

	slow    map[uint64]int // By lease, this has the index of the term that suits each mount, unless that is 0.
	counted time.Time      // They have said so since then.
	need    int            // This is the index of the term that was needed before.
}

// indexOf returns the index of the shortest term that lasts so long, or else of the longest.
func indexOf(d time.Duration) (i int) {
	for i < termCount-1 && shortestTerm<<i < d {
		i++
	}
	return i
}

// inherit takes the bound that an earlier epoch has left. If the row has that, it can be told at once.
func (t *terms) inherit(bound time.Duration, inRow bool) {
	t.noteTold(bound)
	if inRow {
		t.current, t.need, t.counted = bound, indexOf(bound), time.Now()
	}
}

func (t *terms) noteTold(term time.Duration) {
	t.usedTo[indexOf(term)] = time.Now().Add(withMargin(leases.Term))
}

// longest returns the longest term that a mount may be using, or 0.
func (t *terms) longest() time.Duration {
	for i := termCount - 1; i >= 0; i-- {
		if time.Now().Before(t.usedTo[i]) {
			return shortestTerm << i
		}
	}
	return 0
}

// needed returns the term that suits most of so many mounts.
func (t *terms) needed(mounts int) time.Duration {
	if time.Since(t.counted) < reportsFor {
		return shortestTerm << t.need
	}
	var suited [termCount]int
	for _, i := range t.slow {
		suited[i]++
	}
	t.need = termCount - 1
	for slower := 0; t.need > 0; t.need-- {
		slower += suited[t.need]
		if slower*unsuited > mounts {
			break
		}
	}
	clear(t.slow)
	t.counted = time.Now()
	return shortestTerm << t.need
}

// Tell adds a term to the notice that answers a poll, if one can be had. The notice may be nil.
func (b *Board) Tell(poll *api.Poll, notice *api.Notice) {
	if notice.GetLease() == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	t := &b.terms
	if t.current == 0 {
		if b.cfg.Mounts() >= b.cfg.Crowd {
			b.wake()
		}
		return
	}
	if i := indexOf(lookupsPerTerm * time.Duration(poll.GetReadMs()) * time.Millisecond); i > 0 {
		t.slow[notice.GetLease()] = i
	}
	if b.settled != 0 {
		t.noteTold(t.current)
		notice.VouchMs, notice.Settled = uint32(t.current.Milliseconds()), b.settled
	}
}
