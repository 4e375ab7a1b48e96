package cluster

import (
	"path/filepath"
	"syscall"
	"testing"
)

func TestAProcessThatWasForkedAheadStartsWithoutAFork(t *testing.T) {
	p := &Process{Name: "echo", Argv: []string{"echo", "two  words"}, Log: filepath.Join(t.TempDir(), "log")}
	undo, err := p.ForkAhead()
	if err != nil {
		t.Fatal(err)
	}
	defer undo()
	shell := p.forked.process.Pid
	syscall.ForkLock.RLock() // A fork would wait for this.
	defer syscall.ForkLock.RUnlock()
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	<-p.Exited()
	if p.PID() != shell || p.LogTail() != "two  words" {
		t.Errorf("process %d wrote %q; want process %d, and its argument", p.PID(), p.LogTail(), shell)
	}
}

func TestAnUndoneForkRunsNothing(t *testing.T) {
	p := &Process{Name: "echo", Argv: []string{"echo", "ran"}, Log: filepath.Join(t.TempDir(), "log")}
	undo, err := p.ForkAhead()
	if err != nil {
		t.Fatal(err)
	}
	exited := p.forked.exited
	undo()
	<-exited
	if p.LogTail() != "" {
		t.Errorf("it wrote %q", p.LogTail())
	}
}
