package gc

import (
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/namespace"
)

const (
	// idleCommits is how many commits may follow a collection before they are worth
	// one of their own. Without it, each collection's commits would call for the next.
	idleCommits = 16
	// maxCensus bounds the items of trash that a census counts. It only steers the schedule.
	maxCensus = 1 << 16
)

// schedule says how far back one collection traces.
//
// What survives a collection becomes one generation, which is traced again once
// half its size has been written since. So generations grow geometrically, and the
// work for each byte written is logarithmic in the size of the tree. Deletes make
// garbage without writing, so a census that has fallen by a quarter traces everything.
type schedule struct {
	from    uint64 // packs with a lower number are neither traced nor judged
	nursery uint64 // no collection has judged the packs from here on
	next    *books.Schedule
}

// census measures what is kept, roughly: versions share most of what they hold, so the largest stands for all.
func (k *kept) census(b books.Books) (entries, bytes uint64, err error) {
	add := func(e *namespace.Entry) {
		t := e.Totals()
		entries, bytes = entries+t.Files+t.Dirs, bytes+t.Bytes
	}
	add(k.horizon.Root)
	counted := 0
	for item, err := range books.Trash.Scan(b, "") {
		if err != nil {
			return 0, 0, err
		}
		if counted++; counted > maxCensus || books.Number(item.Key) > k.horizon.Number {
			break
		}
		add(item.Entry)
	}
	for _, held := range k.tails {
		t := held.fold.Root.Totals()
		entries, bytes = max(entries, t.Files+t.Dirs), max(bytes, t.Bytes)
	}
	return entries, bytes, nil
}

func (c *collection) lastSchedule() (*books.Schedule, error) {
	row, err := books.Schedules.Get(c.books, "")
	if row.Value == nil {
		return new(books.Schedule), err
	}
	return row.Value, err
}

func shrunk(last *books.Schedule, entries, bytes uint64) bool {
	return entries < last.GetPeakEntries()-last.GetPeakEntries()/4 || bytes < last.GetPeakBytes()-last.GetPeakBytes()/4
}

// due reports whether a routine collection has anything to gain.
func (c *collection) due(limit uint64) (bool, error) {
	if leases, trash, err := c.overdue(); err != nil || len(leases)+len(trash) > 0 {
		return true, err
	}
	if unfinished, err := books.Checkpoints.Get(c.books, ""); err != nil || unfinished.Value != nil {
		return true, err
	}
	last, err := c.lastSchedule()
	if err != nil {
		return false, err
	}
	_, next, err := c.nextHorizon(limit)
	if err != nil || next.Root.Changed > max(1, last.GetHorizon()) || next.Number > last.GetEnded()+idleCommits {
		return true, err
	}
	k, err := c.keptFrom(next)
	if err != nil {
		return false, err
	}
	entries, bytes, err := k.census(c.books)
	return shrunk(last, entries, bytes), err
}

func (c *collection) schedule(k *kept) (*schedule, error) {
	s, err := c.lastSchedule()
	if err != nil {
		return nil, err
	}
	sched := &schedule{from: s.GetHorizon() + 1, nursery: s.GetHorizon() + 1, next: s}
	written, err := writtenBetween(c.books, sched.nursery, k.horizon.Number)
	if err != nil {
		return nil, err
	}
	entries, bytes, err := k.census(c.books)
	if err != nil {
		return nil, err
	}
	full := !c.Routine || shrunk(s, entries, bytes)
	unfinished, err := books.Checkpoints.Get(c.books, "")
	if err != nil {
		return nil, err
	}
	for i, g := range s.GetGenerations() {
		resumes := unfinished.Value != nil && unfinished.Value.GetFrom() == g.GetFrom()
		if g.WrittenSince += written; full || resumes || 2*g.GetWrittenSince() >= g.GetSize() {
			sched.from, s.Generations = g.GetFrom(), s.GetGenerations()[:i]
			break
		}
	}
	if len(s.GetGenerations()) == 0 {
		sched.from, s.PeakEntries, s.PeakBytes = 0, 0, 0
	}
	s.Horizon, s.BooksSince = k.horizon.Number, k.horizon.BooksSince
	s.PeakEntries, s.PeakBytes = max(s.GetPeakEntries(), entries), max(s.GetPeakBytes(), bytes)
	return sched, nil
}

// after returns the row for the next collection, given the bytes that this one left.
func (s *schedule) after(remaining, version uint64) *books.Schedule {
	s.next.Generations = append(s.next.Generations, &books.Generation{From: s.from, Size: remaining})
	s.next.Ended = version
	return s.next
}

// writtenBetween returns the bytes of the tree that folds and grafts wrote in a span of versions.
func writtenBetween(b books.Books, first, last uint64) (bytes uint64, err error) {
	for pack, err := range books.Packs.Scan(b, books.Ascending(first)) {
		id, _ := block.ParsePackID(pack.Key)
		if err != nil || id.Number > last {
			return bytes, err
		}
		if id.Kind != block.Books && pack.Value.GetOldest() == 0 {
			bytes += pack.Value.GetSize()
		}
	}
	return bytes, nil
}
