package server

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

func TestTheSharedPassHidesNoEvent(t *testing.T) {
	paths := []string{"/", "/a", "/a.b", "/ab", "/a/b", "/a/b/c", "/a/c", "/b", "/b/a"}
	var touched touchedPaths
	var number uint64
	for _, from := range paths[1:] {
		for _, to := range paths[1:] {
			for parents := range strings.Count(to, "/") {
				var change namespace.Change
				change.Type = namespace.Move
				change.From = from
				change.Path = to
				change.Parents = parents
				number++
				c := &commitlog.Commit{Changes: []namespace.Change{change}}
				c.Number = number
				for _, watched := range paths {
					events, _, _ := eventsOf(c, watched, nil)
					if want := len(events) > 0; touched.mayConcern(c, watched) != want {
						t.Errorf("a move from %s to %s, with %d parents, watched at %s: want %v", from, to, parents, watched, want)
					}
				}
			}
		}
	}
}
