//go:build linux

package onefile

// This file defines the terms that the promises use, from the record alone. Where the record cannot tell what came
// first, as with a save that a timer may have made, a term leans to the side that demands less.

import "slices"

func (o outcome) isRemoval() bool { return o.Is("rm", "rmdir", "tidy") && o.err == nil }

func (o outcome) isOutage() bool { return o.Is("doubt", "away", "kill") }

func (o *opening) onMount() bool { return o.machine() != "c" }

func (o *opening) mayWrite() bool { return o.Verb != "read" }

func (o *opening) openAt(at moment) bool { return o.opened < at && at <= min(o.closed, o.died) }

// mayActAfter reports whether a save of the opening can come after a moment. One that has failed may be sent again.
func (o *opening) mayActAfter(at moment) bool {
	return o.mayWrite() && (o.openAt(at) || o.failed < at)
}

func (r *record) removedDuring(o *opening) bool {
	return r.happened(func(c outcome) bool { return c.isRemoval() && o.opened < c.at && c.at <= min(o.released, o.died) })
}

// wasCutOff reports whether a machine may have been out of reach, by some moment.
func (r *record) wasCutOff(machine string, by moment) bool {
	return r.happened(func(c outcome) bool { return c.Actor == machine && c.Is("doubt", "away") && c.at < by })
}

// mayDestroy reports whether a change may have been applied after a byte, and in its place.
func (c *change) mayDestroy(b *change) bool {
	switch {
	case c.by.opening == b.by.opening && c.made <= b.made:
		return false
	case c.confirmed < b.made || c.kind == appended:
		return false
	case b.kind == appended:
		return true
	case c.kind == wrote:
		return c.offset == b.offset && c.tag != b.tag
	}
	return c.offset <= b.offset
}

// knowinglyDestroyed reports whether a byte may be left only in the history. Whoever overwrote it may have seen it.
// On a mount it must also be among "a file's earlier saves since it was last opened" (P24).
func (r *record) knowinglyDestroyed(b *change) bool {
	return slices.ContainsFunc(r.changes, func(c *change) bool {
		openBefore := slices.ContainsFunc(r.openings, func(o *opening) bool {
			through := o == c.by.opening || (c.by.Verb == "truncate" && o.machine() == c.by.machine() && o.mayActAfter(c.made))
			return through && o.opened < b.confirmed
		})
		return c.mayDestroy(b) && (openBefore || c.by.Actor == "c1") && r.mayHaveSeen(c, b)
	})
}

// mayHaveSeen reports whether the machine that made a change may have known of a byte by then.
func (r *record) mayHaveSeen(c, b *change) bool {
	if c.by.machine() == b.by.machine() {
		return true
	}
	return c.kind != replaced && r.happened(func(look outcome) bool {
		reachesServer := look.machine() == c.by.machine() && !look.Is("write", "at0", "at1", "at2", "header", "append")
		timePasses := look.Is("wait", "age", "restart", "away", "back", "kill") || look.err != nil
		inTime := look.at < c.made || (look.at == c.made && look.Verb == "truncate")
		return (reachesServer || timePasses) && b.made < look.at && inTime
	})
}

// lasting returns the bytes of an output that nobody was entitled to change in place. Another machine's rewrite is not:
// it takes the file's place, and leaves the output as it was.
func (r *record) lasting(o *output) []*change {
	return slices.DeleteFunc(slices.Clone(o.bytes), func(b *change) bool {
		return b.kind == appended || slices.ContainsFunc(r.changes, func(c *change) bool {
			rewrites := c.kind == replaced || (c.kind == wrote && c.by.rewrite && (o.rewrite || b.confirmed < c.by.began))
			return c.mayDestroy(b) && (!rewrites || c.by.machine() == o.machine())
		})
	})
}

