//go:build linux

package onefile

// This file defines the terms that the promises use, from the record alone. Where the record cannot tell what came
// first, as with a save that a timer may have made, a term leans to the side that demands less.

import (
	"slices"
	"strings"
)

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
			rewrites := c.kind == replaced || (c.empties() && c.made < o.closed) ||
				(c.kind == wrote && c.by.emptying != nil && (o.emptying != nil || b.made < c.by.began))
			return c.mayDestroy(b) && (!rewrites || c.by.machine() == o.machine())
		})
	})
}

// displaces reports whether an output began by emptying the file, on another machine than an earlier one.
func (o *output) displaces(earlier *output) bool {
	return o.emptying != nil && o.began > earlier.began && o.machine() != earlier.machine()
}

// hasOutrun reports whether a file has a byte that an output wrote to a content before that of a later one.
// A descriptor that has neither emptied nor written the file may yet come to share the later one. So may one that has
// not emptied it, if the emptying came only after its removal.
func (r *record) hasOutrun(f file, earlier, later *output) bool {
	removed := r.happened(func(c outcome) bool { return c.isRemoval() && later.opened < c.at && c.at < later.emptying.confirmed })
	return slices.ContainsFunc(earlier.bytes, func(b *change) bool {
		return b.tag != header && f.has(b) && (earlier.emptying != nil || (b.kind == wrote && b.made < later.began && !removed))
	})
}

func (f file) hasHole() bool { return strings.ContainsRune(f.bytes, hole) }

// firstToDisplace returns the next output that has emptied the file, if that is of another machine.
func (r *record) firstToDisplace(o *output) *output {
	i := slices.IndexFunc(r.outputs, func(x *output) bool { return x.emptying != nil && x.began > o.began })
	if i < 0 || !r.outputs[i].displaces(o) {
		return nil
	}
	return r.outputs[i]
}

// takesFrom reports whether x has displaced o, or has emptied the file next on the mount that has, while that had it open.
func (r *record) takesFrom(x, o *output) bool {
	first := r.firstToDisplace(o)
	if first == nil || first == x {
		return first == x
	}
	next := slices.IndexFunc(r.outputs, func(n *output) bool { return n.emptying != nil && n.began > first.began })
	return next >= 0 && r.outputs[next] == x && first.machine() == x.machine() && first.openAt(x.began)
}

// lastEmptier returns nil if nobody has emptied the file.
func (r *record) lastEmptier() *output {
	for _, o := range slices.Backward(r.outputs) {
		if o.emptying != nil {
			return o
		}
	}
	return nil
}

// emptiedElsewhere reports whether another machine may have emptied the file while the descriptor of a call was open.
// So may a descriptor of its own mount have, which had been displaced and so did not share the file.
func (r *record) emptiedElsewhere(c outcome) bool {
	return slices.ContainsFunc(r.changes, func(e *change) bool {
		apart := e.by.machine() != c.machine() || (e.by.opening != c.through && r.emptiedBetween(e.by.opening, c.through))
		return e.empties() && apart && e.confirmed > c.through.opened && e.made < c.at
	})
}

// emptiedBetween reports whether another machine may have emptied the file between two opens on one mount.
func (r *record) emptiedBetween(first, second *opening) bool {
	return slices.ContainsFunc(r.changes, func(e *change) bool {
		return e.empties() && e.by.machine() != first.machine() && e.confirmed > first.opened && e.made < second.opened
	})
}

// mayDisplaceWriter reports whether an output may have emptied the file while another machine was writing it.
func (r *record) mayDisplaceWriter(x *output) bool {
	return x.emptying != nil && slices.ContainsFunc(r.openings, func(o *opening) bool {
		ended := o.closed // A mount that is in reach is asked.
		if r.happened(outcome.isOutage) {
			ended = min(o.released, o.died)
		}
		return o.onMount() && o.mayWrite() && o.machine() != x.machine() && o.opened < x.emptying.confirmed &&
			(ended >= x.began || o.failed != never)
	})
}

func (r *record) metWriter() bool { return slices.ContainsFunc(r.outputs, r.mayDisplaceWriter) }

// mayHaveSuspectHoles reports whether an output may have displaced a live writer, and may lack that one's part.
func (r *record) mayHaveSuspectHoles(o *output) bool {
	inherits := r.metWriter() && r.treeAt(o.began-1).bytes == "" // An empty file passes its marks on.
	return (r.mayDisplaceWriter(o) || inherits) && slices.ContainsFunc(r.ends(), func(f file) bool {
		return f.hasAll(r.lasting(o)) && (f.hasHole() || r.endsBeforeARank(f))
	})
}

// endsBeforeARank reports whether a mount has written beyond the end of a file, and not just after its own last byte.
func (r *record) endsBeforeARank(f file) bool {
	return slices.ContainsFunc(r.changes, func(b *change) bool {
		if b.kind != wrote || !b.by.onMount() || b.offset < len(f.bytes) || f.bytes == "" {
			return false
		}
		stands := func(own *change) bool {
			return own.made < b.made && !slices.ContainsFunc(r.changes, func(c *change) bool {
				return c.tag == 0 && c.offset <= own.offset && c.by.machine() == b.by.machine() && own.made < c.made && c.made < b.made
			})
		}
		for offset := range b.offset {
			if !slices.ContainsFunc(b.by.bytes, func(own *change) bool { return own.offset == offset && stands(own) }) {
				return true
			}
		}
		return false
	})
}

