package replica

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const limit = 1 << 30

func TestTheVersionCacheHoldsManyLightVersionsOrOneHeavyOne(t *testing.T) {
	for weight, want := range map[int]int{0: maxOpened, limit / 20: 20, limit: 1, 2 * limit: 1} {
		s := newVersionCache(limit)
		for number := range uint64(100) {
			s.keep(&commitlog.Version{Number: number, TailWeight: weight})
		}
		if len(s.opened) != want || s.nearest(99).Number != 99 {
			t.Errorf("it holds %d versions of %d bytes; want the last %d", len(s.opened), weight, want)
		}
	}
}

func TestHeavyVersionsAreRebuiltInTurnAndLightOnesPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heavy = 2 * maxBuilders
		s, begun, finish := newVersionCache(limit), make(chan uint64, heavy), make(chan struct{})
		s.keep(&commitlog.Version{Number: 100, TailWeight: limit / 2})
		rebuild := func(number uint64, weight int, replay func()) {
			_, err := s.rebuild(t.Context(), func(admit func(int) error) (*commitlog.Version, error) {
				if err := admit(weight); err != nil {
					return nil, err
				}
				replay()
				return &commitlog.Version{Number: number, TailWeight: weight}, nil
			})
			if err != nil {
				t.Error(err)
			}
		}
		var readers sync.WaitGroup
		for number := range uint64(heavy) {
			readers.Go(func() {
				rebuild(number, limit*2/3, func() {
					begun <- number
					<-finish
				})
			})
		}
		for round := range heavy {
			synctest.Wait()
			if held := slices.ContainsFunc(s.opened, func(o opened) bool { return o.TailWeight > 1000 }); held || len(begun) != round+1 {
				t.Errorf("%d have begun after %d have ended, and a heavy one is held: %v", len(begun), round, held)
			}
			rebuild(200, 1000, func() {})
			finish <- struct{}{}
		}
		readers.Wait()
	})
}