// rivals reports whether two outputs are two rewrites by some moment, and not the parts of one. Each has made or
// emptied the file, on a machine of its own, and one has changed a byte of the other.
func (r *record) rivals(x, y *output, by moment) bool {
	if !x.rewrite || !y.rewrite || x.machine() == y.machine() || max(x.began, y.began) > by {
		return false
	}
	changes := func(x, y *output) bool {
		return slices.ContainsFunc(y.bytes, func(b *change) bool {
			if b.confirmed < x.began {
				emptiedAtHome := slices.ContainsFunc(r.outputs, func(o *output) bool {
					return o.rewrite && o.machine() == y.machine() && b.made < o.began && o.began <= by
				})
				return r.standsAt(b, x.began) && !emptiedAtHome
			}
			return slices.ContainsFunc(x.bytes, func(c *change) bool {
				saved := max(b.confirmed, c.confirmed)
				overlap := b.kind == wrote && c.kind == wrote && b.offset == c.offset && b.tag != c.tag
				return overlap && saved <= by && r.standsAt(b, saved) && r.standsAt(c, saved)
			})
		})
	}
	return changes(x, y) || changes(y, x)
}

// standsAt reports whether a byte's own machine has left it alone until some moment.
func (r *record) standsAt(b *change, at moment) bool {
	return !slices.ContainsFunc(r.changes, func(c *change) bool {
		return c.by.machine() == b.by.machine() && c.made < at && c.mayDestroy(b)
	})
}

// mayHaveRival reports whether two machines have ever made or emptied the file, and one of them may have changed a byte
// that is not its own.
func (r *record) mayHaveRival(b *change) bool {
	rewrote := map[string]bool{}
	for _, o := range r.outputs {
		if o.ofDescriptor() && (o.rewrite || !r.treeAt(o.opened-1).exists) {
			rewrote[o.machine()] = true
		}
	}
	return len(rewrote) > 1 && slices.ContainsFunc(r.changes, func(c *change) bool {
		return c.by.machine() != b.by.machine() && rewrote[c.by.machine()] && c.mayDestroy(b)
	})
}

// lastFreshStart returns when the file last began anew: it was made, or was emptied after something had been written.
func (r *record) lastFreshStart() (at moment) {
	written := false
	for _, c := range r.changes {
		written = written || c.tag != 0
		if written && c.tag == 0 && c.offset == 0 {
			at = c.made
		}
	}
	for _, o := range r.openings {
		if !r.treeAt(o.opened - 1).exists {
			at = max(at, o.opened)
		}
		if o.Is("put", "revert") {
			at = max(at, o.opened)
		}
	}
	return at
}

// sighting is a file, and the moment by which it had its bytes.
type sighting struct {
	file
	at moment
}

// sightings returns each file that anybody could read, once.
func (r *record) sightings() (all []sighting) {
	add := func(f file, at moment) {
		if f.exists && !slices.ContainsFunc(all, func(s sighting) bool { return s.file == f }) {
			all = append(all, sighting{f, at})
		}
	}
	for _, c := range r.calls {
		add(c.tree, c.at)
	}
	for _, f := range append(r.ends(), r.atOnce) {
		add(f, moment(len(r.calls)))
	}
	return all
}

// leftHole reports whether the file has had a hole where it had had a byte of another machine.
func (r *record) leftHole(machine string) bool {
	theirs := map[int]bool{}
	var files []file
	for _, c := range r.calls {
		files = append(files, c.tree)
	}
	for _, f := range append(files, r.ends()...) {
		for offset, tag := range []byte(f.bytes) {
			if tag == hole && theirs[offset] {
				return true
			}
			if slices.ContainsFunc(r.changes, func(c *change) bool { return c.tag == tag && c.by.machine() != machine }) {
				theirs[offset] = true
			}
		}
	}
	return false
}

