package history

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/coppicefs/coppice/api"
)

// step is what a history says of one version.
type step struct {
	version uint64
	writes  []*Record
	reads   []*Record
	trash   []Trashed
	watch   *Record // that covers this version, if any
	events  []Event
	source  bool    // something is copied from it
	doubts  []doubt // that may have landed in it
}

// doubt is a write of unknown outcome.
type doubt struct {
	*Record
	bit  uint64 // stands for it among those open at once
	last uint64 // the last version that it can land in

	unlikely bool // in this step: see narrow
}

// fence returns the next write of the same client that was decided, or nil. That
// one told the servers that u is no longer awaited, so u cannot land after it.
func fence(records []*Record, u *Record) *Record {
	for _, r := range records[slices.Index(records, u):] {
		if r.Client == u.Client && r.decided() {
			return r
		}
	}
	return nil
}

// plan is a history in order of version.
type plan struct {
	steps map[uint64]*step
	trash map[string]subject
}

func (p *plan) at(version uint64) *step {
	if p.steps[version] == nil {
		p.steps[version] = &step{version: version}
	}
	return p.steps[version]
}

// makePlan returns a step for each version at which the model may have to do something.
func makePlan(records []*Record, rules *rules) ([]*step, map[string]subject) {
	p := &plan{steps: map[uint64]*step{}, trash: map[string]subject{}}
	var doubts []doubt
	for _, r := range records {
		if r.unknown() {
			d := doubt{Record: r, bit: 1 << (len(doubts) % 64), last: math.MaxUint64}
			if f := fence(records, r); f != nil {
				d.last = f.Version
			}
			doubts = append(doubts, d)
		}
		p.add(r, rules)
	}
	if len(doubts) > 0 {
		p.widen(records)
	}
	steps := slices.SortedFunc(maps.Values(p.steps), func(a, b *step) int { return cmp.Compare(a.version, b.version) })
	watches := slices.DeleteFunc(slices.Clone(records), func(r *Record) bool { return r.Verb != Watch })
	for _, s := range steps {
		for _, d := range doubts {
			if d.Floor < s.version && s.version <= d.last {
				s.doubts = append(s.doubts, d)
			}
		}
		for _, w := range watches {
			if w.At.Number < s.version && s.version <= w.Version {
				s.watch = w
			}
		}
	}
	return steps, p.trash
}

func (p *plan) add(r *Record, rules *rules) {
	switch version := cmp.Or(r.Version, r.At.Number); {
	case r.decided() && !rules.overtaken(r):
		p.at(version).writes = append(p.at(version).writes, r)
	case r.observes() && version != 0:
		p.at(version).reads = append(p.at(version).reads, r)
	}
	for _, op := range r.Ops {
		if version := op.GetCopy().GetAt().GetNumber(); version != 0 {
			p.at(version).source = true
		}
	}
	for _, e := range r.Events {
		p.at(e.Version).events = append(p.at(e.Version).events, e)
	}
	for _, item := range r.Trash {
		p.trash[item.ID] = subject{trashed: item.Path, version: item.Version}
		p.at(item.Version).trash = append(p.at(item.Version).trash, item)
	}
}

// widen adds the versions that only a write of unknown outcome can have used:
// each that the history mentions, and one for each gap between those, since
// nothing in the history could tell the versions of a gap apart.
func (p *plan) widen(records []*Record) {
	for _, r := range records {
		p.at(r.Version)
		if r.unknown() {
			p.at(r.Floor)
		}
		for _, e := range r.Entries {
			p.at(e.Changed)
			p.at(e.Attached)
		}
		for _, item := range r.Trash {
			p.at(item.Entry.Changed)
			p.at(item.Entry.Attached)
		}
		for _, op := range r.Ops {
			p.at(max(op.GetGuard().GetSeen(), op.GetRemove().GetSeen(), op.GetCopy().GetSeen()))
		}
	}
	for _, version := range slices.Collect(maps.Keys(p.steps)) {
		p.at(version + 1)
	}
}

// trashID returns the item that op restores or empties, if any.
func trashID(op *api.Op) string { return op.GetRestoreTrash().GetId() + op.GetEmptyTrash().GetId() }
