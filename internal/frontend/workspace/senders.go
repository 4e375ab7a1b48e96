//go:build linux

package workspace

// A helper that the command stops ends just as a worker does that an operator kills. Only the signal's sender tells
// them apart, and only the tracepoint signal_generate names that for every signal. Linux shows it to root alone.
// journal/stopped-helpers.md has the other sources, and why none of them will do.
//
// Processes pass signals on, so a death is traced back through all who have signalled the victim, or one who did.
// It is the task's own doing if that leads to a signal from before the command's end, and to none from outside.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// origin says where a signal has come from.
type origin int

const (
	unknownOrigin origin = iota // Linux does not tell.
	fromTask                    // The task has begun it while the command ran.
	fromOutside                 // A process that is not the task's has had a hand in it.
	fromElsewhere               // Neither has been seen. It may be from the kernel, from a parent's end, or from the victim itself.
)

// killSignals are those with which one program ends another.
var killSignals = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGKILL, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2}

// sending is a signal from or to a process of the task.
type sending struct {
	from, to int
	signal   os.Signal
}

// mayCause reports whether s may have led to a signal. A user's signal is a mere notice, unless it is that one.
func (s sending) mayCause(signal os.Signal) bool {
	return s.signal == signal || s.signal != unix.SIGUSR1 && s.signal != unix.SIGUSR2
}

// reach is what is known of a sending.
type reach struct {
	origin origin    // What the task sends after the command's end is fromElsewhere.
	pids   []int     // These are its target, and the wrappers of that, which may pass its end on.
	behind []int     // These may have had it sent: the ancestors of both sides, since no look sees the likes of pkill.
	until  time.Time // It is forgotten then, which is stopTime after the last that it may end was seen.
}

// senders knows which signals a task has sent and got. With the zero value, every sender is unknown.
type senders struct {
	mu              sync.Mutex
	own, all        *tracepoint // These have the signals that the task sends, and those of the whole machine.
	signalAt, pidAt int         // These are the offsets of an event's fields.
	parents, former map[int]int // These are from the last look, and the one before.
	ended           bool        // The command has.
	sent            map[sending]reach
}