// lastMishap returns when a writer last died or could not save its bytes, or 0. Either may leave a file unfinished.
// A writer also dies if its mount does before it has read the RELEASE (P38).
func (r *record) lastMishap() (at moment) {
	for _, o := range r.openings {
		if !o.onMount() || !o.mayWrite() {
			continue
		}
		unsaved := slices.ContainsFunc(r.changes, func(c *change) bool {
			return c.by.machine() == o.machine() && c.confirmed > o.failed
		})
		if o.failed != never && (unsaved || r.leftHole(o.machine())) {
			return never // What it has kept can be sent at any time.
		}
		if o.died != never {
			at = max(at, o.died)
		}
	}
	return at
}

// hasGapForRival reports whether an output leaves out an offset at which a rival has written. By itself it then has a
// hole in place of a rival's byte, and with that byte it is a mix, so no file that has it may be whole (P46, P47).
func (r *record) hasGapForRival(o *output) bool {
	return slices.ContainsFunc(r.changes, func(b *change) bool {
		within := slices.ContainsFunc(o.bytes, func(own *change) bool { return own.offset > b.offset })
		covered := slices.ContainsFunc(o.bytes, func(own *change) bool { return own.offset == b.offset })
		return b.kind == wrote && b.confirmed != never && o.began < b.confirmed && within && !covered && r.rivals(o, b.by, never-1)
	})
}

// cutShort returns a mount's output of which a file has only a part, since its writer has parted from the file and has
// all of it elsewhere. It returns nil if there is none.
func (r *record) cutShort(f file) *output {
	for _, o := range r.outputs {
		all := r.lasting(o)
		elsewhere := slices.ContainsFunc(r.others, func(other file) bool { return other.hasAll(all) })
		if o.rewrite && o.onMount() && f.hasSomeOf(o) && !f.hasAll(o.bytes) && elsewhere && r.hasRival(o) {
			return o
		}
	}
	return nil
}

// hasRival reports whether a descriptor on another mount made or emptied the file while an output was being written,
// and one of the two has changed a byte of the other.
func (r *record) hasRival(o *output) bool {
	return slices.ContainsFunc(r.outputs, func(other *output) bool {
		overlaps := other.began < o.closed && o.began < other.closed
		return other.rewrite && other.onMount() && other.machine() != o.machine() && overlaps && slices.ContainsFunc(r.changes, func(c *change) bool {
			return c.by.opening == other.opening && c.kind != replaced && slices.ContainsFunc(o.bytes, func(b *change) bool { return c.mayDestroy(b) || b.mayDestroy(c) })
		})
	})
}

// hasToldHole reports whether a file has a hole in a removed output, where another machine had written. The close that
// tells of the removal is then also the call that must fail.
func (r *record) hasToldHole(f file) bool {
	return slices.ContainsFunc(r.outputs, func(o *output) bool {
		told := r.happened(func(c outcome) bool { return c.through == o.opening && wentToTrash(c.Call, c.err) })
		return told && slices.ContainsFunc(o.bytes, f.has) && slices.ContainsFunc(r.changes, func(b *change) bool {
			theirs := b.kind == wrote && b.by.machine() != o.machine() && b.confirmed > o.opened && b.confirmed != never
			return theirs && b.offset < len(f.bytes) && f.bytes[b.offset] == hole
		})
	})
}

// leftBehind reports whether a change was made to a removed file whose path another file has had since it was opened.
// It is that other file which a restore is to bring back.
func (r *record) leftBehind(b *change) bool {
	removed := r.happened(func(c outcome) bool { return c.isRemoval() && b.by.opened < c.at && c.at < b.made })
	return removed && slices.ContainsFunc(r.openings, func(o *opening) bool {
		before := r.treeAt(o.opened - 1)
		replaces := o.Is("put", "revert") || (o.Verb == "trunc" && before.bytes != "" && o.machine() != b.by.machine())
		return o.opened > b.by.opened && (replaces || (!before.exists && o.mayWrite() && r.treeAt(o.opened).exists))
	})
}

// failsFrom reports whether a close has failed at or after a moment.
func (r *record) failsFrom(at moment) bool {
	return r.happened(func(c outcome) bool { return c.at >= at && c.err != nil && c.Is("flush", "close", "exit") })
}