// mayBePart reports whether the documents give a reason for a file to stay unfinished that all have closed.
func (r *record) mayBePart(f file) bool {
	lacksRank := r.metWriter() && (f.hasHole() || r.endsBeforeARank(f))
	return lacksRank || slices.ContainsFunc(r.outputs, func(o *output) bool {
		return o.onMount() && (r.crosses(o) || r.toldBySync(o)) && slices.ContainsFunc(o.bytes, func(b *change) bool {
			return f.has(b) || r.happened(func(c outcome) bool { return c.at > b.made && c.tree.has(b) })
		})
	})
}

// crosses reports whether an output began with a lock, through a descriptor that had emptied the file before another did.
func (r *record) crosses(o *output) bool {
	lock := r.calls[o.began-1]
	emptied := slices.ContainsFunc(r.changes, func(c *change) bool { return c.empties() && c.by.opening == o.opening && c.made < o.began })
	return lock.Verb == "lock" && emptied && r.emptiedElsewhere(lock)
}

// toldBySync reports whether a sync has said that an output went to the trash.
func (r *record) toldBySync(o *output) bool {
	return r.happened(func(c outcome) bool {
		return c.Verb == "sync" && c.through == o.opening && c.at > o.began && wentToTrash(c.Call, c.err)
	})
}

// hadOnlyOutput reports whether a descriptor's mount has neither emptied the file again, nor locked it.
func (r *record) hadOnlyOutput(o *output) bool {
	return !slices.ContainsFunc(r.outputs, func(other *output) bool {
		return other != o && other.machine() == o.machine() && other.began > o.opened
	})
}

// lastFreshStart returns when the file last began anew: it was made, or was emptied.
func (r *record) lastFreshStart() (at moment) {
	for _, c := range r.changes {
		if c.empties() {
			at = max(at, c.made)
		}
		if c.empties() && c.confirmed != never && !c.by.onMount() { // A Writer empties the file by its next save.
			at = max(at, c.confirmed)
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
		if o.failed != never && unsaved {
			return never // What it has kept can be sent at any time.
		}
		if o.died != never {
			at = max(at, o.died)
		}
	}
	return at
}

// leftBehind reports whether a change was made to a removed file whose path another file has had since it was opened.
// It is that other file which a restore is to bring back.
func (r *record) leftBehind(b *change) bool {
	removed := r.happened(func(c outcome) bool { return c.isRemoval() && b.by.opened < c.at && c.at < b.made })
	return removed && slices.ContainsFunc(r.openings, func(o *opening) bool {
		before := r.treeAt(o.opened - 1)
		replaces := slices.ContainsFunc(r.outputs, func(x *output) bool {
			return x.opening == o && x.emptying != nil && x.emptying.confirmed > b.by.opened && o.machine() != b.by.machine()
		})
		return replaces || (o.opened > b.by.opened && !before.exists && o.mayWrite() && r.treeAt(o.opened).exists)
	})
}

// isAbandoned reports whether a file may be one that a mount had changed, and has emptied since, when it had been removed.
// That mount has a new content, and never finishes this one. Only a restore can bring that into the tree.
func (r *record) isAbandoned(f file) bool {
	restored := r.happened(func(c outcome) bool { return c.Is("restore", "revert") })
	return restored && slices.ContainsFunc(r.outputs, func(x *output) bool {
		return x.emptying != nil && r.removedDuring(x.opening) && slices.ContainsFunc(r.changes, func(b *change) bool {
			return !b.empties() && !f.hasSomeOf(x) && b.by.machine() == x.machine() && b.made < x.began
		})
	})
}

// apartFromLater reports whether an opening had been displaced by the time of a later one on its mount.
func (r *record) apartFromLater(o *opening) bool {
	return slices.ContainsFunc(r.openings, func(later *opening) bool {
		return later.machine() == o.machine() && later.mayWrite() && r.emptiedBetween(o, later)
	})
}

// lockerStaysInTrash reports whether a lock's holder on a machine was told that it has not followed its file back from the trash.
// That is so if another machine has changed the restored file, which then keeps the holder as a dead writer.
func (r *record) lockerStaysInTrash(machine string) bool {
	return r.happened(func(c outcome) bool {
		locked := r.happened(func(lock outcome) bool { return lock.Is("lock") && lock.through == c.through })
		restored := r.happened(func(restore outcome) bool { return restore.Is("restore") && restore.at < c.at })
		changed := slices.ContainsFunc(r.changes, func(b *change) bool { return b.by.machine() != c.machine() && b.made < c.at })
		return c.machine() == machine && wentToTrash(c.Call, c.err) && locked && restored && changed && r.removedDuring(c.through)
	})
}
