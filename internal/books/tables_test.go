package books

import (
	"slices"
	"testing"
)

func TestNoTwoTablesShareTheirKeys(t *testing.T) {
	prefixes := []string{
		Names.prefix, Leases.prefix, Holds.prefix, Trash.prefix, Grafts.prefix, Uploads.prefix, Packs.prefix, Forwards.prefix,
		Folds.prefix, Epochs.prefix, Tokens.prefix, Revoked.prefix, Settings.prefix, Imports.prefix, Schedules.prefix, Checkpoints.prefix,
	}
	slices.Sort(prefixes)
	if len(slices.Compact(slices.Clone(prefixes))) != len(prefixes) {
		t.Errorf("the prefixes are %q", prefixes)
	}
}
