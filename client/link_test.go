package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestClientsMoveToNewServersInProportion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 4000
		next := map[string]int{}
		for range clients {
			l, s := &link{servers: []string{"a", "b"}}, &session{address: "a"}
			l.learn(s, []string{"a", "b", "c", "d"})
			time.Sleep(2 * settleFor)
			if synctest.Wait(); s.shunned {
				next[l.after(s.address)]++
			}
		}
		near := func(n int) bool { return n > clients/5 && n < clients*3/10 } // seven deviations either way
		if len(next) != 2 || !near(next["c"]) || !near(next["d"]) {
			t.Errorf("of %d clients, these moved: %v", clients, next)
		}
	})
}
