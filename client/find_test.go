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

func TestFindTakesForNewerWhatADelayedCommitHasBrought(t *testing.T) {
	then := time.Unix(1000, 0) // Version 6 had been dated, but readers still saw version 5.
	s := search{FindOptions: FindOptions{Newer: then}, old: 5, pastNewer: 5}
	if !s.matches("/f", &Entry{Kind: api.Kind_FILE, MtimeNs: 1, CtimeNs: then.UnixNano() - 5e9, Attached: 6, Changed: 6}) {
		t.Error("a search before that time could not find the file, and one for what is newer does not")
	}
}

func TestFindTakesForNewerWhatADelayedCommitHasEdited(t *testing.T) {
	const oldMs = 990_000
	s := search{FindOptions: FindOptions{Newer: time.Unix(1000, 0)}, old: 5, pastNewer: 5, oldMs: oldMs}
	for _, kind := range []api.Kind{api.Kind_FILE, api.Kind_DIRECTORY} {
		// The one that has the older date was only finished in version 6, or had a change beneath it.
		for changedMs, want := range map[int64]bool{oldMs: false, oldMs + 1: true} {
			if s.matches("/f", &Entry{Kind: kind, MtimeNs: 1, CtimeNs: changedMs * 1e6, Attached: 2, Changed: 6}) != want {
				t.Errorf("a %v that changed at %d should be newer: %t", kind, changedMs, want)
			}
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
