package api

import (
	"slices"
	"strings"
	"testing"
)

func TestAPathIsValidIfEachOfItsNamesIs(t *testing.T) {
	pieces := []string{"/", ".", "a", "\x00", strings.Repeat("a", MaxName-1)}
	var try func(path string, more int)
	try = func(path string, more int) {
		bad := slices.ContainsFunc(strings.Split(path[1:], "/"), func(name string) bool { return CheckName(name) != nil })
		if err := CheckPath(path); path != "/" && (err != nil) != bad {
			t.Fatalf("%q: got %v", path, err)
		}
		for _, piece := range pieces {
			if more > 0 {
				try(path+piece, more-1)
			}
		}
	}
	try("/", 6)
}
