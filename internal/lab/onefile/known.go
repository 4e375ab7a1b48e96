//go:build linux

package onefile

import (
	"slices"
)

// knownBugs are the bugs that are still open. A violation counts as one of them only if it is one of that bug's
// breaches, in a story that meets its condition. Each has a marked test of the same name, which has its shortest story.
// Delete both when the bug is mended.
var knownBugs = []struct {
	name      string
	breaches  []Breach
	condition func(*record) bool
}{
	{"RivalsThatPart", []Breach{Mixed, Part, NeverWhole}, (*record).partedAfterSharing},
}

// KnownAs returns the name of the open bug that explains a violation, or "".
func (r Result) KnownAs(v Violation) string {
	for _, bug := range knownBugs {
		if slices.Contains(bug.breaches, v.Breach) && bug.condition(r.record) {
			return bug.name
		}
	}
	return ""
}

// Unexplained returns the violations that no open bug explains.
func (r Result) Unexplained() []Violation {
	return slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool { return r.KnownAs(v) != "" })
}

// anyWriter reports whether any descriptor of a mount that may write is of some sort.
func (r *record) anyWriter(sort func(*opening) bool) bool {
	return slices.ContainsFunc(r.openings, func(o *opening) bool {
		return o.onMount() && o.ofDescriptor() && o.mayWrite() && sort(o)
	})
}

// during returns the first call with one of some verbs that succeeded while a file was open, or never.
func (r *record) during(o *opening, verbs ...string) moment {
	for _, c := range r.calls {
		if c.Is(verbs...) && c.err == nil && o.mayActAfter(c.at) {
			return c.at
		}
	}
	return never
}

// replacedAt returns when another machine first emptied or replaced a file that was open, or never.
func (r *record) replacedAt(o *opening) moment {
	for _, other := range r.outputs {
		if other.rewrite && other.machine() != o.machine() && o.opened < other.began && other.began <= o.released {
			return other.began
		}
	}
	return never
}

// sharedBefore reports whether a writer on another machine had the file open at the same time, before some moment.
func (r *record) sharedBefore(o *opening, at moment) bool {
	return at != never && slices.ContainsFunc(r.openings, func(other *opening) bool {
		return other.ofDescriptor() && other.machine() != o.machine() && other.opened < at &&
			other.mayActAfter(max(o.opened, other.opened+1))
	})
}

// An open file was replaced, and another descriptor of its own mount appended while it was open.
func (r *record) appenderBesideRewrite() bool {
	return slices.ContainsFunc(r.outputs, func(o *output) bool {
		return o.Verb != "log" && r.replacedAt(o.opening) != never && slices.ContainsFunc(r.changes, func(c *change) bool {
			return c.kind == appended && c.by.machine() == o.machine() && o.openAt(c.made)
		})
	})
}

// Two machines made or emptied a file that had no bytes, and nothing is wrong with any file that the tree had.
func (r *record) partedAfterSharing() bool {
	tree := *r
	tree.others = nil
	return tree.mixed() == "" && tree.part() == "" && r.anyWriter(func(o *opening) bool {
		at := r.replacedAt(o)
		return at != never && r.treeAt(at-1).bytes == ""
	})
}

// A file was removed while it was open, and two machines had had it open for writing at once.
func (r *record) sharedFileRemoved() bool {
	return r.anyWriter(func(o *opening) bool { return r.sharedBefore(o, r.during(o, "rm", "rmdir", "tidy")) })
}

// A file was replaced while it was open, and two machines had had it open for writing at once.
func (r *record) sharedFileReplaced() bool {
	return r.anyWriter(func(o *opening) bool {
		return slices.ContainsFunc(r.outputs, func(other *output) bool {
			replaces := other.rewrite && other.machine() != o.machine() && o.openAt(other.began)
			return replaces && r.sharedBefore(o, other.opened)
		})
	})
}

// A file was restored from the trash while it was open.
func (r *record) restoredWhileOpen() bool {
	return r.anyWriter(func(o *opening) bool { return r.during(o, "restore") != never })
}

// A file was removed while it was open, and its writer wrote nothing, or nothing since it was emptied.
func (r *record) removedWithoutBytes() bool {
	return r.anyWriter(func(o *opening) bool {
		hasBytes := false
		for _, c := range r.changes {
			switch {
			case c.tag != 0 && c.by.opening == o:
				hasBytes = true
			case c.tag == 0 && c.offset == 0:
				hasBytes = false
			}
		}
		return r.removedDuring(o) && !hasBytes
	})
}

// The directory of an open file was removed while the file still counted as whole.
func (r *record) directoryRemovedBeforeSave() bool {
	return r.anyWriter(func(o *opening) bool {
		at := r.during(o, "rmdir", "tidy")
		return at != never && r.treeAt(at-1).whole
	})
}

// An open file was replaced, and removed too.
func (r *record) replacedAndRemoved() bool {
	return r.anyWriter(func(o *opening) bool { return r.replacedAt(o) != never && r.removedDuring(o) })
}

// An open file was moved while its mount was cut off. The move left the history, and the server was restarted.
func (r *record) oldMove() bool {
	return r.anyWriter(func(o *opening) bool {
		moved := r.during(o, "mv")
		return r.wasCutOff(o.machine(), moved) && max(moved, r.during(o, "age"), r.during(o, "restart")) != never
	})
}

// A file was released on a mount that had taken a lock and had then been cut off.
func (r *record) closedAfterLostLock() bool {
	return r.anyWriter(func(o *opening) bool {
		return r.wasCutOff(o.machine(), min(o.released, never-1)+1) && r.happened(func(c outcome) bool {
			return c.Is("hold", "lock") && c.machine() == o.machine() && c.err == nil
		})
	})
}

// A guarded removal began after the close of a log or of a replaced file, whose RELEASE was still queued.
func (r *record) removalAfterShortAppend() bool {
	return r.anyWriter(func(o *opening) bool {
		return (o.Verb == "log" || r.replacedAt(o) != never) && r.happened(func(c outcome) bool {
			return c.Verb == "tidy" && o.closed < c.at && c.at <= o.released
		})
	})
}
