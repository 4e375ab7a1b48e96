package catalog

import (
	"strings"
	"testing"
)

// Stored trees have their rows under these keys. To change one is to change the format.
func TestTheKeysArePinnedAndApart(t *testing.T) {
	const want = "n l h g p w f e k r K s v o i b c t L C N E I M A"
	got := strings.Join([]string{
		Names.prefix, Leases.prefix, Holds.prefix, Externals.prefix, Packs.prefix, Forwards.prefix, Checkpoints.prefix,
		Epochs.prefix, Tokens.prefix, Revoked.prefix, Confirmed.prefix, Settings.prefix, NamedTrees.prefix,
		NewNames.prefix, Imports.prefix, Backups.prefix, Schedules.prefix, ReferenceCounts.prefix, ClaimLeases.prefix,
		Claims.prefix, ClaimNodes.prefix, ClaimEdges.prefix, ClaimIndex.prefix, ReadLeases.prefix,
		Announced.prefix,
	}, " ")
	if got != want {
		t.Errorf("the prefixes are %q, want %q", got, want)
	}
	for prefix := range strings.FieldsSeq(got) {
		if strings.Count(got, prefix) > 1 {
			t.Errorf("two tables have the prefix %q", prefix)
		}
	}

	const wantSettings = "horizon collection-off history trash restored-from restore-id bucket-full collector"
	got = strings.Join([]string{
		HorizonKey, CollectionOffKey, HistoryKey, TrashKey, RestoredFromKey, restoreIDKey, BucketFullKey, CollectorKey,
	}, " ")
	if got != wantSettings {
		t.Errorf("the settings are %q, want %q", got, wantSettings)
	}
}
