package client_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

func TestWriteTellsWhatIsKnown(t *testing.T) {
	unavailable, unknown, overloaded := failed(client.ErrUnavailable), failed(client.ErrUnknown), failed(client.ErrOverloaded)
	for name, test := range map[string]struct {
		answers    []*api.Response
		code       api.Code
		version    uint64
		identities int // how many different writes the server sees
	}{
		"applied in the end":           {[]*api.Response{unavailable, unknown, overloaded, applied(11)}, api.Code_OK, 11, 1},
		"refused after doubt":          {[]*api.Response{unknown, outcome(12, client.ErrExists)}, client.ErrExists, 12, 1},
		"a version makes it final":     {[]*api.Response{outcome(12, client.ErrUnavailable), applied(13)}, client.ErrUnavailable, 12, 1},
		"no quorum":                    {[]*api.Response{unavailable}, client.ErrUnavailable, 0, 1},
		"always overloaded":            {[]*api.Response{overloaded}, client.ErrOverloaded, 0, 1},
		"doubt outlasts unavailable":   {[]*api.Response{unknown, unavailable}, client.ErrUnknown, 0, 1},
		"doubt outlasts a denial":      {[]*api.Response{unknown, failed(client.ErrDenied)}, client.ErrUnknown, 0, 1},
		"denied":                       {[]*api.Response{unavailable, failed(client.ErrDenied)}, client.ErrDenied, 0, 1},
		"never answered":               {[]*api.Response{nil}, client.ErrUnknown, 0, 1},
		"answered with nonsense":       {[]*api.Response{{}}, client.ErrUnknown, 0, 1},
		"stale is sent as a new write": {[]*api.Response{unavailable, stale(), applied(11)}, api.Code_OK, 11, 2},
		"stale after doubt is not":     {[]*api.Response{unknown, stale(), applied(11)}, client.ErrUnknown, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, "a", "b")
				s.inTurn(test.answers...)
				scripted := s.answer
				s.answer = func(a *actor, r *api.Request) *api.Response {
					s.version++ // a retry must not take this for its since
					return scripted(a, r)
				}
				version, err := mkdir(within(t, 5*time.Second), s.dial())
				wantCode(t, err, test.code)
				if n := identities(s.received()); version != test.version || n != test.identities {
					t.Fatalf("version %d as %d writes, want %d as %d", version, n, test.version, test.identities)
				}
			})
		})
	}
}

func identities(writes []*api.Write) int {
	type identity struct {
		client          string
		sequence, since uint64
	}
	seen := map[identity]bool{}
	for _, w := range writes {
		seen[identity{string(w.Client), w.Sequence, w.Since}] = true
	}
	return len(seen)
}

func TestWriteMovesToAnotherServer(t *testing.T) {
	for name, misbehave := range map[string]func(*actor) *api.Response{
		"dies":       func(a *actor) *api.Response { go a.server.Stop(); return nil },
		"freezes":    func(a *actor) *api.Response { a.frozen = true; return nil },
		"is cut off": func(*actor) *api.Response { return failed(client.ErrUnavailable) },
		"drains":     func(a *actor) *api.Response { a.draining = true; return failed(client.ErrOverloaded) },
	} {
		t.Run("when its own "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage(t, "a", "b")
				s.answer = func(a *actor, _ *api.Request) *api.Response {
					if a.name == "a" {
						return misbehave(a)
					}
					return applied(11)
				}
				c := s.dial(func(c *client.Config) { c.Servers = []string{"a"} }) // b is learnt from the hello
				_, err := mkdir(within(t, 1500*time.Millisecond), c)
				ok(t, err)
				if writes := s.received(); len(writes) < 2 || identities(writes) != 1 {
					t.Fatalf("sent as %v", writes)
				}
			})
		})
	}
}

func TestSlowServerThatAnswersPingsIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b")
		s.inTurn(nil)
		_, err := mkdir(within(t, time.Minute), s.dial())
		wantCode(t, err, client.ErrUnknown)
		s.locked(func() {
			if len(s.writes) != 1 || s.servers["b"].sessions != 0 {
				t.Errorf("%d attempts, %d sessions with b", len(s.writes), s.servers["b"].sessions)
			}
		})
	})
}

func TestNobodyMovesWhenAllServersAreBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b")
		var last string
		s.answer = func(a *actor, _ *api.Request) *api.Response { last = a.name; return applied(11) }
		c := s.dial()
		freeze := func(frozen bool) {
			s.locked(func() { s.servers["a"].frozen, s.servers["b"].frozen = frozen, frozen })
		}
		freeze(true)
		_, err := mkdir(within(t, time.Second), c)
		wantCode(t, err, client.ErrUnknown)
		freeze(false)
		for range 2 { // before and after the dial that is under way has ended
			_, err = mkdir(t.Context(), c)
			ok(t, err)
			time.Sleep(10 * time.Second)
		}
		s.locked(func() {
			if sessions := s.servers["a"].sessions; last != "a" || sessions != 1 || len(s.writes) != 3 {
				t.Errorf("%d attempts, the last at %s; %d sessions with a", len(s.writes), last, sessions)
			}
		})
	})
}

func TestNothingIsSentBeforeTheHello(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a", "b")
		s.inTurn(applied(11))
		s.servers["b"].frozen = true
		c := s.dial()
		s.servers["a"].server.Stop()
		synctest.Wait()
		_, err := mkdir(within(t, 5*time.Second), c)
		wantCode(t, err, client.ErrUnavailable)
		if !errors.Is(err, context.DeadlineExceeded) || len(s.received()) != 0 {
			t.Fatalf("%v, after %d attempts", err, len(s.received()))
		}
	})
}

func TestWriteInFlightOutlivesItsDeadlineBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		ctx := within(t, 100*time.Millisecond)
		s.answer = func(*actor, *api.Request) *api.Response {
			<-ctx.Done()
			time.Sleep(50 * time.Millisecond)
			return failed(client.ErrUnavailable)
		}
		_, err := mkdir(ctx, s.dial())
		wantCode(t, err, client.ErrUnavailable)
	})
}

func TestOverloadedCanBeReturnedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(failed(client.ErrOverloaded), applied(11))
		_, err := mkdir(t.Context(), s.dial(func(c *client.Config) { c.NoRetryOverloaded = true }))
		wantCode(t, err, client.ErrOverloaded)
	})
}

func TestAwaitedIsTheLowestOpenSequenceOfEachFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(nil, applied(11))
		c := s.dial()
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = mkdir(ctx, c) }()
		synctest.Wait()
		_, _ = mkdir(t.Context(), c)
		_, _ = mkdir(t.Context(), c.Fork())
		giveUp()
		synctest.Wait()
		_, _ = mkdir(t.Context(), c)

		writes := s.received()
		for i, want := range [][2]uint64{{1, 1}, {2, 1}, {1, 1}, {3, 3}} {
			if w := writes[i]; w.Sequence != want[0] || w.Awaited != want[1] || bytes.Equal(w.Client, writes[0].Client) == (i == 2) {
				t.Errorf("write %d is %v, want sequence and awaited %v", i, w, want)
			}
		}
	})
}

func TestWritesBeyondMaxInFlightWaitAndAreKnownNotToHaveHappened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extra = 100
		s := newStage(t, "a")
		s.inTurn(nil)
		c, ctx := s.dial(), within(t, time.Second)
		codes := make(chan api.Code)
		for range api.MaxInFlight + extra {
			go func() {
				_, err := mkdir(ctx, c)
				codes <- api.CodeOf(err)
			}()
		}
		count := map[api.Code]int{}
		for range api.MaxInFlight + extra {
			count[<-codes]++
		}
		if len(s.received()) != api.MaxInFlight || count[client.ErrUnknown] != api.MaxInFlight || count[client.ErrUnavailable] != extra {
			t.Fatalf("%d sent; outcomes %v", len(s.received()), count)
		}
	})
}

func TestLargeWritesTakeMoreSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(nil)
		c, data := s.dial(), make([]byte, api.MaxInline)
		for range 200 {
			go func() { _, _ = c.Put(t.Context(), "/f", data, client.PutOptions{}) }()
		}
		synctest.Wait()
		if got, want := len(s.received()), api.MaxInFlight/api.Slots(len(data)); got != want {
			t.Errorf("%d were sent, want %d", got, want)
		}
	})
}

