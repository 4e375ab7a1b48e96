package conn

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
)

func TestClientsMoveToNewServersInProportion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 4000
		next := map[string]int{}
		for range clients {
			l, s := &link{servers: []string{"a", "b"}, running: []string{"a", "b"}}, &session{address: "a"}
			l.learn(s, &api.Hello{Servers: []string{"a", "b", "c", "d"}})
			time.Sleep(2 * moveDelay)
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

// Each server names only two others, which are as bad as itself.
func TestEveryServerGetsItsTurnWhateverTheHellosSay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := []string{"a", "b", "c", "d", "e", "good"}
		l, address := &link{servers: slices.Clone(all)}, "a"
		for range len(all) - 1 {
			i := slices.Index(all, address)
			l.learn(&session{address: address}, &api.Hello{Servers: []string{address, all[(i+1)%5], all[(i+3)%5]}})
			l.tryLast(address)
			address = l.after(address)
		}
		if address != "good" {
			t.Errorf("%s is tried twice before the last is tried once", address)
		}
	})
}

func TestAClientMayMoveBackToAServerThatHasRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, s := &link{servers: []string{"a", "b", "c"}}, &session{address: "b"}
		l.tryLast("a")
		l.current.Store(s)
		for l.destination != "a" {
			l.learn(s, &api.Hello{Servers: []string{"a", "b", "c"}, Absent: []string{"a"}})
			l.learn(s, &api.Hello{Servers: []string{"a", "b", "c"}})
			if len(l.left) > 0 {
				t.Fatal("it is still tried last")
			}
		}
		if next := l.after("b"); next != "a" {
			t.Errorf("the client would move to %s", next)
		}
	})
}

func TestServersThatLeftAreTriedLast(t *testing.T) {
	all := []string{"gone", "a", "down", "b"}
	l := &link{servers: slices.Clone(all), running: all}
	l.learn(&session{address: "a"}, &api.Hello{Servers: []string{"a", "b", "down"}, Absent: []string{"down"}})
	if want := []string{"a", "b", "gone", "down"}; !slices.Equal(l.servers, want) {
		t.Errorf("the order is %v, want %v", l.servers, want)
	}
}
