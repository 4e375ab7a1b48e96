package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
)

// rules judges the answers that need no model.
type rules struct {
	Conditions
	records []*Record
	holds   []hold
}

// hold is a name or a pin, and the time in which it certainly held its version.
type hold struct {
	name        string
	dir         string // A name keeps only this, if it is set.
	nonce       uint64
	version     uint64
	from, until time.Duration
}

func (h hold) covers(r *Record) bool { return h.from < r.Call && r.Return < h.until }

func newRules(records []*Record, conditions Conditions) *rules {
	rules := &rules{Conditions: conditions, records: records}
	for _, r := range records {
		for _, op := range r.Ops {
			name, pin := op.GetNameVersion(), op.GetTakeLease()
			if r.Code == ok && (name != nil || pin.GetPin()) {
				h := hold{name.GetName(), name.GetPath(), pin.GetNonce(), cmp.Or(name.GetVersion(), pin.GetVersion(), r.Version), r.Return, math.MaxInt64}
				rules.holds = append(rules.holds, h)
			}
			for i, h := range rules.holds {
				if release := op.GetReleaseVersion(); release != nil && release.GetName() == h.name ||
					h.name == "" && op.GetDropLease().GetLease().GetNonce() == h.nonce {
					rules.holds[i].until = min(h.until, r.Call)
				}
			}
		}
	}
	return rules
}

func (rules *rules) check() (violations []Violation) {
	for _, r := range rules.records {
		for _, judge := range []func(*Record) (Rule, string){rules.sound, rules.timely, rules.named, rules.expiry, rules.trashed} {
			if rule, detail := judge(r); rule != "" {
				violations = append(violations, Violation{rule, r, detail})
			}
		}
	}
	return violations
}

func (rules *rules) sound(r *Record) (Rule, string) {
	switch {
	case r.Flaw != "":
		return ReadRule, r.Flaw
	case r.Code == api.Code_CORRUPT || r.Code == api.Code_INTERNAL || r.Code == api.Code_DENIED:
		return ErrorRule, "nothing calls for this error"
	case r.Version != 0 || r.Code.Transient() || r.Code == api.Code_EXPIRED && r.Verb != Write:
	case r.Verb == ListTrash && r.Code == ok, r.At.Name != "" && r.Code == api.Code_NOT_FOUND:
	case r.Verb == List && r.At.Number != 0: // a refused listing names no version, so only this one can be checked
	default:
		return ErrorRule, "the answer names no version"
	}
	return "", ""
}

func (rules *rules) timely(r *Record) (Rule, string) {
	switch {
	case r.Version == 0 || r.Verb == Watch || r.At.Name != "":
	case r.At.Number != 0 && r.Version != r.At.Number:
		return ReadRule, "it is not the version that was asked for"
	case r.At.Lagging && r.Version < r.Floor:
		return OwnWritesRule, "the client had been told of a newer version"
	case r.At == (At{}) && r.Version < r.Floor, r.Verb == Write && r.Version == r.Floor:
		return RealTimeRule, fmt.Sprintf("version %d was confirmed before the call", r.Floor)
	}
	return "", ""
}

// named needs each name to be given once.
func (rules *rules) named(r *Record) (Rule, string) {
	for _, h := range rules.holds {
		switch {
		case h.name == "" || h.name != r.At.Name || r.Code.Transient():
		case r.Version != 0 && r.Version != h.version:
			return HoldRule, fmt.Sprintf("the name is that of version %d", h.version)
		case h.covers(r) && (r.Version == 0 || r.Code == api.Code_EXPIRED):
			return HoldRule, "the name had not been released"
		case r.Version == h.version && r.Path == h.dir && r.Code != ok:
			return HoldRule, "the named version lacks the directory that was named"
		}
	}
	return "", ""
}

func (rules *rules) expiry(r *Record) (Rule, string) {
	if r.Code != api.Code_EXPIRED || r.At.Name != "" {
		return "", ""
	}
	version := cmp.Or(r.Version, r.At.Number)
	if r.Verb == Write {
		version = 0
		for _, op := range r.Ops {
			version = cmp.Or(version, op.GetCopy().GetAt().GetNumber(), op.GetNameVersion().GetVersion(), op.GetTakeLease().GetVersion())
		}
	}
	switch {
	case version == 0:
		return ExpiryRule, "it needs nothing that can expire"
	case r.Verb != Watch && slices.ContainsFunc(rules.holds, func(h hold) bool { return h.dir == "" && h.version == version && h.covers(r) }):
		return HoldRule, fmt.Sprintf("version %d was named or pinned", version)
	case !rules.older(version, r, rules.History):
		return ExpiryRule, fmt.Sprintf("version %d was not %v old", version, rules.History)
	}
	return "", ""
}

// older reports whether a version may have reached an age by the time r returned.
func (rules *rules) older(version uint64, r *Record, age time.Duration) bool {
	return age == 0 || !slices.ContainsFunc(rules.records, func(w *Record) bool {
		// A commit is dated before it is filled, so only the writes of earlier ones bound its date.
		return w.decided() && w.Version < version && r.Return-w.Call < age-time.Millisecond
	})
}

// trashed demands that what a recursive delete removed can be found.
func (rules *rules) trashed(r *Record) (Rule, string) {
	if r.Verb != ListTrash || r.Code != ok || rules.Trash == 0 {
		return "", ""
	}
	for _, w := range rules.records {
		if w.Verb != Write || w.Code != ok || w.Return >= r.Call || !w.Ops[0].GetRemove().GetRecursive() {
			continue
		}
		same := func(item Trashed) bool {
			return item.Version == w.Version && item.Path == w.Ops[0].GetRemove().GetPath()
		}
		if !slices.ContainsFunc(r.Trash, same) && !rules.older(w.Version, r, rules.Trash) && !rules.taken(same) {
			return TrashRule, fmt.Sprintf("it lacks what was removed by %v", w)
		}
	}
	return "", ""
}

// taken reports whether any write asked to restore or empty such an item.
func (rules *rules) taken(such func(Trashed) bool) bool {
	return slices.ContainsFunc(rules.records, func(w *Record) bool {
		item, found := rules.item(w)
		return found && such(item)
	})
}

// item returns what w restores or empties.
func (rules *rules) item(w *Record) (Trashed, bool) {
	if len(w.Ops) != 1 || trashID(w.Ops[0]) == "" {
		return Trashed{}, false
	}
	for _, r := range rules.records {
		if i := slices.IndexFunc(r.Trash, func(item Trashed) bool { return item.ID == trashID(w.Ops[0]) }); i >= 0 {
			return r.Trash[i], true
		}
	}
	return Trashed{}, false
}

// overtaken reports whether w may have been refused for want of what the
// collector took. The model has no collector, and leaves those to the rules.
func (rules *rules) overtaken(w *Record) bool {
	if w.Code != api.Code_NOT_FOUND {
		return w.Code == api.Code_EXPIRED
	}
	item, found := rules.item(w)
	return found && rules.older(item.Version, w, rules.Trash)
}
