package btree

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestKeysSortAsTheirText(t *testing.T) {
	text := rapid.StringMatching(`(aaaaaaa)?[\x00a\x{ff}]{0,4}`) // on both sides of the head's end, and like its padding
	rapid.Check(t, func(t *rapid.T) {
		texts, wanted := rapid.SliceOfDistinct(text, rapid.ID).Draw(t, "keys"), text.Draw(t, "wanted")
		slices.Sort(texts)
		keys := make([]Key, len(texts))
		for i, text := range texts {
			if keys[i] = keyOf(text); cmp.Compare(keys[i].compare(keyOf(wanted)), 0) != cmp.Compare(text, wanted) {
				t.Fatalf("%q and %q compare wrongly", text, wanted)
			}
		}
		want, there := slices.BinarySearch(texts, wanted)
		if i, found := search(keys, wanted); i != want || found != there {
			t.Fatalf("got %d, %v; want %d, %v", i, found, want, there)
		}
	})
}
