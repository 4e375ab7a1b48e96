package client_test

import (
	"fmt"
	"os"
	"path/filepath"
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

func TestAClientWaitsForItsOwnTree(t *testing.T) {
	for name, test := range map[string]struct {
		configured []string
		denies     string
	}{
		"another tree at a retired address":    {configured: []string{"own"}},
		"another tree at a configured address": {configured: []string{"own", "other"}},
		"other keys at a retired address":      {configured: []string{"own"}, denies: "secret"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, "own", "other")
				own, other := s.servers["own"], s.servers["other"]
				own.identity, other.identity, other.denies = "t-0", "t-1", test.denies
				s.answer = func(a *actor, _ *api.Request) *api.Response {
					if a == other {
						t.Error("the other tree got a request")
					}
					return applied(11)
				}
				c := s.dial(func(config *client.Config) { config.Servers, config.Token = test.configured, "secret" })
				s.locked(func() { s.names, own.draining = []string{"own"}, true })
				_, err := mkdir(t.Context(), c)
				ok(t, err)
				s.locked(func() { own.frozen = true })
				time.AfterFunc(time.Minute, func() { s.locked(func() { own.frozen, own.draining = false, false }) })
				_, err = mkdir(within(t, time.Hour), c)
				ok(t, err)
			})
		})
	}
}

func TestACallEndsOnceNoKnownServerCanServeIt(t *testing.T) {
	for name, test := range map[string]struct {
		identity, denies string
		gone, newToken   bool
		want             api.Code
	}{
		"the tree was restored in its place":   {identity: "t-1", want: api.Code_DENIED},
		"a release before format 6 took over":  {identity: ofFormat5, want: api.Code_NEEDS_UPGRADE},
		"denied, and the servers then went":    {denies: "first", gone: true, want: api.Code_DENIED},
		"likewise, with a new token":           {denies: "first", gone: true, newToken: true, want: api.Code_DENIED},
		"a new token is tried without a pause": {denies: "first", newToken: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, "a", "b")
				a, b := s.servers["a"], s.servers["b"]
				a.identity, b.identity, b.denies = "t-0", test.identity, test.denies
				s.names = []string{"a"}
				s.inTurn(applied(11))
				file := filepath.Join(t.TempDir(), "token")
				ok(t, os.WriteFile(file, []byte("first"), 0o600))
				c := s.dial(func(config *client.Config) { config.TokenFile = file })
				s.servers["a"] = b
				a.server.Stop()
				time.Sleep(time.Hour)
				if test.gone {
					b.server.Stop()
					time.Sleep(2 * time.Minute)
				}
				if test.newToken {
					ok(t, os.WriteFile(file, []byte("second"), 0o600))
				}
				ctx := within(t, 2*time.Second)
				_, err := mkdir(ctx, c)
				wantCode(t, err, test.want)
				ok(t, ctx.Err())
			})
		})
	}
}
