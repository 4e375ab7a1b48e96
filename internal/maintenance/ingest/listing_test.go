package ingest_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
)

func TestAListingThatAnImportCannotFollowIsRefused(t *testing.T) {
	for name, keys := range map[string][]string{
		"a key beyond the last span": {"a", "\xffz"},
		"a directory in two parts":   {"d/long/x", "e", "d/long/y", "d/long/z"},
		"the order of a walk":        {"d/a/x", "d/a.b", "d/b"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, nil)
			f.bucket.keys = keys
			if files, skipped, err := f.run("", "/in"); !errors.Is(err, api.Code_INVALID) {
				t.Errorf("it imported %d files and skipped %q: %v", files, skipped, err)
			}
		})
	}
}

func TestKeysThatAreNotUTF8AreImported(t *testing.T) {
	keys := []string{"a", "b\xe9", "d/\xff", "d/\xff\xfe/e"}
	f := start(t, slices.Clone(keys))
	if _, _, err := f.run("", "/in"); err != nil {
		t.Fatal(err)
	}
	f.expect("/in", "", keys)
}
