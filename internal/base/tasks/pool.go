// Package tasks runs the short tasks of very many clients on a few goroutines.
//
// Go's scheduler has no priorities. If every client has goroutines of its own, thousands are runnable under load, and
// all else in the process waits behind them, Raft's heartbeats too. Here they wait in a queue of ours instead. That
// leaves the scheduler with little to do, and lets users take turns, however many clients each has.
//
// Invariants:
//   - Lanes that have tasks take turns, one task at a time. The tasks of a lane start in order.
//   - A task may block, though it should seldom. The others then go on without it after two stallAfter at most.
package tasks

import (
	"sync"
	"time"
)

const (
	// stallAfter is how long tasks wait, with none started, before the workers are taken to be blocked.
	stallAfter = 5 * time.Millisecond
	// perWorker is how many waiting tasks justify one more worker. Waking a core costs as much as several tasks.
	perWorker = 8
	// grain is the precision of a rest. The tasks whose rests end together share a timer and a worker.
	grain = time.Millisecond
)

// Pool is a set of workers, which exist only while there are tasks.
type Pool struct {
	most  int
	start time.Time

	mu       sync.Mutex
	turns    queue[*Lane] // These are the lanes that have tasks.
	waiting  int
	started  uint64
	workers  int
	crew     uint64 // The workers of an earlier crew are not counted, and stop after their task.
	watching bool
	resting  map[time.Duration][]*Task // These are by the end of their rest.
}

// Lane is the queue of one user. Its zero value is ready for use, with one Pool.
type Lane struct{ jobs queue[job] }

type job struct {
	run    func()
	queued time.Duration
}

// NewPool returns a Pool that runs so many tasks at once, not counting those that block.
func NewPool(workers int) *Pool {
	return &Pool{most: workers, start: time.Now(), resting: map[time.Duration][]*Task{}}
}

func (p *Pool) now() time.Duration { return time.Since(p.start) }

// Run queues a function, and never waits.
func (p *Pool) Run(l *Lane, run func()) {
	now := p.now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.push(l, job{run, now})
	p.staff()
}

func (p *Pool) push(l *Lane, j job) {
	if l.jobs.empty() {
		p.turns.push(l)
	}
	l.jobs.push(j)
	p.waiting++
}

// staff starts the workers that the waiting tasks need.
func (p *Pool) staff() {
	if p.waiting > 1 || p.waiting == 1 && p.workers > 0 {
		p.watch()
	}
	for ; p.workers < p.most && p.waiting > p.workers*perWorker; p.workers++ {
		go p.work(p.crew)
	}
}

func (p *Pool) watch() {
	if p.watching {
		return
	}
	p.watching = true
	started := p.started
	time.AfterFunc(stallAfter, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.watching = false
		if p.started == started {
			p.replaceCrew()
		}
		p.staff()
	})
}

func (p *Pool) replaceCrew() {
	p.crew++
	p.workers = 0
}

// Blocking tells the pool that one of its tasks is about to block, which spares the others their wait.
func (p *Pool) Blocking() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.replaceCrew()
	p.staff()
}

// growStack gives a new worker the stack that it will need at once, while there is nothing on it to copy.
//
//go:noinline
func growStack(i int) byte {
	var room [10 << 10]byte
	return room[i]
}

func (p *Pool) work(crew uint64) {
	growStack(0)
	for run := p.next(crew); run != nil; run = p.next(crew) {
		run()
	}
}

// next returns nil if the worker is to stop.
func (p *Pool) next(crew uint64) func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if crew != p.crew {
		return nil
	}
	if p.waiting == 0 {
		p.workers--
		return nil
	}
	l := p.turns.pop()
	j := l.jobs.pop()
	if !l.jobs.empty() {
		p.turns.push(l)
	}
	p.waiting--
	p.started++
	return j.run
}

// Delay returns how long the next task has waited.
func (p *Pool) Delay() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting == 0 {
		return 0
	}
	return p.now() - p.turns.first().jobs.first().queued
}

// queue is first in, first out. Items are taken from one slice and added to another, and the two swap.
type queue[T any] struct {
	out, in []T
	taken   int
}

func (q *queue[T]) empty() bool { return q.taken == len(q.out) && len(q.in) == 0 }

func (q *queue[T]) push(item T) { q.in = append(q.in, item) }

func (q *queue[T]) first() T {
	if q.taken == len(q.out) {
		q.out, q.in, q.taken = q.in, q.out[:0], 0
	}
	return q.out[q.taken]
}

func (q *queue[T]) pop() T {
	item := q.first()
	clear(q.out[q.taken : q.taken+1])
	q.taken++
	return item
}
