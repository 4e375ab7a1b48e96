//go:build linux

package onefile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/coppicefs/coppice/client"
)

// Breach is a way to break a promise.
type Breach string

// Each of these has one check below, but for the last, which compares two stories.
const (
	Garbled    Breach = "a byte is misplaced, repeated or made up (P3, P45)"
	Lost       Breach = "a confirmed byte is in neither the tree nor the trash (P1, P24, P47)"
	Mixed      Breach = "two rewrites are mixed (P47)"
	Part       Breach = "a part passes for the whole (P37)"
	Holed      Breach = "a whole file has displaced a live writer, and has a hole (P47)"
	Untold     Breach = "the close or sync of a displaced output succeeds (P40)"
	Scattered  Breach = "no file has all of a closed output (P40)"
	NeverWhole Breach = "a closed rewrite is whole nowhere (P40, P47)"
	Missing    Breach = "the file lacks what one of its writers saved (P25, P45, P46, P49)"
	Unfinished Breach = "the file is unfinished after its last close (P38, P41)"
	Refused    Breach = "a call fails for no reason (P6, P40)"
	Stale      Breach = "an open shows old bytes (P44)"
	Disturbed  Breach = "a reader or a lost answer changes the result (P3, P48)"
)

// Violation is a broken promise.
type Violation struct {
	Breach Breach
	Detail string
}

// Each check describes the first violation that it finds, or returns "".
var checks = []struct {
	breach Breach
	find   func(*record) string
}{
	{Garbled, (*record).garbled}, {Lost, (*record).lost}, {Mixed, (*record).mixed}, {Part, (*record).part},
	{Holed, (*record).holed}, {Scattered, (*record).scattered}, {NeverWhole, (*record).neverWhole},
	{Missing, (*record).missing}, {Unfinished, (*record).unfinished}, {Refused, (*record).refused},
	{Stale, (*record).stale}, {Untold, (*record).untold}, {Untold, (*record).untoldBySync}, {Mixed, (*record).mixedUnderLock},
}

func (r *record) violations() (all []Violation) {
	for _, check := range checks {
		if detail := check.find(r); detail != "" {
			all = append(all, Violation{check.breach, detail})
		}
	}
	return all
}

func (r *record) garbled() string {
	for _, s := range r.sightings() {
		lastAppend := map[*opening]moment{}
		for offset, tag := range []byte(s.bytes) {
			if tag == hole {
				continue
			}
			i := slices.IndexFunc(r.changes, func(c *change) bool { return c.tag == tag })
			if i < 0 || strings.IndexByte(s.bytes, tag) != offset {
				return fmt.Sprintf("%c in %v", tag, s.file)
			}
			b := r.changes[i]
			if (b.kind == wrote && b.offset != offset) || (b.kind == appended && b.made < lastAppend[b.by.opening]) {
				return fmt.Sprintf("%c in %v", tag, s.file)
			}
			if b.kind == appended {
				lastAppend[b.by.opening] = b.made
			}
		}
	}
	return ""
}

func (r *record) lost() string {
	for _, b := range r.changes {
		kept := slices.ContainsFunc(r.ends(), func(f file) bool { return f.has(b) })
		if b.tag != 0 && b.confirmed != never && !kept && !r.knowinglyDestroyed(b) {
			return fmt.Sprintf("%c", b.tag)
		}
	}
	return ""
}

func (r *record) mixed() string {
	for _, s := range r.sightings() {
		for i, later := range r.outputs {
			for _, earlier := range r.outputs[:i] {
				if s.hasSomeOf(later) && later.displaces(earlier) && r.hasOutrun(s.file, earlier, later) {
					return s.file.String()
				}
			}
		}
	}
	return ""
}

// mixedUnderLock concerns two descriptors that each opened the file with O_TRUNC, and wrote it from its start.
func (r *record) mixedUnderLock() string {
	for _, s := range r.sightings() {
		var machines []string
		for _, o := range r.outputs {
			fromStart := len(o.bytes) > 0 && o.bytes[0].kind == wrote && o.bytes[0].offset == 0
			if s.whole && o.Verb == "trunc" && fromStart && s.hasSomeOf(o) && !slices.Contains(machines, o.machine()) {
				machines = append(machines, o.machine())
			}
		}
		if len(machines) > 1 {
			return s.file.String()
		}
	}
	return ""
}

