package commitlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/core/namespace"
)

func TestOriginsAreWherePathsWereBeforeTheChanges(t *testing.T) {
	type change = namespace.Change
	put := func(path string) change {
		return change{Type: namespace.Put, Path: path, Entry: &namespace.Entry{Form: namespace.Small}}
	}
	move := func(from, to string) change { return change{Type: namespace.Move, From: from, Path: to} }
	clone := func(from, to string) change { return change{Type: namespace.Copy, From: from, Path: to} }
	remove := func(path string) change { return change{Type: namespace.Remove, Path: path} }
	far := strings.Repeat("/d", maxDetour)

	for name, test := range map[string]struct {
		before []change
		path   string
		want   []string
	}{
		"no move":                  {nil, "/a/f", []string{"/a/f"}},
		"a chain of moves":         {[]change{move("/a/b", "/c"), move("/c", "/d/e"), move("/d", "/g")}, "/g/e/f", []string{"/a/b/f"}},
		"a clone":                  {[]change{clone("/a", "/b")}, "/b/f", []string{"/a/f"}},
		"a clone as the root":      {[]change{clone("/a", "/")}, "/f", []string{"/a/f"}},
		"a name that was removed":  {[]change{remove("/a")}, "/a/b/f", nil},
		"a name that was moved":    {[]change{move("/a", "/b")}, "/a/b/f", nil},
		"a clone of what was left": {[]change{remove("/a/b"), clone("/a", "/c")}, "/c/b/f", nil},
		"a move from far down":     {[]change{move(far, "/near")}, "/near/f", nil},
	} {
		known := len(originsOf([]*Commit{{Changes: test.before}}))
		got := originsOf([]*Commit{{Changes: test.before}, {Changes: []change{put(test.path)}}})[known:]
		if !slices.Equal(got, test.want) {
			t.Errorf("%s: got %.100q, want %q", name, got, test.want)
		}
	}
}