// listen must be called by the thread that then starts the command.
func (ss *senders) listen() error {
	const firstNamespace = "pid:[4026531836]" // This is Linux's PROC_PID_INIT_INO.
	if namespace, _ := os.Readlink("/proc/self/ns/pid"); namespace != firstNamespace {
		return errors.New("a tracepoint does not give a container's process ids")
	}
	format, err := readEventFormat("signal/signal_generate")
	if err != nil {
		return err
	}
	ss.signalAt, ss.pidAt = format.offsetOf("sig"), format.offsetOf("pid")
	if ss.signalAt == 0 || ss.pidAt == 0 {
		return errors.New("the tracepoint has an unknown format")
	}
	var wanted []string
	for _, s := range killSignals {
		wanted = append(wanted, fmt.Sprintf("sig == %d", s))
	}
	// The codes are those of kill, sigqueue and tgkill. The kernel's own signals come from whichever process is running.
	filter := "(" + strings.Join(wanted, " || ") + ") && (code == 0 || code == -1 || code == -6)"
	// Another result than 0 says that the target ignores the signal, as timeout does for a while, or is dying already.
	own, err := openTracepoint(format, filter+" && (result == 0 || sig != 9)", ofDescendants)
	if err != nil {
		return err
	}
	all, err := openTracepoint(format, filter+" && result == 0", ofAll)
	if err != nil {
		own.close()
		return err
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.own, ss.all, ss.sent = own, all, map[sending]reach{}
	return nil
}

func (ss *senders) areKnown() bool { return ss.sent != nil }

// parentOf returns 0 unless a process has lately been seen in the task. A parent that has just ended still counts.
func (ss *senders) parentOf(pid int) int { return cmp.Or(ss.former[pid], ss.parents[pid]) }

// lineage returns a process and its ancestors.
func (ss *senders) lineage(pid int) (pids []int) {
	for ; pid != 0 && !slices.Contains(pids, pid); pid = ss.parentOf(pid) {
		pids = append(pids, pid)
	}
	return pids
}

func (ss *senders) read(source *tracepoint) (all []sending) {
	for _, e := range source.read() {
		all = append(all, sending{from: e.pid, to: e.intAt(ss.pidAt), signal: unix.Signal(e.intAt(ss.signalAt))})
	}
	return all
}

func (ss *senders) note(s sending, from origin) {
	above := ss.lineage(s.from)
	wrappers := slices.DeleteFunc(ss.lineage(ss.parentOf(s.to)), func(pid int) bool { return slices.Contains(above, pid) })
	ss.sent[s] = reach{from, append(wrappers, s.to), slices.Concat(above, wrappers), time.Now().Add(stopTime)}
}

// catchUp reads the task's own signals last, since they are among the machine's too.
func (ss *senders) catchUp() {
	for _, s := range ss.read(ss.all) {
		_, known := ss.sent[s]
		if !known && ss.parentOf(s.to) != 0 && ss.parentOf(s.from) == 0 {
			ss.note(s, fromOutside)
		}
	}
	for _, s := range ss.read(ss.own) {
		switch {
		case !ss.ended:
			ss.note(s, fromTask)
		case ss.sent[s].origin != fromTask:
			ss.note(s, fromElsewhere)
		}
	}
}

// traceBack returns some sendings, those that the processes behind them have had, and so on.
func (ss *senders) traceBack(isLast func(sending) bool) (found []sending) {
	others := map[int][]sending{} // These are by target.
	for s := range ss.sent {
		if isLast(s) {
			found = append(found, s)
		} else {
			others[s.to] = append(others[s.to], s)
		}
	}
	for i := 0; i < len(found); i++ {
		for _, pid := range ss.sent[found[i]].behind {
			found = append(found, others[pid]...)
			delete(others, pid)
		}
	}
	return found
}

// look is given the family until all of that has ended.
func (ss *senders) look(members []process) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.own == nil {
		return
	}
	ss.former, ss.parents = ss.parents, map[int]int{}
	for _, p := range members {
		ss.parents[p.pid] = p.parent
	}
	ss.catchUp()
	isPending := func(s sending) bool { // A process that outlives another signal from outside has taken it for a notice.
		return ss.parentOf(s.to) != 0 && (ss.sent[s].origin != fromOutside || s.signal == unix.SIGTERM || s.signal == unix.SIGINT)
	}
	for _, s := range ss.traceBack(isPending) {
		r := ss.sent[s]
		r.until = time.Now().Add(stopTime)
		ss.sent[s] = r
	}
	maps.DeleteFunc(ss.sent, func(_ sending, r reach) bool { return time.Now().After(r.until) })
}

// end is called when the command has ended.
func (ss *senders) end() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.areKnown() {
		ss.catchUp()
	}
	ss.ended = true
}

// close is called once the command has ended, and its orphans have been judged.
func (ss *senders) close() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.own != nil {
		go ss.own.close() // Linux takes some tens of milliseconds over that.
		go ss.all.close()
		ss.own, ss.all = nil, nil
	}
}

// of returns the origin of the signal that has ended a process, which is 0 if that has exited.
// Linux records a sending before its target can act on it.
func (ss *senders) of(pid int, signal os.Signal) origin {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if !ss.areKnown() {
		return unknownOrigin
	}
	ss.catchUp()
	// A signal to oneself stops no helper: a shell thus passes on one that it has caught. But nobody catches SIGKILL,
	// which "timeout -s KILL" sends to itself with the rest of its group.
	_, killedItself := ss.sent[sending{pid, pid, unix.SIGKILL}]
	hits := func(s sending) bool {
		return s.from != s.to && (slices.Contains(ss.sent[s].pids, pid) || killedItself && s.from == pid)
	}
	var sent, begun bool
	for _, s := range ss.traceBack(hits) {
		if !s.mayCause(signal) {
			continue
		}
		if ss.sent[s].origin == fromOutside {
			return fromOutside
		}
		sent = sent || s.signal == signal && hits(s)
		begun = begun || ss.sent[s].origin == fromTask
	}
	if sent && begun {
		return fromTask
	}
	return fromElsewhere
}