// part leaves out Writers, each of whose saves is whole, and appenders, whose closes may be.
func (r *record) part() string {
	for _, s := range r.sightings() {
		for _, o := range r.outputs {
			if !s.whole || !o.onMount() || o.Verb == "log" || !s.hasSomeOf(o) {
				continue
			}
			if s.at < o.closed {
				return fmt.Sprintf("%v, which %s has not closed", s.file, o.Actor)
			}
			if r.toldBySync(o) && o.emptying != nil && r.hadOnlyOutput(o) {
				return fmt.Sprintf("%v, though %s may have given up", s.file, o.Actor)
			}
			if all := r.lasting(o); !s.hasAll(all) {
				return fmt.Sprintf("%v, though %s wrote %s", s.file, o.Actor, tagsOf(all))
			}
		}
	}
	return ""
}

// holed looks at the last to empty the file, if that took it from a writer who is sure to have been live.
func (r *record) holed() string {
	x := r.lastEmptier()
	if x == nil || !r.final.whole || !r.final.hasSomeOf(x) || !r.final.hasHole() || !x.onMount() || r.happened(outcome.isOutage) {
		return ""
	}
	if closed := r.treeAt(x.closed); closed.exists && !closed.hasHole() { // A later writer has made the hole.
		return ""
	}
	for _, o := range r.outputs {
		named := o.emptying != nil || slices.ContainsFunc(o.bytes, func(b *change) bool { return b.kind == wrote && b.confirmed < x.began })
		if named && o.onMount() && o.openAt(x.began) && r.takesFrom(x, o) && !r.removedDuring(o.opening) {
			return fmt.Sprintf("%v, which has displaced %s", r.final, o.Actor)
		}
	}
	return ""
}

// untold concerns a descriptor that has written at offsets, with no lock, to a file that another machine has emptied.
func (r *record) untold() string {
	if r.happened(func(c outcome) bool { return c.Is("lock") || c.isRemoval() }) {
		return ""
	}
	for _, o := range r.outputs {
		x := r.firstToDisplace(o)
		if x == nil || x.failed != never || !o.onMount() || o.closed == never || x.emptying.confirmed > o.closed || r.calls[o.closed-1].err != nil {
			continue
		}
		sharesAgain := slices.ContainsFunc(r.outputs, func(own *output) bool {
			return own.machine() == o.machine() && own.emptying != nil && own.emptying.confirmed > x.began
		})
		wroteBefore := slices.ContainsFunc(o.bytes, func(b *change) bool { return b.kind == wrote && (o.emptying != nil || b.made < x.began) })
		if wroteBefore && !sharesAgain {
			return fmt.Sprintf("%s, which %s has displaced", o.Actor, x.Actor)
		}
	}
	return ""
}

// untoldBySync concerns a sync that has succeeded, and has left its descriptor's last write out of a file in the tree.
func (r *record) untoldBySync() string {
	if r.happened(func(c outcome) bool { return c.Is("lock", "restore") || c.isRemoval() }) {
		return ""
	}
	for i, c := range r.calls[min(1, len(r.calls)):] {
		before := r.calls[i]
		j := slices.IndexFunc(r.changes, func(b *change) bool { return b.made == before.at && b.kind == wrote })
		if c.Verb == "sync" && c.err == nil && j >= 0 && before.through == c.through && c.through.onMount() && !c.tree.has(r.changes[j]) {
			return fmt.Sprintf("the sync of %s", c.Actor)
		}
	}
	return ""
}

func (r *record) scattered() string {
	for _, o := range r.outputs {
		all := r.lasting(o)
		found := slices.ContainsFunc(r.ends(), func(f file) bool { return f.hasAll(all) })
		if o.closed != never && o.failed == never && !found {
			return fmt.Sprintf("%s wrote %s", o.Actor, tagsOf(all))
		}
	}
	return ""
}

// neverWhole concerns a rewrite that has met nobody but one other rewrite. Any other writer may have left it unfinished.
func (r *record) neverWhole() string {
	for _, o := range r.outputs {
		met := slices.DeleteFunc(slices.Clone(r.outputs), func(other *output) bool {
			return other == o || !other.mayWrite() || other.closed < o.began
		})
		shared := len(met) > 1 || slices.ContainsFunc(met, func(other *output) bool {
			return other.began != other.opened || o.began != o.opened || !other.rewrite || !(o.displaces(other) || other.displaces(o))
		})
		if !o.rewrite || len(o.bytes) == 0 || shared || r.mayHaveSuspectHoles(o) || o.failed != never || r.lastMishap() != 0 || r.toldBySync(o) {
			continue
		}
		all := r.lasting(o)
		if !slices.ContainsFunc(r.ends(), func(f file) bool { return f.whole && f.hasAll(all) }) {
			return fmt.Sprintf("%s wrote %s", o.Actor, tagsOf(all))
		}
	}
	return ""
}

