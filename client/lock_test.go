package client_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestALockThatARecoveryUndidIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		var undone uint64
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			if slices.Contains(r.GetWrite().GetFence().GetLockedIn(), undone) {
				return outcome(s.version, api.Code_FENCED)
			}
			s.version++
			return applied(s.version)
		}
		c := s.dial()
		for range 100 {
			ok(t, c.NewLock(client.Flock).Acquire(t.Context(), "/f", client.LockOptions{Shared: true}))
		}
		s.locked(func() { undone = s.version })
		_, err := mkdir(t.Context(), c)
		wantCode(t, err, client.ErrFenced)
		if sent := s.received(); len(sent[len(sent)-1].GetFence().GetLockedIn()) != 1 {
			t.Error("the fence grows with each lock")
		}
	})
}

func TestNoCallOfALockWaitsBeyondItsContextForAnother(t *testing.T) {
	for name, release := range map[string]func(*client.Lock, context.Context) error{
		"Close":   (*client.Lock).Close,
		"Release": func(l *client.Lock, ctx context.Context) error { return l.Release(ctx, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, "a")
				s.inTurn(applied(11))
				l := s.dial().NewLock(client.Fcntl)
				ok(t, l.Acquire(t.Context(), "/f", client.LockOptions{Length: 1}))
				s.locked(func() { s.inTurn(failed(api.Code_UNAVAILABLE)) })
				later, granted := client.LockOptions{Offset: 5, Length: 1}, make(chan error)
				go func() { granted <- l.Acquire(t.Context(), "/f", later) }()
				time.AfterFunc(time.Minute, func() { s.locked(func() { s.inTurn(applied(12)) }) })
				synctest.Wait()

				began := time.Now()
				l.Fence().Close()
				wantCode(t, release(l, within(t, time.Second)), client.ErrUnavailable)
				if took := time.Since(began); took > time.Second || len(l.Held()) > 0 {
					t.Fatalf("after %v it holds %v", took, l.Held())
				}

				ok(t, <-granted)
				time.Sleep(time.Minute)
				locks := slices.DeleteFunc(slices.Clone(s.received()), func(w *api.Write) bool { return len(w.GetOps()) == 0 })
				for _, ranges := range [][]*api.LockRange{l.Held(), locks[len(locks)-1].GetOps()[0].GetLock().GetRanges()} {
					if len(ranges) != 1 || ranges[0].GetFirst() != later.Offset {
						t.Errorf("the owner or the servers have %v, want only the range that was granted last", ranges)
					}
				}
			})
		})
	}
}

func TestAReleaseWaitsForAChangeThatIsStillLooking(t *testing.T) {
	look := client.Guarded{LookFirst: true}
	for name, change := range map[string]func(context.Context, *client.Client) (uint64, error){
		"RemoveAll": func(ctx context.Context, c *client.Client) (uint64, error) { return c.RemoveAll(ctx, "/d", look) },
		"Restore": func(ctx context.Context, c *client.Client) (uint64, error) {
			return c.Restore(ctx, c.At(2), "/d", look)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, "a")
				s.answer = func(_ *actor, r *api.Request) *api.Response {
					if r.GetWrite() == nil {
						return &api.Response{Response: &api.Response_Error{Error: &api.Error{Code: client.ErrUnavailable}}}
					}
					return applied(11)
				}
				c := s.dial()
				l := c.NewLock(client.Flock)
				ok(t, l.Acquire(t.Context(), "/f", client.LockOptions{}))
				go func() { _, _ = change(t.Context(), c) }()
				synctest.Wait()
				wantCode(t, l.Release(within(t, time.Second), 0, 0), client.ErrUnavailable)
			})
		})
	}
}

// Servers forget the outcome of a commit in doubt once its client has gone on to a later write.
func TestUpkeepInTheBackgroundTakesNoSequenceOfItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11))
		c := s.dial()
		l := c.NewLock(client.Flock)
		_, err := c.Pin(t.Context(), 0)
		ok(t, errors.Join(err, l.Acquire(t.Context(), "/f", client.LockOptions{}), l.Close(t.Context())))
		own := s.received()
		time.Sleep(time.Minute)
		upkeep := s.received()[len(own):]
		if len(upkeep) == 0 || slices.ContainsFunc(upkeep, func(w *api.Write) bool { return bytes.Equal(w.GetClient(), own[0].GetClient()) }) {
			t.Errorf("client %x has sent %v", own[0].GetClient(), upkeep)
		}
	})
}