func TestFailoverIsNoticedSoonAndCheaply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, failover = 100, 600 * time.Millisecond
		s := newStage(t, "a", "b")
		c, over := s.dial(), time.Now().Add(failover)
		s.answer = func(*actor, *api.Request) *api.Response {
			if time.Now().Before(over) {
				return failed(client.ErrUnavailable)
			}
			return applied(11)
		}
		ctx := within(t, failover+75*time.Millisecond)
		var group sync.WaitGroup
		for range writers {
			group.Go(func() {
				if _, err := mkdir(ctx, c.Fork()); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if n := len(s.received()); n > 8*writers {
			t.Errorf("%d attempts", n)
		}
	})
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(nil)
		c := s.dial()
		go func() { synctest.Wait(); _ = c.Close() }()
		_, err := mkdir(t.Context(), c)
		wantCode(t, err, client.ErrUnknown)
		_, err = mkdir(t.Context(), c)
		wantCode(t, err, client.ErrUnavailable)
	})
}

func BenchmarkWrite(b *testing.B) {
	s := newStage(b, "a")
	done := applied(11)
	s.answer = func(*actor, *api.Request) *api.Response { s.writes = s.writes[:0]; return done }
	c, data := s.dial(), make([]byte, 100)
	b.ReportAllocs()
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		for c := c.Fork(); pb.Next(); {
			if _, err := c.Put(b.Context(), "/projects/liver/runs/42/tasks/7/out.txt", data, client.PutOptions{}); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestErrorsMatchThoseOfPackageFS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		same := map[api.Code]error{
			client.ErrNotFound: fs.ErrNotExist, client.ErrExists: fs.ErrExist, client.ErrNotEmpty: fs.ErrExist,
			client.ErrDenied: fs.ErrPermission, client.ErrInvalid: fs.ErrInvalid, client.ErrConflict: nil,
		}
		for code, want := range same {
			s := newStage(t, "a")
			s.inTurn(outcome(11, code))
			_, err := mkdir(t.Context(), s.dial())
			for _, target := range []error{fs.ErrNotExist, fs.ErrExist, fs.ErrPermission, fs.ErrInvalid} {
				if errors.Is(err, target) != (target == want) {
					t.Errorf("errors.Is(%v, %v) is wrong", err, target)
				}
			}
		}
	})
}

func TestLaterWritesFollowAQueuedOneOnlyUntilItHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			if r.GetWrite().GetDescribe() {
				return nil
			}
			return applied(11)
		}
		c := s.dial()
		var ends []context.CancelFunc
		for range api.MaxAfter + 1 {
			ctx, cancel := context.WithCancel(t.Context())
			ends = append(ends, cancel)
			queued := make(chan struct{})
			go c.Internal().Conn.Do(ctx, conn.Request{Describe: true, Queued: func() { close(queued) }})
			<-queued
		}
		_, err := mkdir(within(t, time.Second), c)
		wantCode(t, err, client.ErrUnavailable) // It cannot name them all.
		for i, end := range ends {
			end()
			synctest.Wait()
			_, err := mkdir(t.Context(), c)
			writes := s.received()
			if after := writes[len(writes)-1].After; err != nil || len(after) != api.MaxAfter-i {
				t.Fatalf("once %d have ended, a write follows %v: %v", i+1, after, err)
			}
		}
	})
}

// Under another token the servers would take it for a new write, and might apply it twice.
func TestAWriteInDoubtIsNotRepeatedUnderANewToken(t *testing.T) {
	file := filepath.Join(t.TempDir(), "token")
	give := func(token string) {
		if err := os.WriteFile(file, []byte(token), 0o600); err != nil {
			t.Error(err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		give("old")
		c := s.dial(func(c *client.Config) { c.Token, c.TokenFile = "", file })
		give("new")
		s.inTurn(failed(client.ErrUnknown), failed(client.ErrDenied), applied(11))
		_, err := c.Mkdir(t.Context(), "/a", client.MkdirOptions{})
		wantCode(t, err, client.ErrUnknown)
		_, err = c.Mkdir(t.Context(), "/b", client.MkdirOptions{})
		wantCode(t, err, api.Code_OK)
	})
}

func TestRenewalsPassWritesThatWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11), applied(12), nil)
		c, data := s.dial(), make([]byte, api.MaxInline)
		ok(t, c.NewLock(client.Flock).Acquire(t.Context(), "/lock", client.LockOptions{}))
		for range 200 {
			go func() { _, _ = c.Put(t.Context(), "/f", data, client.PutOptions{}) }()
		}
		time.Sleep(7 * time.Second)
		if !slices.ContainsFunc(s.received(), func(w *api.Write) bool { return len(w.Ops) == 0 }) {
			t.Error("no renewal was sent")
		}
	})
}
