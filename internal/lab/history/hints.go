package history

import (
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
)

// A guess says how far the hints are trusted. Each allows more than the one before.
type guess int

const (
	allWereSeen guess = iota
	someWereNotSeen
	// An update or a patch leaves only Changed, which whatever happens beneath a directory overwrites.
	updatesLeftNoStamp
)

// narrow returns a copy of the steps in which a doubt can land only in a version that
// is stamped on an entry which it may have made. One that would have made an entry, when
// none such was seen, may land only if the guess allows. It returns nil if nothing is ruled out.
// A hint may mislead, so only success with these steps proves anything.
func narrow(steps []*step, records []*Record, g guess) []*step {
	hints := map[*Record]map[uint64]bool{}
	for _, r := range records {
		if r.unknown() && (g < updatesLeftNoStamp || !slices.ContainsFunc(r.Ops, isUpdate)) {
			if versions := hintsOf(r, records); len(versions) > 0 || versions != nil && g == allWereSeen {
				hints[r] = versions
			}
		}
	}
	if len(hints) == 0 {
		return nil
	}
	narrowed := make([]*step, len(steps))
	for i, s := range steps {
		narrowed[i] = new(*s)
		narrowed[i].doubts = slices.Clone(s.doubts)
		for j, d := range s.doubts {
			narrowed[i].doubts[j].unlikely = hints[d.Record] != nil && !hints[d.Record][s.version]
		}
	}
	return narrowed
}

func isUpdate(op *api.Op) bool { return op.GetUpdate() != nil || op.GetPatch() != nil }

// hintsOf returns the stamps of the entries that were seen with a name or a tag that u gives, or nil if it gives none.
func hintsOf(u *Record, records []*Record) map[uint64]bool {
	names, tags, versions := map[string]bool{}, map[int64]bool{}, map[uint64]bool{}
	for _, op := range u.Ops {
		if made := op.GetPut().GetPath() + op.GetPatch().GetPath() + op.GetMkdir().GetPath() + op.GetMove().GetTo() + op.GetCopy().GetTo() + op.GetUpdate().GetPath(); made != "" {
			names[path.Base(made)] = true
		}
		if tag := op.GetPut().GetMetadata().GetMtimeNs() + op.GetPatch().GetMetadata().GetMtimeNs(); tag != 0 {
			tags[tag] = true
		}
	}
	if len(names) == 0 {
		return nil
	}
	for _, r := range records {
		for _, e := range r.Entries {
			for _, stamp := range []uint64{e.Changed, e.Attached} {
				if stamp > u.Floor && (names[path.Base(e.Name)] || tags[e.Tag]) {
					versions[stamp] = true
				}
			}
		}
	}
	return versions
}
