//go:build linux

package onefile

import (
	"fmt"
	"slices"
	"strings"
)

// Story is steps with semicolons between them. A step is an actor, and the verbs of its calls.
type Story string

// Call is one verb of one actor.
//
// The actors a and b are mounts, and c is an SDK client. Those are the machines. The actors a1, a2, b1 and b2 are
// descriptors, each of a process of its own, and c1 is a Writer.
type Call struct{ Actor, Verb string }

// These verbs open a descriptor. A Writer has only "open".
var openVerbs = []string{
	"trunc", // It opens with O_WRONLY, O_CREAT and O_TRUNC.
	"open",  // It opens with O_RDWR and O_CREAT.
	"log",   // It opens with O_WRONLY, O_CREAT and O_APPEND.
	"read",  // It opens with O_RDONLY.
}

// These verbs change the file through a descriptor. Each write is of one byte.
var changeVerbs = []string{
	"write",             // It writes after the descriptor's last byte, or appends if that is a log.
	"at0", "at1", "at2", // They write at an offset.
	"header", // It writes at offset 0, and the same byte as every other header.
	"append", // It appends through a Writer.
	"empty",  // It truncates to 0, and seeks there.
	"cut",    // It truncates to 1.
}

// These are the other verbs of an open descriptor.
var descriptorVerbs = []string{
	"sync",
	"flush", // It closes a duplicate.
	"close",
	"exit",           // It closes, and the RELEASE stays in the kernel's queue for as long as it can.
	"lock", "unlock", // They are flock, which is shared for a reader, and never waits.
}

var mountVerbs = []string{
	"cat", "rm", "mv",
	"truncate", // It empties the file by its name.
	"hold",     // A program locks another file, and keeps that lock to the end.
	"deaf",     // The answer to the mount's next save is lost.
	"doubt",    // Likewise, and the mount is cut off from then on.
	"away",     // The mount is cut off, and its leases end.
	"back",     // It is in reach again, and has the time to send what it has kept.
	"kill",     // It dies with its programs, and another mount takes up its spool.
}

var clientVerbs = []string{
	"put", "rm", "mv", // They use force.
	"rmdir",   // It removes the file's directory by force.
	"tidy",    // It looks, and removes the file's directory unless that has changed or is being written.
	"restore", // It brings the file back from the trash.
	"revert",  // It restores the file from the version of the first put.
	"wait",    // The mounts' timers fire.
	"age",     // All versions so far leave the history.
	"restart", // The server is killed, and starts again.
}

// Is reports whether the call has one of some verbs.
func (c Call) Is(verbs ...string) bool { return slices.Contains(verbs, c.Verb) }

func (c Call) machine() string { return c.Actor[:1] }

func (c Call) ofDescriptor() bool { return len(c.Actor) == 2 }

func (c Call) String() string { return c.Actor + " " + c.Verb }

// Calls returns the story's calls in order.
func (s Story) Calls() (calls []Call) {
	for step := range strings.SplitSeq(string(s), ";") {
		words := strings.Fields(step)
		for i := 1; i < len(words); i++ {
			calls = append(calls, Call{words[0], words[i]})
		}
	}
	return calls
}

func storyOf(calls []Call) Story {
	var text strings.Builder
	for i, c := range calls {
		if i == 0 || c.Actor != calls[i-1].Actor {
			text.WriteString("; " + c.Actor)
		}
		text.WriteString(" " + c.Verb)
	}
	return Story(strings.TrimPrefix(text.String(), "; "))
}

func (s Story) then(more Story) Story { return storyOf((s + ";" + more).Calls()) }

// Has reports whether any call has one of some verbs.
func (s Story) Has(verbs ...string) bool {
	return slices.ContainsFunc(s.Calls(), func(c Call) bool { return c.Is(verbs...) })
}

// wellFormed reports whether each descriptor is used only while it is open, and as its flags allow.
// A machine begins with its first descriptor, since the other way round is the same story.
func (s Story) wellFormed() bool {
	opened, used := map[string]string{}, map[string]bool{}
	for _, c := range s.Calls() {
		how := opened[c.Actor]
		var ok bool
		switch {
		case c.Actor == "c" && slices.Contains(clientVerbs, c.Verb):
			ok = true
		case !c.ofDescriptor() && slices.Contains(mountVerbs, c.Verb):
			ok = true
		case slices.Contains(openVerbs, c.Verb):
			ok = how == "" && (c.Actor[1] == '1' || used[c.machine()])
			used[c.machine()] = true
			opened[c.Actor] = c.Verb
		case slices.Contains(changeVerbs, c.Verb):
			ok = how == "open" || how == "trunc" || (how == "log" && c.Verb == "write")
		case slices.Contains(descriptorVerbs, c.Verb):
			ok = how != ""
		default:
			panic(fmt.Sprintf("%q is no call", c))
		}
		if !ok {
			return false
		}
		if c.Verb == "close" || c.Verb == "exit" {
			delete(opened, c.Actor)
		}
	}
	return true
}

// Steps returns a step for each of some actors, which have spaces between them, and each list of verbs.
func Steps(actors string, verbs ...string) (steps []Story) {
	for actor := range strings.FieldsSeq(actors) {
		for _, each := range verbs {
			steps = append(steps, Story(actor+" "+each))
		}
	}
	return steps
}
