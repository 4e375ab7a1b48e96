//go:build linux

package workspace

// A helper that the command stops ends just as a worker does that an operator kills. Only the signal's sender tells
// them apart, and only the tracepoint signal_generate names that for every signal. Linux shows it to root alone.
// journal/stopped-helpers.md has the other sources, and why none of them will do.

import (
	"errors"
	"fmt"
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
	fromTask                    // Another process of the task has sent it, while the command ran.
	fromOutside                 // None has.
)

// killSignals are those with which one program ends another.
var killSignals = []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGKILL, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2}

// sending is a signal that a process of the task has sent.
type sending struct {
	from, to int
	signal   os.Signal
}

// reach is whose end a sending may explain.
type reach struct {
	pids  []int     // These are its target, and the wrappers of that, which may pass its end on.
	until time.Time // It is forgotten then, which is stopTime after its target was last seen.
}

// senders knows which signals a task has sent. With the zero value, every sender is unknown.
type senders struct {
	mu              sync.Mutex
	source          *tracepoint // It is nil unless the command is running.
	signalAt, pidAt int         // These are the offsets of an event's fields.
	parents         map[int]int // These are from the last look.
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
	source, err := openTracepoint(format, strings.Join(wanted, " || "))
	if err != nil {
		return err
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.source, ss.sent = source, map[sending]reach{}
	return nil
}

func (ss *senders) areKnown() bool { return ss.sent != nil }

// lineage returns a process and its ancestors.
func (ss *senders) lineage(pid int) (pids []int) {
	for ; pid != 0; pid = ss.parents[pid] {
		pids = append(pids, pid)
	}
	return pids
}

func (ss *senders) catchUp() {
	if ss.source == nil {
		return
	}
	for _, e := range ss.source.read() {
		s := sending{from: e.pid, to: e.intAt(ss.pidAt), signal: unix.Signal(e.intAt(ss.signalAt))}
		above := ss.lineage(s.from)
		wrappers := slices.DeleteFunc(ss.lineage(ss.parents[s.to]), func(pid int) bool { return slices.Contains(above, pid) })
		ss.sent[s] = reach{append(wrappers, s.to), time.Now().Add(stopTime)}
	}
}

// look is given the family while the command runs.
func (ss *senders) look(members []process) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.source == nil {
		return
	}
	ss.catchUp()
	former := ss.parents
	ss.parents = map[int]int{}
	for _, p := range members {
		ss.parents[p.pid] = p.parent
	}
	for s, r := range ss.sent {
		if former[s.to] != 0 || ss.parents[s.to] != 0 {
			ss.sent[s] = reach{r.pids, time.Now().Add(stopTime)}
		} else if time.Now().After(r.until) {
			delete(ss.sent, s)
		}
	}
}

// end is called when the command has ended.
func (ss *senders) end() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.source == nil {
		return
	}
	ss.catchUp()
	go ss.source.close() // Linux takes some tens of milliseconds over that.
	ss.source = nil
}

// of returns the origin of the signal that has ended a process. Linux records that before the process can end.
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
	for s, r := range ss.sent {
		if s.signal == signal && s.from != s.to && (slices.Contains(r.pids, pid) || killedItself && s.from == pid) {
			return fromTask
		}
	}
	return fromOutside
}
