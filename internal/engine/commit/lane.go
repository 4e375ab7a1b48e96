package commit

import (
	"cmp"
	"slices"
)

const (
	// turnBytes is how much of a batch a token may fill before the next has its turn.
	turnBytes = 8 << 10
	// A full lane still takes requests from a token that has less than 1/modestShare of it.
	modestShare = 16
)

// lane is a queue with a limit of its own, so that bulk loads cannot crowd others out.
//
// Its tokens take turns, by deficit round robin. So a request waits behind those of its own
// token, but behind only a turn's worth of each other token's, however many that one has queued.
type lane struct {
	turns    []*flow // These are the flows with requests. The first has the next turn.
	byToken  map[string]*flow
	bytes    int
	arrivals int64
	returns  int64 // It counts down, so what is given back comes before all that has arrived.
}

// flow is one token's requests in a lane.
type flow struct {
	who string
	// Those that were given back go first, from the end. On a cold tree that is nearly every request, one at a time.
	returned []*pending
	arrived  []*pending // The oldest is first.
	bytes    int
	credit   int // It is negative after a request that was larger than a turn.
}

func (f *flow) len() int { return len(f.returned) + len(f.arrived) }

func (f *flow) first() *pending {
	if n := len(f.returned); n > 0 {
		return f.returned[n-1]
	}
	return f.arrived[0]
}

func (f *flow) pop() *pending {
	p := f.first()
	if n := len(f.returned); n > 0 {
		f.returned = slices.Delete(f.returned, n-1, n)
	} else {
		f.arrived[0] = nil
		f.arrived = f.arrived[1:]
	}
	return p
}

func (l *lane) empty() bool { return len(l.turns) == 0 }

// full reports whether a token's next request is to be shed.
func (l *lane) full(who string, limit int) bool {
	if l.bytes <= limit {
		return false
	}
	return l.bytes > 2*limit || !l.modest(who, limit)
}

func (l *lane) modest(who string, limit int) bool {
	f := l.byToken[who]
	return f == nil || f.bytes <= limit/modestShare
}

// charge counts a request, and returns the flow that it belongs in.
func (l *lane) charge(p *pending) *flow {
	f := l.byToken[p.who]
	if f == nil {
		if l.byToken == nil {
			l.byToken = map[string]*flow{}
		}
		f = &flow{who: p.who}
		l.byToken[p.who] = f
		l.turns = append(l.turns, f)
	}
	f.bytes += p.size
	l.bytes += p.size
	return f
}

func (l *lane) push(p *pending) {
	l.arrivals++
	p.arrival = l.arrivals
	f := l.charge(p)
	f.arrived = append(f.arrived, p)
}

// pushFront puts requests before the others of their tokens.
func (l *lane) pushFront(requests []*pending) {
	for _, p := range slices.Backward(requests) {
		l.returns--
		p.arrival = l.returns
		f := l.charge(p)
		f.returned = append(f.returned, p)
	}
}

// take adds requests to a batch, in their order of arrival, until they come to so many operations or bytes.
// It adds one at least, if there is any.
func (l *lane) take(batch []*pending, ops, bytes int) []*pending {
	start := len(batch)
	mixed := len(l.turns) > 1
	room := func() bool { return len(batch) == start || ops > 0 && bytes > 0 }
	for !l.empty() && room() {
		f := l.turns[0]
		f.credit += turnBytes
		for f.credit > 0 && f.len() > 0 && room() {
			p := f.pop()
			f.credit -= p.size
			f.bytes -= p.size
			l.bytes -= p.size
			ops -= p.count
			bytes -= p.size
			batch = append(batch, p)
		}
		f.credit = min(f.credit, 0)
		l.turns = l.turns[1:]
		if f.len() > 0 {
			l.turns = append(l.turns, f)
		} else {
			delete(l.byToken, f.who)
		}
	}
	if mixed {
		slices.SortFunc(batch[start:], func(a, b *pending) int { return cmp.Compare(a.arrival, b.arrival) })
	}
	return batch
}

// drain empties the lane.
func (l *lane) drain() (all []*pending) {
	for _, f := range l.turns {
		for f.len() > 0 {
			all = append(all, f.pop())
		}
	}
	*l = lane{}
	return all
}
