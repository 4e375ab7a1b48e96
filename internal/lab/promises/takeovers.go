//go:build linux

package main

import "time"

// takeOvers replaces the process of one mount after another under all the loads, and then during other faults.
func takeOvers(r *run) {
	for range 3 {
		takeOverEach(r)
	}
	for _, m := range r.allMounts {
		m.abortTakeOver()
		r.count("faults")
		sleep(2)
	}
	r.say("each mount has outlived a successor that died")
	for i, m := range r.allMounts {
		r.fault(m.name()+" is taken over, and meanwhile "+harms[i%3]+" the committer", func() {
			c, _ := r.roles()
			defer harm(r, c, i%3, 0.3*r.rng.Float64())()
			m.takeOver()
		})
		r.fault(m.name()+" is taken over in an outage of the store", func() {
			undo, over := r.store.set("outage", true), make(chan struct{})
			go func() { defer close(over); sleep(6); undo() }()
			sleep(r.rng.Float64())
			m.takeOver()
			<-over
		})
		sleep(3)
	}
}

// takeOverEach follows the book, so it explains no error.
func takeOverEach(r *run) {
	for _, m := range r.allMounts {
		if !m.takeOver() {
			r.violation("P92 a take-over is refused though nothing is amiss", "see %s", m.log)
		}
		r.count("faults")
		sleep(1 + 3*r.rng.Float64())
	}
	r.say("each mount has been taken over")
}

// successor starts a process that takes the mount over. It may be refused, and then exits.
func (m *mount) successor() *proc {
	next := &proc{owner: m.owner, log: m.log}
	next.mayExit.Store(true)
	m.owner.atEnd(next.kill)
	m.owner.note("%s is being taken over", m.name())
	m.launchAs(next, "--take-over")
	return next
}

// takeOver reports whether a new process has replaced the mount's.
func (m *mount) takeOver() bool {
	m.mu.Lock()
	old, asked := m.cmd, m.asked
	m.mu.Unlock()
	asked.Store(true)
	next := m.successor()
	if !within(3*time.Minute, func() bool { return m.pid() == 0 || next.pid() == 0 }) {
		m.owner.dumpStacks()
		panic("a take-over of " + m.name() + " does not end")
	}
	if m.pid() != 0 {
		asked.Store(false)
		m.owner.say("the take-over of %s is refused", m.name())
		return false
	}
	if next.mayExit.Store(false); next.pid() == 0 || !old.ProcessState.Success() {
		panic("a take-over of " + m.name() + " went wrong; the old process ended with " + old.ProcessState.String())
	}
	m.owner.note("%s has been taken over", m.name())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cmd, m.done, m.asked = next.cmd, next.done, next.asked
	return true
}

// abortTakeOver lets a successor ask, and kills it when it has been answered. The two never run at once,
// so it cannot have been ready.
func (m *mount) abortTakeOver() {
	m.pause()
	next := m.successor()
	sleep(0.5)
	next.pause()
	sleep(0.05)
	m.resume()
	sleep(0.5)
	next.kill()
}