// missing concerns those who have shared the file since it last began anew. It demands nothing if an
// emptying that was made earlier may have been saved later.
func (r *record) missing() string {
	start := r.lastFreshStart()
	var due []*change
	for _, b := range r.changes {
		former := b.by.began < start
		switch {
		case former && b.empties() && b.confirmed > start && b.by.mayActAfter(start):
			return ""
		case former && (b.made < start || b.kind != appended || r.removedDuring(b.by.opening)):
		case r.leftBehind(b), r.lockerStaysInTrash(b.by.machine()):
		case b.tag == 0 || b.confirmed == never:
		case !slices.ContainsFunc(r.changes, func(c *change) bool { return c.mayDestroy(b) }):
			due = append(due, b)
		}
	}
	if r.final.hasAll(due) {
		return ""
	}
	return fmt.Sprintf("%v, and not all of %s", r.final, tagsOf(due))
}

// unfinished excuses a mishap, unless the file was rewritten afterwards while nobody else had it open.
// It also excuses a file that must not pass for whole.
func (r *record) unfinished() string {
	mishap := r.lastMishap()
	rewritten := slices.ContainsFunc(r.outputs, func(o *output) bool {
		alone := !slices.ContainsFunc(r.openings, func(other *opening) bool {
			return other != o.opening && other.closed > o.began && other.died > o.began
		})
		return o.rewrite && o.opened > mishap && o.failed == never && len(o.bytes) > 0 && alone
	})
	hasDeadLocker := r.lockerStaysInTrash("a") || r.lockerStaysInTrash("b")
	for _, f := range []file{r.final, r.atOnce} {
		if f.exists && !f.whole && (mishap == 0 || rewritten) && !r.mayBePart(f) && !r.isAbandoned(f) && !hasDeadLocker {
			return f.String()
		}
	}
	return ""
}

func (r *record) refused() string {
	for _, c := range r.calls {
		if c.err != nil && !r.mayFail(c) {
			return fmt.Sprintf("%v: %v", c.Call, c.err)
		}
	}
	return ""
}

// mayFail reports whether the documents give a reason for the failure of a call.
func (r *record) mayFail(c outcome) bool {
	meanwhile := func(verbs ...string) bool {
		return r.happened(func(other outcome) bool {
			return other.Is(verbs...) && (other.machine() != c.machine() || c.Actor == "c1") && c.through.opened < other.at && other.at < c.at
		})
	}
	beingWritten := slices.ContainsFunc(r.openings, func(o *opening) bool { return o.mayActAfter(c.at) })
	switch {
	case wentToTrash(c.Call, c.err):
		wroteAny := slices.ContainsFunc(r.changes, func(b *change) bool { return b.by.opening == c.through && b.kind == wrote })
		removed := c.Verb != "sync" && meanwhile("rm", "rmdir", "tidy")
		return removed || ((wroteAny || c.through.failed < c.at) && r.emptiedElsewhere(c))
	case c.Is(changeVerbs...) && errors.Is(c.err, syscall.ESTALE): // Another descriptor's lock has taken the mount on.
		return r.emptiedElsewhere(c) && r.happened(func(lock outcome) bool {
			return lock.Is("lock") && lock.machine() == c.machine() && lock.through != c.through && lock.at < c.at
		})
	case r.wasCutOff(c.machine(), c.at):
		return true
	case c.Is("tidy", "restore"):
		return beingWritten || r.happened(outcome.isOutage)
	case c.Verb == "revert":
		return errors.Is(c.err, client.ErrExpired)
	case c.through == nil:
		return false
	case c.Verb == "lock" && (errors.Is(c.err, syscall.EAGAIN) || errors.Is(c.err, syscall.ESTALE)):
		return slices.ContainsFunc(r.openings, func(o *opening) bool { return o != c.through && o.openAt(c.at) }) ||
			r.happened(outcome.isOutage)
	case !c.through.onMount(): // A Writer settles no conflict (P54).
		overlaps := slices.ContainsFunc(r.openings, func(o *opening) bool {
			return o != c.through && o.opened < c.at && (o.opened > c.through.opened || o.mayActAfter(c.through.opened))
		})
		return overlaps || meanwhile("rm", "rmdir", "tidy", "mv")
	}
	return c.Is("flush", "close", "exit") && errors.Is(c.err, syscall.EIO) && !c.tree.whole && r.mayBePart(c.tree)
}

// stale concerns a mount that is not writing the file, and so has nothing of its own to show.
func (r *record) stale() string {
	for _, c := range r.calls {
		writing := slices.ContainsFunc(r.openings, func(o *opening) bool {
			return o.machine() == c.Actor && o.mayActAfter(c.at)
		})
		if c.read.exists && !writing && c.read.bytes != c.tree.bytes && c.read.bytes != r.treeAt(c.at-1).bytes {
			return fmt.Sprintf("%v, and not %v", c.read, c.tree)
		}
	}
	return ""
}
