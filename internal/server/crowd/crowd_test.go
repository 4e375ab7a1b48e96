package crowd

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheDoor(t *testing.T) {
	ticks := int64(doorWait / doorTick)
	for _, c := range []struct {
		name               string
		sessions, arrivals int64
		delay              time.Duration
		admitted           int64
		slack              bool
	}{
		{"a few on a slow machine", crowdSize - 1, crowdSize, time.Second, crowdSize, false},
		{"a crowd that is borne", 5000, crowdSize + 100, 0, crowdSize + 100, true},
		{"a crowd that strains", 5000, 4000, time.Second, crowdSize + ticks, true},
		{"a rush", 0, 4000, 0, crowdSize + min(doorQueue, ticks*doorPerCore*2), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cr := Crowd{Cores: 2}
			cr.Sessions.Store(c.sessions)
			go cr.Watch(t.Context(), func() time.Duration { return c.delay })
			time.Sleep(3 * time.Second)
			var admitted atomic.Int64
			var all sync.WaitGroup
			start := time.Now()
			for range c.arrivals {
				all.Go(func() {
					if cr.Admit() {
						admitted.Add(1)
					}
				})
			}
			all.Wait()
			if admitted.Load() != c.admitted || time.Since(start) > doorWait {
				t.Errorf("%s: %d got in within %v, want %d", c.name, admitted.Load(), time.Since(start), c.admitted)
			}
			if (cr.Slack() > 0) != c.slack {
				t.Errorf("%s: the slack is %v", c.name, cr.Slack())
			}
			cr.Sessions.Store(0)
			time.Sleep(40 * time.Second)
			if cr.Slack() > 0 {
				t.Errorf("%s: the crowd has gone, but still counts", c.name)
			}
		})
	}
}
