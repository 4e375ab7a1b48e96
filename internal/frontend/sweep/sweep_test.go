package sweep

import (
	"maps"
	"testing"
	"time"
)

func TestOnlyAPauseOfTheProgramEndsASweep(t *testing.T) {
	const second, hour = time.Second, time.Hour
	for name, c := range map[string]struct {
		removals []time.Duration // These are in the first subdirectory. The second is listed after an hour.
		outages  [][2]time.Duration
		goesOn   bool
	}{
		"a pause":                    {removals: []time.Duration{second}},
		"a slow subdirectory":        {removals: []time.Duration{second, hour - second}, goesOn: true},
		"an outage":                  {[]time.Duration{second}, [][2]time.Duration{{2 * second, hour}}, true},
		"an outage of many requests": {[]time.Duration{second}, [][2]time.Duration{{2 * second, hour / 2}, {hour/2 + second, hour}}, true},
		"a pause after an outage":    {[]time.Duration{second}, [][2]time.Duration{{2 * second, hour / 2}}, false},
	} {
		var clock Clock
		top := &Listing{Version: 1}
		first, last := Chain{{Version: 1}, top}, Chain{{Version: 9, Begun: hour}, top}
		for i, at := range c.removals {
			clock.Removed(first, 1, uint64(2+i), at)
		}
		for _, outage := range c.outages {
			clock.Waited(outage[0], outage[1])
		}
		clock.Listed(last)
		if sweeps := maps.Collect(clock.Sweeps(last, 8)); (len(sweeps) == 1) != c.goesOn || top.Since != 2 {
			t.Errorf("%s: the sweeps are %v, since version %d", name, sweeps, top.Since)
		}
	}
}
