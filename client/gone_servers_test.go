package client_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// dialAmongGone returns a client of the servers a, b and c that still knows twelve others. No hello names those, and they are silent.
func dialAmongGone(t *testing.T, answer func(*actor) *api.Response) (*stage, *client.Client) {
	all := []string{"a", "b", "c"}
	for i := range 12 {
		all = append(all, fmt.Sprint("gone", i))
	}
	s := newStage(t, all...)
	s.answer = func(a *actor, _ *api.Request) *api.Response { return answer(a) }
	s.names = all[:3]
	for _, name := range all[3:] {
		s.servers[name].frozen = true
	}
	return s, s.dial(func(config *client.Config) { config.Servers, config.InOrder = all, false })
}

// During an election the client leaves one server after another, and the last is the one that is cut off.
// Its locks would not last while it waited for each server that has gone.
func TestAClientGetsBackToAServerThatItHasLeftHoweverManyHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var met []string
		_, c := dialAmongGone(t, func(a *actor) *api.Response {
			if !slices.Contains(met, a.name) {
				met = append(met, a.name)
			}
			if len(met) < 3 || a.name == met[2] {
				return failed(api.Code_UNAVAILABLE)
			}
			return applied(11)
		})
		_, err := mkdir(within(t, 7*time.Second), c)
		ok(t, err)
	})
}

func TestAClientGetsToAServerThatNoneNamesHoweverManyHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const good = "gone7"
		s, c := dialAmongGone(t, func(a *actor) *api.Response {
			if a.name == good {
				return applied(11)
			}
			return failed(api.Code_UNAVAILABLE)
		})
		s.locked(func() { s.servers[good].frozen = false })
		_, err := mkdir(within(t, 30*time.Second), c)
		ok(t, err)
	})
}
