package catalog

import "github.com/coppicefs/coppice/api"

// gaps is keyed by Ascending of a gap's Resumes, and holds its After. No row is ever removed.
// It lies among the settings, where it is read together with the horizon.
var gaps = Table[*Setting]{Settings.Key("gap-")}

// Gap is the numbers between two versions that follow one another. A recovery, or the restore of a backup, leaves one:
// those numbers may have been given to writes that it has undone, and clients may still hold them.
type Gap struct{ After, Resumes uint64 }

// Row returns the change that records g.
func (g Gap) Row() Change { return gaps.Set(Ascending(g.Resumes), &Setting{Value: g.After}) }

// Gaps is all the gaps of a tree, in order.
type Gaps []Gap

// Gaps returns the tree's gaps.
func (b Catalog) Gaps() (all Gaps, err error) {
	for row, err := range gaps.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		all = append(all, Gap{After: row.Value.GetValue(), Resumes: Number(row.Key)})
	}
	return all, nil
}

func (all Gaps) around(number uint64) (Gap, bool) {
	for _, g := range all {
		if g.After < number && number < g.Resumes {
			return g, true
		}
	}
	return Gap{}, false
}

// Skips reports whether a number lies in a gap.
func (all Gaps) Skips(number uint64) bool {
	_, skipped := all.around(number)
	return skipped
}

// Next returns the first version after a number.
func (all Gaps) Next(number uint64) uint64 {
	if g, skipped := all.around(number + 1); skipped {
		return g.Resumes
	}
	return number + 1
}

// AtOrBefore returns the last version up to a number.
func (all Gaps) AtOrBefore(number uint64) uint64 {
	if g, skipped := all.around(number); skipped {
		return g.After
	}
	return number
}

// Newest returns the version that the last recovery or restore made, or 0.
func (all Gaps) Newest() uint64 {
	if len(all) == 0 {
		return 0
	}
	return all[len(all)-1].Resumes
}

// CheckNotSkipped refuses a number that lies in a gap.
func (b Catalog) CheckNotSkipped(number uint64) error {
	all, err := b.Gaps()
	if g, skipped := all.around(number); skipped {
		return api.Errorf(api.Code_EXPIRED, "",
			"version %d is gone: the tree was recovered or restored from version %d, and went on at %d",
			number, g.After, g.Resumes)
	}
	return err
}

// undoneUntil is keyed as gaps is. It has a time, in Unix milliseconds, for each gap that may stand for writes.
var undoneUntil = Table[*Setting]{Settings.Key("undone-")}

// UndoneUntilRow returns the change which records that the gap before a version may have undone writes, up to a time.
func UndoneUntilRow(resumes uint64, timeMs int64) Change {
	return undoneUntil.Set(Ascending(resumes), &Setting{Value: uint64(max(timeMs, 0))})
}

// CheckNotUndoneAt refuses a time after a version's own, at which some write that a gap has undone may have been the newest.
func (b Catalog) CheckNotUndoneAt(version uint64, timeMs int64) error {
	until, err := undoneUntil.Get(b, Ascending(version))
	if until.Value != nil && timeMs < int64(until.Value.GetValue()) {
		return api.Errorf(api.Code_EXPIRED, "",
			"what the tree held at that time is gone: a recovery or a restore went back to an earlier state, which is version %d", version)
	}
	return err
}

// CheckNoneUndoneSince fails if a recovery or a restore that may have undone writes was made after a time.
func (b Catalog) CheckNoneUndoneSince(timeMs int64) error {
	for until, err := range undoneUntil.Scan(b, "") {
		if err != nil {
			return err
		}
		if timeMs < int64(until.Value.GetValue()) {
			return api.Errorf(api.Code_EXPIRED, "", "the tree has been recovered or restored meanwhile, and its last writes may have been undone")
		}
	}
	return nil
}
