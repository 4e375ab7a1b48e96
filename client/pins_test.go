package client_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// pinStage is a stage that keeps pins, and whose files are all of version 7.
type pinStage struct {
	*stage
	pinned  map[uint64]uint64 // by nonce
	refusal api.Code          // Unless it is OK, no pin is granted.
}

func newPinStage(t *testing.T) *pinStage {
	s := &pinStage{stage: newStage(t, "a"), pinned: map[uint64]uint64{}}
	s.history = 24 * time.Hour
	s.answer = func(_ *actor, r *api.Request) *api.Response {
		switch {
		case r.GetRead() != nil:
			return half(7, r.GetRead())
		case r.GetWrite() == nil:
			return found(7)
		}
		op := r.GetWrite().GetOps()[0]
		if renew := op.GetRenewLease(); renew != nil && s.pinned[renew.GetLease().GetNonce()] == 0 {
			return outcome(11, client.ErrExpired)
		}
		if take := op.GetTakeLease(); take != nil {
			if s.refusal != api.Code_OK {
				return outcome(11, s.refusal)
			}
			s.pinned[take.GetNonce()] = take.GetVersion()
		}
		delete(s.pinned, op.GetDropLease().GetLease().GetNonce())
		return applied(11)
	}
	return s
}

func (s *pinStage) wantPinned(want ...uint64) {
	s.t.Helper()
	var got []uint64
	s.locked(func() { got = slices.Collect(maps.Values(s.pinned)) })
	if !slices.Equal(got, want) {
		s.t.Errorf("%v are pinned, want %v", got, want)
	}
}

// holders are the ways to keep version 7.
var holders = map[string]func(*testing.T, *client.Client) (release func()){
	"Pin": func(t *testing.T, c *client.Client) func() {
		p, err := c.Pin(t.Context(), 7)
		ok(t, err)
		return func() { ok(t, p.Release(t.Context())) }
	},
	"Hold": func(t *testing.T, c *client.Client) func() {
		_, release, err := c.At(7).Hold(t.Context())
		ok(t, err)
		return release
	},
	"Open": openVersion7,
}

func openVersion7(t *testing.T, c *client.Client) (release func()) {
	f, err := c.At(7).Open(t.Context(), "/f")
	ok(t, err)
	return func() { ok(t, f.Close()) }
}

func TestAPinThatHasLapsedIsTakenAgain(t *testing.T) {
	lapses := map[string]func(s *pinStage, tokenFile string){
		"the client was away": func(s *pinStage, _ string) {
			s.locked(func() { s.servers["a"].frozen = true })
			time.Sleep(3 * time.Minute)
			s.locked(func() {
				s.servers["a"].frozen = false
				clear(s.pinned)
			})
		},
		"the token was changed": func(s *pinStage, tokenFile string) {
			ok(s.t, os.WriteFile(tokenFile, []byte("new"), 0o600))
			s.locked(func() {
				clear(s.pinned)
				usual := s.answer
				s.answer = func(*actor, *api.Request) *api.Response {
					s.answer = usual
					return failed(client.ErrDenied)
				}
			})
		},
	}
	for cause, lapse := range lapses {
		for name, hold := range holders {
			t.Run(cause+"/"+name, func(t *testing.T) {
				file := filepath.Join(t.TempDir(), "token")
				ok(t, os.WriteFile(file, []byte("old"), 0o600))
				synctest.Test(t, func(t *testing.T) {
					s := newPinStage(t)
					release := hold(t, s.dial(func(c *client.Config) { c.TokenFile = file }))
					time.Sleep(10 * time.Second)
					lapse(s, file)
					time.Sleep(time.Minute)
					s.wantPinned(7)
					release()
					s.wantPinned()
				})
			})
		}
	}
}

func TestAPinDoesNotLapseBetweenTwoHolders(t *testing.T) {
	for name, hold := range holders {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newPinStage(t)
				c := s.dial()
				release := hold(t, c)
				time.Sleep(10 * time.Second)
				s.locked(func() { s.refusal = client.ErrExpired })
				closeFile := openVersion7(t, c)
				release()
				time.Sleep(time.Hour)
				s.wantPinned(7)
				closeFile()
				s.wantPinned()
			})
		})
	}
}

func TestOpenFilesOfOneVersionShareAPin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newPinStage(t)
		c := s.dial()
		for range 10 {
			defer openVersion7(t, c)()
		}
		time.Sleep(10 * time.Second)
		s.wantPinned(7)
	})
}

func TestBriefReadsThatOverlapArePinnedLikeALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newPinStage(t)
		c := s.dial()
		release := openVersion7(t, c)
		for range 10 {
			time.Sleep(time.Second)
			next := openVersion7(t, c)
			release()
			release = next
		}
		s.wantPinned(7)
		release()
	})
}

func TestAPinThatWasRefusedIsAskedForAgain(t *testing.T) {
	for _, refusal := range []api.Code{client.ErrOverQuota, api.Code_NEEDS_UPGRADE} {
		synctest.Test(t, func(t *testing.T) {
			s := newPinStage(t)
			s.refusal = refusal
			defer openVersion7(t, s.dial())()
			time.Sleep(10 * time.Second)
			s.locked(func() { s.refusal = api.Code_OK })
			time.Sleep(time.Minute)
			s.wantPinned(7)
		})
	}
}

func TestAWritersVersionIsPinnedOnceTheHistoryIsShortened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newPinStage(t)
		usual := s.answer
		s.answer = func(a *actor, r *api.Request) *api.Response {
			response := usual(a, r)
			if stats := response.GetStats(); stats != nil {
				stats.Found[0].Entry.Kind = api.Kind_FILE
			}
			return response
		}
		c := s.dial()
		w, err := c.OpenWriter(t.Context(), "/f", client.WriterOptions{})
		ok(t, err)
		defer w.Close()
		time.Sleep(time.Minute)
		s.wantPinned()
		s.locked(func() { s.history = 10 * time.Minute })
		_, err = c.Stat(t.Context(), "/f") // The next answer tells of it.
		ok(t, err)
		time.Sleep(time.Minute)
		s.wantPinned(7)
	})
}
