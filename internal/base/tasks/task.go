package tasks

import (
	"sync/atomic"
	"time"
)

// Task is a function that runs whenever it has been woken, and never twice at once.
type Task struct {
	pool  *Pool
	lane  *Lane
	run   func() // It is t.runOnce, bound once.
	step  func() (rest time.Duration)
	wakes atomic.Int64  // It counts the calls of Wake that no finished run has served.
	until time.Duration // This is when its rest ends, or 0.
}

// NewTask returns a Task, whose step says how long it must rest before the next.
// With no lane each step gets a goroutine of its own, which is right for one that often blocks.
func (p *Pool) NewTask(l *Lane, step func() (rest time.Duration)) *Task {
	t := &Task{pool: p, lane: l, step: step}
	t.run = t.runOnce
	return t
}

// Wake has a step begin after this call. It never waits.
func (t *Task) Wake() {
	if t.wakes.Add(1) == 1 {
		t.schedule()
	}
}

func (t *Task) runOnce() {
	served := t.wakes.Load()
	t.until = 0
	if rest := t.step(); rest > 0 {
		t.until = (t.pool.now() + rest).Round(grain)
	}
	if t.wakes.Add(-served) > 0 {
		t.schedule()
	}
}

func (t *Task) schedule() {
	p, until := t.pool, t.until
	now := p.now()
	switch {
	case t.lane == nil && until <= now:
		go t.run()
		return
	case t.lane == nil:
		time.AfterFunc(until-now, t.run)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if until <= now {
		p.push(t.lane, job{t.run, now})
		p.staff()
		return
	}
	if p.resting[until] == nil {
		time.AfterFunc(until-now, func() { p.endRests(until) })
	}
	p.resting[until] = append(p.resting[until], t)
}

func (p *Pool) endRests(at time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.resting[at] {
		p.push(t.lane, job{t.run, at})
	}
	delete(p.resting, at)
	p.staff()
}
