package client

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

func TestFindDatesAnEntryOfFormat5ByItsVersion(t *testing.T) {
	then := time.Unix(1000, 0) // Version 5 was the newest.
	for version, recent := range map[uint64]bool{5: false, 6: true} {
		e := &Entry{Kind: api.Kind_FILE, MtimeNs: 1, CtimeNs: 1, Attached: version, Changed: version}
		older := search{FindOptions: FindOptions{Older: then}, pastOlder: 5}
		newer := search{FindOptions: FindOptions{Newer: then}, pastNewer: 5}
		if older.matches("/f", e) == recent || newer.matches("/f", e) != recent {
			t.Errorf("a file of version %d should be recent: %t", version, recent)
		}
	}
}

func TestFindLeavesOutAndCountsWhatNothingDates(t *testing.T) {
	then := time.Unix(1000, 0) // The history starts later, at version 5.
	for _, s := range []*search{
		{FindOptions: FindOptions{Older: then}, pastOlder: 5, doubtsOlder: true, datedFrom: 4},
		{FindOptions: FindOptions{Newer: then}, pastNewer: 5, doubtsNewer: true, datedFrom: 4},
	} {
		e := &Entry{Kind: api.Kind_FILE, MtimeNs: 1, CtimeNs: 1, Attached: 4, Changed: 4}
		if s.matches("/dated", e) != s.doubtsOlder || s.untoldError() != nil {
			t.Errorf("%+v misjudges an entry that has a change time", s.FindOptions)
		}
		e.Attached, e.Changed = 3, 3
		if s.matches("/undated", e) || s.untoldError() == nil {
			t.Errorf("%+v goes by the mtime", s.FindOptions)
		}
	}
}
