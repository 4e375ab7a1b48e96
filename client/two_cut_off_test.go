package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A server that is cut off from the others still says hello, and names all that it last knew to be running.
func TestAClientGetsPastTwoServersThatAreCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c", "d", "e")
		cutOff := map[string]bool{} // These are the first two that the client tries.
		s.answer = func(a *actor, _ *api.Request) *api.Response {
			if len(cutOff) < 2 {
				cutOff[a.name] = true
			}
			if cutOff[a.name] {
				return failed(api.Code_UNAVAILABLE)
			}
			return applied(11)
		}
		c := s.dial(func(config *client.Config) { config.InOrder = false })
		_, err := mkdir(within(t, 8*time.Second), c) // A lock lasts that long.
		if err != nil {
			s.locked(func() {
				for _, name := range s.names {
					t.Logf("%s had %d sessions", name, s.servers[name].sessions)
				}
			})
		}
		ok(t, err)
	})
}

// A large cluster spares its members. They are all that can serve if the other servers are cut off from them.
func TestAClientGetsToASparedServerIfNoOtherWillDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c", "d", "e")
		s.spared = []string{"d", "e"}
		s.answer = func(a *actor, _ *api.Request) *api.Response {
			if slices.Contains(s.spared, a.name) {
				return applied(11)
			}
			return failed(api.Code_UNAVAILABLE)
		}
		c := s.dial(func(config *client.Config) { config.Servers, config.InOrder = []string{"a"}, false })
		_, err := mkdir(within(t, 20*time.Second), c)
		ok(t, err)
	})
}

// To go round the others again and again would cost the client its locks.
func TestAClientStaysAWhileWithASparedServerIfNoOtherWillDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b", "c", "d", "e", "f")
		s.spared = []string{"f"}
		healed, last := false, ""
		s.answer = func(a *actor, _ *api.Request) *api.Response {
			last = a.name
			if healed || a.name == "f" {
				return applied(11)
			}
			return failed(api.Code_UNAVAILABLE)
		}
		c := s.dial(func(config *client.Config) { config.Servers, config.InOrder = []string{"a"}, false })
		_, err := mkdir(within(t, 8*time.Second), c)
		ok(t, err)
		for range 30 {
			time.Sleep(time.Second)
			_, err = mkdir(within(t, time.Second), c)
			ok(t, err)
		}

		s.locked(func() { healed = true })
		time.Sleep(time.Minute)
		_, err = mkdir(within(t, time.Second), c)
		ok(t, err)
		s.locked(func() {
			if last == "f" {
				t.Error("the client has stayed with the spared server for good")
			}
		})
	})
}
