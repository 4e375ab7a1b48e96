//go:build linux

package mount

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASearchThatIsSlowLeavesNoDoubtUnlessItIsStuck(t *testing.T) {
	for _, c := range []struct {
		name string
		last time.Duration // The look at the last process takes so long.
		want openness
	}{{"slow", time.Second / 2, closed}, {"stuck", time.Minute, maybeOpen}} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				found := unlessStuck(time.Second, maybeOpen, func(step func()) openness {
					for range 100 {
						step()
						time.Sleep(300 * time.Millisecond)
					}
					step()
					time.Sleep(c.last)
					return closed
				})
				if found != c.want {
					t.Errorf("the search found %d, want %d", found, c.want)
				}
				time.Sleep(time.Hour) // This lets the look end.
			})
		})
	}
}
