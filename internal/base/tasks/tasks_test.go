package tasks

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLanesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, begin := NewPool(1), make(chan struct{})
		var storm, other Lane
		var order []int
		p.Run(&storm, func() { <-begin })
		synctest.Wait()
		for i := range 4 {
			p.Run(&storm, func() { order = append(order, i) })
		}
		p.Run(&other, func() { order = append(order, 10) })
		p.Run(&other, func() { order = append(order, 11) })
		close(begin)
		synctest.Wait()
		if want := []int{0, 10, 1, 11, 2, 3}; !slices.Equal(order, want) {
			t.Errorf("got %v, want %v", order, want)
		}
	})
}

func TestABlockedTaskHoldsNoOtherUp(t *testing.T) {
	for says, within := range map[bool]time.Duration{true: 0, false: 2 * stallAfter} {
		synctest.Test(t, func(t *testing.T) {
			p, start, done := NewPool(1), time.Now(), make(chan struct{})
			var l Lane
			p.Run(&l, func() {
				if says {
					p.Blocking()
				}
				<-done
			})
			p.Run(&l, func() { close(done) })
			<-done
			if took := time.Since(start); took > within {
				t.Errorf("the second task waited %v, want %v at most", took, within)
			}
		})
	}
}

func TestNoWakeIsLost(t *testing.T) {
	for _, lane := range []*Lane{nil, new(Lane)} {
		synctest.Test(t, func(t *testing.T) {
			const wakers, each, rest = 4, 2000, 3 * time.Millisecond
			var sent atomic.Int64
			var seen, steps int64
			var free time.Time
			task := NewPool(4).NewTask(lane, func() time.Duration {
				if time.Now().Before(free) {
					t.Error("a step began during a rest")
				}
				seen = sent.Load()
				steps++
				free = time.Now().Add(time.Duration(steps%2) * rest)
				return time.Until(free)
			})
			var all sync.WaitGroup
			for range wakers {
				all.Go(func() {
					for i := range each {
						time.Sleep(time.Duration(i%10/9) * time.Millisecond)
						sent.Add(1)
						task.Wake()
					}
				})
			}
			all.Wait()
			time.Sleep(rest)
			synctest.Wait()
			if seen != wakers*each {
				t.Errorf("the last step saw %d of %d", seen, wakers*each)
			}
		})
	}
}
