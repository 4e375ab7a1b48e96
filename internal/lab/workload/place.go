package workload

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
)

// place is the stay of a directory at one path, which is never used again.
//
// The stay ends at some version, by a move or a delete whose answer may come
// after those of the operations that raced with it. So each answer only narrows
// the range in which the end can lie, and is wrong if it leaves no room.
type place struct {
	path     string
	earliest atomic.Uint64

	mu      sync.Mutex
	latest  uint64
	leaving bool // a write that would end the stay has been sent, and not refused
}

func newPlace(path string) *place { return &place{path: path, latest: math.MaxUint64} }

// lasted notes that the stay did not end before the version.
func (p *place) lasted(version uint64) bool {
	if version <= p.earliest.Load() {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if version > p.latest {
		return false
	}
	raise(&p.earliest, version)
	return true
}

// ended notes that the stay did not end after the version.
func (p *place) ended(version uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.leaving || version < p.earliest.Load() {
		return false
	}
	p.latest = min(p.latest, version)
	return true
}

// setLeaving reports false if the directory was missed and turns out not to have left.
func (p *place) setLeaving(leaving bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaving = leaving
	return leaving || p.latest == math.MaxUint64
}

// checkRead judges a read of something that exists for as long as the directory is at p.
func (c *checker) checkRead(p *place, a answer) { c.checkStay(p, a, a.version+1) }

// checkWrite judges a write that needs nothing but the directory to be at p.
// In the version that ends the stay, it may have come first or second.
func (c *checker) checkWrite(p *place, a answer) { c.checkStay(p, a, a.version) }

func (c *checker) checkStay(p *place, a answer, earliestEnd uint64) {
	latestEnd := a.version
	if a.acknowledged != never {
		latestEnd = math.MaxUint64 - 1
	}
	switch {
	case a.ok() && !p.lasted(earliestEnd):
		c.wrong(a.path, "got %v, when %s had been moved or deleted", a, p.path)
	case a.code == api.Code_NOT_FOUND && !p.ended(latestEnd):
		c.wrong(a.path, "lost: got %v, when %s was still in place", a, p.path)
	case a.code != api.Code_NOT_FOUND:
		c.expect(a, api.Code_OK)
	}
}

// leave sends a write that ends the stay at p if it succeeds. Only one may be under way.
func (c *checker) leave(p *place, write func() answer) answer {
	p.setLeaving(true)
	a := write()
	switch {
	case a.ok() && (!p.lasted(a.version) || !p.ended(a.version)):
		c.wrong(p.path, "it left at version %d, but other answers say otherwise", a.version)
	case a.event() == never && !p.setLeaving(false):
		c.wrong(p.path, "lost: it was not found, though moving or deleting it got %v", a)
	}
	return a
}
