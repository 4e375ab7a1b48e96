package client_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
)

func TestOneRequestAtATimeIsNeverPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.pace = api.MaxPace
		s.inTurn(found(10))
		c, start := s.dial(), time.Now()
		for range 10 {
			_, err := c.Stat(t.Context(), "/f")
			ok(t, err)
		}
		if waited := time.Since(start); waited != 0 {
			t.Errorf("it waited for %v of simulated time", waited)
		}
	})
}

func TestRequestsGatherWhileAnotherIsUnderWay(t *testing.T) {
	for _, asked := range []time.Duration{api.MaxPace, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a")
			s.pace = asked
			s.answer = func(_ *actor, r *api.Request) *api.Response {
				if r.GetWrite() != nil {
					return nil
				}
				return found(10)
			}
			c := s.dial()
			var wg sync.WaitGroup
			wg.Go(func() { _, _ = mkdir(within(t, 4*api.MaxPace), c) })
			synctest.Wait()
			var before int
			s.locked(func() { before = s.frames })
			for range 6 {
				wg.Go(func() { _, _ = c.Stat(t.Context(), "/f") })
				time.Sleep(api.MaxPace / 6)
			}
			synctest.Wait()
			s.locked(func() {
				if frames := s.frames - before; frames != 2 {
					t.Errorf("asked for a pace of %v, it sent %d frames; want one at once, and one for the other five", asked, frames)
				}
			})
			wg.Wait()
		})
	}
}
