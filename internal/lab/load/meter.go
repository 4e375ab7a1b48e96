package load

import (
	"sync"
	"sync/atomic"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Latency sums up a set of operations. A percentile is rounded up, by under 1%.
type Latency struct {
	P50, P99, P999, Max time.Duration
}

// Counts tallies a set of operations.
type Counts struct {
	Reads, Writes            int64 // that were answered
	Creates, Renames, Mkdirs int64 // writes that changed the tree
	Failed                   int64 // ended as unavailable, overloaded or unknown
	Unsent                   int64 // still waiting for their worker when the run ended
	Late                     int64 // over Limit, failed or unsent
}

// Second holds the operations that ended during one second.
type Second struct {
	End time.Duration // since the warm-up ended; not positive during it
	Counts
	Read, Write Latency
}

// Result holds the operations that were due during the measured time.
type Result struct {
	Counts
	Read, Write Latency
	LongestGap  time.Duration                    // in which no write at all was acknowledged
	Excused     int64                            // So many were due from workers whose machine had failed, and are in no other figure.
	Carried     Carried                          // These alone are counted by when they were answered.
	Halves      [2]struct{ Read, Write Latency } // These are of what was due before Schedule.Halfway, and after.
}

// Carried counts the answers that came during the measured time, whenever their operations were due.
// Workers that are behind begin that time with the warm-up's operations, which are in no other figure.
type Carried struct{ Reads, Writes int64 }

// tally is Counts and the histograms behind two Latencies.
type tally struct {
	Counts
	read, write *hdr.Histogram
}

func newTally() tally {
	histogram := func() *hdr.Histogram { return hdr.New(1, Never.Microseconds(), 2) }
	return tally{read: histogram(), write: histogram()}
}

func (t *tally) add(kind Kind, outcome Outcome, took time.Duration) {
	switch {
	case outcome == Failed:
		t.Failed++
		took = Never
	case kind == Read:
		t.Reads++
	default:
		t.Writes++
	}
	if outcome == Changed {
		*[kinds]*int64{Create: &t.Creates, Rename: &t.Renames, Mkdir: &t.Mkdirs}[kind]++
	}
	t.time(kind != Read, took)
}

func (t *tally) time(write bool, took time.Duration) {
	if took > Limit {
		t.Late++
	}
	h := t.read
	if write {
		h = t.write
	}
	_ = h.RecordValue(min(took, Never).Microseconds()) // fails only out of range
}

// take moves all that is in from into t.
func (t *tally) take(from *tally) {
	t.Reads += from.Reads
	t.Writes += from.Writes
	t.Creates += from.Creates
	t.Renames += from.Renames
	t.Mkdirs += from.Mkdirs
	t.Failed += from.Failed
	t.Unsent += from.Unsent
	t.Late += from.Late
	t.read.Merge(from.read)
	t.write.Merge(from.write)
	from.Counts = Counts{}
	from.read.Reset()
	from.write.Reset()
}

func latency(h *hdr.Histogram) Latency {
	at := func(p float64) time.Duration {
		return min(time.Duration(h.ValueAtPercentile(p))*time.Microsecond, Never)
	}
	return Latency{P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}

// shard is the part of a meter that some of the workers share.
type shard struct {
	sync.Mutex
	second  tally
	halves  [2]tally // of the measured time
	carried Carried
}

type meter struct {
	start     time.Time
	from, end time.Duration
	shards    [64]*shard
	excused   atomic.Int64

	gapMu   sync.Mutex
	lastAck atomic.Int64 // a time.Duration
	gap     time.Duration
}

func newMeter(s Schedule) *meter {
	m := &meter{start: s.Start, from: s.WarmUp, end: s.WarmUp + s.Duration}
	m.lastAck.Store(int64(m.from))
	for i := range m.shards {
		m.shards[i] = &shard{second: newTally(), halves: [2]tally{newTally(), newTally()}}
	}
	return m
}

func (m *meter) now() time.Duration { return time.Since(m.start) }

func (m *meter) shard(worker int) *shard { return m.shards[worker%len(m.shards)] }

func (m *meter) half(s *shard, due time.Duration) *tally {
	if due < (m.from+m.end)/2 {
		return &s.halves[0]
	}
	return &s.halves[1]
}

func (m *meter) record(s *shard, kind Kind, outcome Outcome, due time.Duration) {
	now := m.now()
	if outcome == Changed {
		m.acknowledged(now)
	}
	s.Lock()
	defer s.Unlock()
	s.second.add(kind, outcome, now-due)
	if due >= m.from {
		m.half(s, due).add(kind, outcome, now-due)
	}
	switch {
	case outcome == Failed || now < m.from || now >= m.end:
	case kind == Read:
		s.carried.Reads++
	default:
		s.carried.Writes++
	}
}

func (m *meter) excuse(due time.Duration) {
	if due >= m.from {
		m.excused.Add(1)
	}
}

func (m *meter) unsent(s *shard, write bool, due time.Duration) {
	if due < m.from {
		return
	}
	s.Lock()
	defer s.Unlock()
	m.half(s, due).Unsent++
	m.half(s, due).time(write, Never)
}

// acknowledged tracks the longest gap to the millisecond, which keeps nearly all writes off the lock.
func (m *meter) acknowledged(now time.Duration) {
	now = min(now, m.end)
	if now-time.Duration(m.lastAck.Load()) < time.Millisecond {
		return
	}
	m.gapMu.Lock()
	defer m.gapMu.Unlock()
	if gap := now - time.Duration(m.lastAck.Load()); gap > 0 {
		m.gap = max(m.gap, gap)
		m.lastAck.Store(int64(now))
	}
}

// drain empties one tally of every shard into their sum.
func (m *meter) drain(part func(*shard) *tally) tally {
	sum := newTally()
	for _, s := range m.shards {
		s.Lock()
		sum.take(part(s))
		s.Unlock()
	}
	return sum
}

func (m *meter) second(end time.Duration) Second {
	t := m.drain(func(s *shard) *tally { return &s.second })
	return Second{End: end - m.from, Counts: t.Counts, Read: latency(t.read), Write: latency(t.write)}
}

func (m *meter) result() Result {
	m.acknowledged(m.end) // a gap that is still open counts too
	r, all := Result{LongestGap: m.gap, Excused: m.excused.Load()}, newTally()
	for i := range r.Halves {
		half := m.drain(func(s *shard) *tally { return &s.halves[i] })
		r.Halves[i].Read, r.Halves[i].Write = latency(half.read), latency(half.write)
		all.take(&half)
	}
	for _, s := range m.shards {
		r.Carried.Reads += s.carried.Reads
		r.Carried.Writes += s.carried.Writes
	}
	r.Counts, r.Read, r.Write = all.Counts, latency(all.read), latency(all.write)
	return r
}
