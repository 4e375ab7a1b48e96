//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxLineage is enough to lead from rm through sh, xargs, timeout and sudo to a shell.
	maxLineage = 8
	// clockTick is the unit of times in /proc.
	clockTick = 10 * time.Millisecond
)

// processID tells a process from later ones with its number, and from what it was before an exec.
type processID struct {
	Number  int
	Started time.Duration // This is by sinceBoot.
	Command string
}

// process is one that has made a request, as /proc shows it.
type process struct {
	ID              processID
	Parent, Session int
}

// procIsOwn reports whether /proc numbers threads as the mount's requests do.
var procIsOwn = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self") // Without one it is empty.
	return self == strconv.Itoa(os.Getpid())
})

// statusOf returns the fields of a thread's status by name, or nil if /proc does not show it.
func statusOf(thread uint32) map[string]string {
	if !procIsOwn() {
		return nil
	}
	return fieldsIn(fmt.Sprintf("/proc/%d/status", thread))
}

// fieldsIn returns the lines of a file of /proc by their names, or nil if it cannot be read.
func fieldsIn(file string) map[string]string {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}

// processOf returns the process of a thread. If /proc does not show that, the thread counts as a process with no parent.
// So all that are outside the mount's PID namespace count as one.
func processOf(thread uint32) process {
	number, err := strconv.Atoi(statusOf(thread)["Tgid"])
	if err != nil {
		return process{ID: processID{Number: int(thread)}}
	}
	return readProcess(number)
}

func readProcess(number int) process {
	const parent, session, started = 1, 3, 19 // These fields are counted from the one after the command.
	p := process{ID: processID{Number: number}}
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", number))
	_, stat, _ := strings.Cut(string(data), "(")
	end := strings.LastIndexByte(stat, ')')
	fields := strings.Fields(stat[end+1:])
	if end < 0 || len(fields) <= started {
		return p
	}
	ticks, _ := strconv.ParseInt(fields[started], 10, 64)
	p.ID.Started = time.Duration(ticks) * clockTick
	p.Parent, _ = strconv.Atoi(fields[parent])
	p.Session, _ = strconv.Atoi(fields[session])
	p.ID.Command = stat[:end]
	return p
}

// lineage returns p, its parent, and so on.
func (p process) lineage() []process {
	line := []process{p}
	for p.Parent != 0 && len(line) < maxLineage {
		p = readProcess(p.Parent)
		line = append(line, p)
	}
	return line
}

// precedes reports whether p is an earlier command of the shell that has started q.
func (p process) precedes(q process) bool {
	return p.Parent != 0 && p.Parent == q.Parent && p.Session == q.Session && p.ID.Started <= q.ID.Started
}

// isOneDelete reports whether all that p does is one delete, however many directories it has been given.
// By its calls alone, "rm -r a b" could not be told from a workflow that clears up after one task and then another.
func (p process) isOneDelete() bool { return p.isRm() || p.ID.Command == "find" }

// isRm reports whether p removes all that it lists. So does mv, which lists only to move to another file system.
func (p process) isRm() bool { return p.ID.Command == "rm" || p.ID.Command == "mv" }

func (p process) hasEnded() bool {
	return p.ID.Number != 0 && errors.Is(unix.Kill(p.ID.Number, 0), unix.ESRCH)
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}
