package retry

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASearchThatIsSlowLeavesNoDoubtUnlessItIsStuck(t *testing.T) {
	for _, c := range []struct {
		name string
		last time.Duration // The look at the last process takes so long.
		want string
	}{{"slow", time.Second / 2, "closed"}, {"stuck", time.Minute, "in doubt"}} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				found := UnlessStuck(time.Second, "in doubt", func(step func()) string {
					for range 100 {
						step()
						time.Sleep(300 * time.Millisecond)
					}
					step()
					time.Sleep(c.last)
					return "closed"
				})
				if found != c.want {
					t.Errorf("the search found %q, want %q", found, c.want)
				}
				time.Sleep(time.Hour) // This lets the look end.
			})
		})
	}
}
