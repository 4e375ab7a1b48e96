package history

import (
	"path"
	"slices"
)

// narrow returns a copy of the steps in which a doubt can land only in a version that
// is stamped on an entry which it may have made, or nil if no doubt has such a hint.
// A hint may mislead, so only success with these steps proves anything.
func narrow(steps []*step, records []*Record) []*step {
	hints := map[*Record]map[uint64]bool{}
	for _, r := range records {
		if r.unknown() {
			if versions := hintsOf(r, records); len(versions) > 0 {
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

// hintsOf returns the stamps of the entries that were seen with a name that u gives.
func hintsOf(u *Record, records []*Record) map[uint64]bool {
	names, versions := map[string]bool{}, map[uint64]bool{}
	for _, op := range u.Ops {
		names[path.Base(op.GetPut().GetPath()+op.GetMkdir().GetPath()+op.GetMove().GetTo()+op.GetCopy().GetTo()+op.GetUpdate().GetPath())] = true
	}
	for _, r := range records {
		for _, e := range r.Entries {
			for _, stamp := range []uint64{e.Changed, e.Attached} {
				if stamp > u.Floor && names[path.Base(e.Name)] {
					versions[stamp] = true
				}
			}
		}
	}
	return versions
}
