//go:build linux

package mount

// The kernel tells of a signal for a caller who waits, but not which it is, and it does not restart a call that gives
// EINTR. Shells take that for "no such file", or for the end of a listing. A change that is given up may still happen.
// So a request asks /proc which signals are pending, and heeds only those that are meant to end the program.

import (
	"strconv"
	"syscall"
)

// urgency is what a thread's pending signals ask of it.
type urgency int

const (
	unknownSignal  urgency = iota // The mount cannot see the thread.
	harmlessSignal                // The program goes on, and would use the call's answer.
	stopRequest                   // The program is asked to end, and has a handler for that.
	fatalSignal                   // The program ends as soon as the call returns.
)

func signalMask(signals ...syscall.Signal) (mask uint64) {
	for _, s := range signals {
		mask |= 1 << (s - 1)
	}
	return mask
}

var (
	stopRequests = signalMask(syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM)
	// These do not end a program even if it has no handler.
	neverFatal = signalMask(syscall.SIGCHLD, syscall.SIGCONT, syscall.SIGURG, syscall.SIGWINCH,
		syscall.SIGSTOP, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU)
)

func urgencyOf(thread uint32) urgency {
	status := statusOf(thread)
	if status == nil {
		return unknownSignal
	}
	masks := map[string]uint64{}
	for name, value := range status {
		masks[name], _ = strconv.ParseUint(value, 16, 64) // Most lines are no masks.
	}
	pending := (masks["SigPnd"] | masks["ShdPnd"]) &^ (masks["SigBlk"] | masks["SigIgn"])
	switch {
	case pending&^(masks["SigCgt"]|neverFatal) != 0:
		return fatalSignal
	case pending&stopRequests != 0:
		return stopRequest
	}
	return harmlessSignal
}
