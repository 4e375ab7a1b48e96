package catalog

import (
	"slices"
	"testing"
)

func TestNoTwoTablesShareTheirKeys(t *testing.T) {
	prefixes := []string{
		Names.prefix, Leases.prefix, Holds.prefix, Externals.prefix, ReferenceCounts.prefix, Packs.prefix, Forwards.prefix,
		NamedTrees.prefix, NewNames.prefix,
		Checkpoints.prefix, Epochs.prefix, Tokens.prefix, Revoked.prefix, Settings.prefix, Imports.prefix, Schedules.prefix,
	}
	slices.Sort(prefixes)
	if len(slices.Compact(slices.Clone(prefixes))) != len(prefixes) {
		t.Errorf("the prefixes are %q", prefixes)
	}
}
