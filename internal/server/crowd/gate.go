package crowd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Bulk work is the later pages of a listing, and large transactions. Whoever starts it waits for its end and not for
// each step, so it yields to ordinary requests, whatever its token. A Gate lets it through at a rate that falls while
// reads are late and rises while they are not. If nobody makes ordinary requests, the Gate stands open.
const (
	// These are rates of work for each core. The least passes however late reads are. The most takes about a fifth of a core.
	leastBulk, firstBulk, mostBulk = 1000, 2000, 8000
	// After a pause, bulkBurst passes at the highest rate. It is a listing of 130,000 entries, or 4,096 creates.
	// It is for one or two at a time: more than fewTurns in line are a storm.
	bulkBurst, fewTurns = 4096, 2
	// timerSlack is how late a timer may be without costing the work any of its rate.
	timerSlack = 2 * time.Millisecond
	// longestTurn is the most that anything waits, so that a long line fails nobody's request.
	longestTurn = 5 * time.Second
	// The rate is multiplied by one of these at each look.
	bulkSlower, bulkFaster = 0.5, 1.02
)

// Gate paces one kind of bulk work. Tokens take turns at it, and within a token's turns its clients do.
// Its zero value is ready for use, and open.
type Gate struct {
	Paced atomic.Uint64 // So many turns have passed while it was not open.

	mu      sync.Mutex
	rate    float64   // This is the work a second, or 0 while the Gate is open.
	most    float64   // Not even a burst passes faster.
	free    time.Time // At that rate, the work so far has used up the time until then.
	debt    float64   // So much work has passed ahead of the rate. The next passes once that is under bulkBurst.
	paidAt  time.Time
	usedAt  time.Time
	waiting line
	turns   int // So many are in line.
	timer   *time.Timer
}

// turn is one piece of work that waits.
type turn struct {
	work   int
	passed chan struct{}
	gone   bool // Its owner has stopped waiting.
}

// Wait returns when some work may begin, or ctx has ended. It reports whether the work has had its turn.
func (g *Gate) Wait(ctx context.Context, token, client string, work int) bool {
	t := &turn{work: work, passed: make(chan struct{})}
	g.mu.Lock()
	g.usedAt = time.Now()
	g.waiting.push(t, token, client)
	g.turns++
	g.admit()
	g.mu.Unlock()
	select {
	case <-t.passed:
		return true
	case <-time.After(longestTurn):
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	t.gone = true
	return false
}

// admit lets pass as many turns as the rate allows, and sets the timer for the next. It needs the mutex.
func (g *Gate) admit() {
	g.debt = max(0, g.debt-g.rate*time.Since(g.paidAt).Seconds())
	g.paidAt = time.Now()
	if g.turns > fewTurns && g.rate > 0 {
		g.debt = max(g.debt, bulkBurst)
	}
	for !g.waiting.empty() && g.untilNext() <= 0 {
		t := g.waiting.pop()
		g.turns--
		if !t.gone && g.rate > 0 {
			g.Paced.Add(1)
			g.debt += float64(t.work)
			g.free = time.Now().Add(max(time.Until(g.free), -timerSlack) + timeOf(float64(t.work), g.most))
		}
		close(t.passed)
	}
	if g.waiting.empty() {
		return
	}
	wait := g.untilNext()
	if g.timer != nil {
		g.timer.Reset(wait)
		return
	}
	g.timer = time.AfterFunc(wait, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.admit()
	})
}

// untilNext returns how long the next turn must wait.
func (g *Gate) untilNext() time.Duration {
	if g.rate == 0 {
		return 0
	}
	return max(timeOf(g.debt-bulkBurst, g.rate), time.Until(g.free))
}

func timeOf(work, rate float64) time.Duration {
	return time.Duration(work / rate * float64(time.Second))
}

// look opens the Gate if there are no others to spare, and reports whether it is pacing any work.
func (g *Gate) look(cores int, others bool) (busy bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	inUse := !g.waiting.empty() || time.Since(g.usedAt) < presentFor
	switch {
	case !others:
		g.rate, g.debt = 0, 0
	case g.rate == 0 || !inUse:
		g.rate, g.most = float64(firstBulk*cores), float64(mostBulk*cores)
	}
	g.admit()
	return others && inUse
}

// adjust moves the rate, after a look that has found the Gate busy.
func (g *Gate) adjust(cores int, late bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.admit()
	if late {
		g.rate = max(g.rate*bulkSlower, float64(leastBulk*cores))
	} else {
		g.rate = min(g.rate*bulkFaster, g.most)
	}
}

// line is a queue whose parts take turns. A part is a single turn, or else a line with a name.
type line struct {
	turn   *turn
	name   string
	parts  []*line // The first is next.
	byName map[string]*line
}

func (l *line) empty() bool { return l.turn == nil && len(l.parts) == 0 }

// push adds a turn to the part that the names lead to.
func (l *line) push(t *turn, names ...string) {
	if len(names) == 0 {
		l.parts = append(l.parts, &line{turn: t})
		return
	}
	part := l.byName[names[0]]
	if part == nil {
		if l.byName == nil {
			l.byName = map[string]*line{}
		}
		part = &line{name: names[0]}
		l.byName[part.name] = part
		l.parts = append(l.parts, part)
	}
	part.push(t, names[1:]...)
}

func (l *line) pop() *turn {
	if t := l.turn; t != nil {
		l.turn = nil
		return t
	}
	part := l.parts[0]
	l.parts[0] = nil
	l.parts = l.parts[1:]
	t := part.pop()
	if part.empty() {
		delete(l.byName, part.name)
	} else {
		l.parts = append(l.parts, part)
	}
	return t
}
