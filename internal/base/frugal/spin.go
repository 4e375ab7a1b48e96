//go:build unix

package frugal

import (
	"sync/atomic"
	"time"
)

const (
	// longestSpin is about what it takes to go to sleep and be woken again, on a virtual machine.
	longestSpin = 80 * time.Microsecond
	// longestTurn bounds how long spinning keeps other goroutines from the processor.
	longestTurn = time.Millisecond
	// mostSkipped bounds the chances to spin that are passed over after one spin in vain.
	mostSkipped = 255
)

// spun is how long all Spinners have spun. That is no sign that the process needs more processors.
var spun atomic.Int64

// Spinner tells a goroutine that expects a message within microseconds whether to look again, or to sleep.
//
// A spin is in vain if the sender has to wait for a core, and most of all if it waits for this one. So after each such
// spin more chances are passed over. A Spinner never yields instead: beside busy programs, that gives each of them
// milliseconds. Its zero value is ready for use, by one goroutine.
type Spinner struct {
	turn     time.Time // This is the first spin since the goroutine last slept.
	since    time.Time // This is the start of the present spin, or zero.
	last     time.Time // This is its latest look.
	skip     int       // So many chances are still to be passed over.
	distrust int       // That many were after the last spin in vain, less some for each success since.
}

// Again is for when a look has found nothing. If it reports false, the goroutine is to sleep.
func (s *Spinner) Again(now time.Time) bool {
	if s.since.IsZero() {
		return s.begin(now)
	}
	s.last = now
	if now.Sub(s.since) < longestSpin {
		return true
	}
	s.end()
	s.distrust = min(4*s.distrust+3, mostSkipped)
	s.skip = s.distrust
	return false
}

func (s *Spinner) begin(now time.Time) bool {
	if s.skip > 0 {
		s.skip--
		return false
	}
	if s.turn.IsZero() {
		s.turn = now
	}
	if now.Sub(s.turn) >= longestTurn {
		return false
	}
	s.since, s.last = now, now
	return true
}

func (s *Spinner) end() {
	spun.Add(int64(min(s.last.Sub(s.since), longestSpin))) // Beyond that, the thread was not running.
	s.since = time.Time{}
}

// Found is for when a look has found a message.
func (s *Spinner) Found() {
	if !s.since.IsZero() {
		s.end()
		s.distrust = s.distrust * 7 / 8
	}
}

// Slept is for when the goroutine has let the others run.
func (s *Spinner) Slept() { s.turn, s.since = time.Time{}, time.Time{} }
