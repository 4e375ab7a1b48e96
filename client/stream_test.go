package client_test

import (
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var errBreak = &api.Error{Code: client.ErrUnavailable}

// names collects a word for each item, up to the first error.
func names[T any](items iter.Seq2[T, error], name func(T) string) (names []string, err error) {
	for item, err := range items {
		if err != nil {
			return names, err
		}
		names = append(names, name(item))
	}
	return names, nil
}

func wantNames(t testing.TB, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestLaggingReadsAskForWhatTheClientHasSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			if r.GetWrite() != nil {
				return outcome(7, client.ErrExists)
			}
			return found(r.GetStat().At.GetAtLeast() + 100)
		}
		c := s.dial()
		lagging := c.Lagging()
		_, _ = mkdir(t.Context(), c)
		for _, test := range []struct {
			view client.View
			want uint64
		}{{lagging, 107}, {lagging, 207}, {c.Fork().Lagging(), 100}} {
			if got, err := test.view.Version(t.Context()); got != test.want {
				t.Errorf("saw %d (%v), want %d", got, err, test.want)
			}
		}
	})
}

func TestListingResumesAtItsVersionWhenItsServerFreezes(t *testing.T) {
	for _, code := range []api.Code{api.Code_OK, client.ErrExpired} {
		synctest.Test(t, func(t *testing.T) {
			s := newStage(t, "a", "b")
			s.list = func(a *actor, r *api.ListRequest, stream api.Tree_ListServer) error {
				if a.name == "a" {
					_ = stream.Send(&api.Page{Version: 7, Entries: []*api.Entry{{Name: "x"}, {Name: "y"}}})
					s.locked(func() { a.frozen = true })
					<-stream.Context().Done()
					return errBreak
				}
				if r.At.GetNumber() != 7 || r.After != "y" || r.Limit != 3 {
					t.Errorf("resumed with %v", r)
				}
				if code != api.Code_OK {
					return &api.Error{Code: code}
				}
				return stream.Send(&api.Page{Version: 7, Entries: []*api.Entry{{Name: "z"}}})
			}
			got, err := names(s.dial().List(t.Context(), "/", client.ListOptions{Limit: 5}), client.Info.GetName)
			if wantCode(t, err, code); err == nil {
				wantNames(t, got, "x", "y", "z")
			}
		})
	}
}

func TestOnlyALongListingPinsItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11))
		s.list = func(_ *actor, _ *api.ListRequest, stream api.Tree_ListServer) error {
			return stream.Send(&api.Page{Version: 7})
		}
		c := s.dial(func(c *client.Config) { c.Timeout = time.Second })
		for _, reading := range []time.Duration{time.Second, 45 * time.Second} {
			for _, err := range c.Pages(t.Context(), "/", client.ListOptions{}) {
				ok(t, err)
				time.Sleep(reading)
			}
		}
		time.Sleep(time.Hour)
		w := s.received()
		if len(w) != 3 || w[0].Ops[0].GetTakeLease().GetVersion() != 7 || w[1].Ops[0].GetRenewLease() == nil ||
			w[2].Ops[0].GetDropLease().GetLease().GetVersion() != 11 {
			t.Fatalf("want a pin taken, renewed and dropped; got %v", w)
		}
	})
}

func TestDiffResumesWithoutRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		all, sent := []*api.Difference{{Path: "/x"}, {Path: "/y"}, {Path: "/z"}}, 0
		s.diff = func(_ *actor, r *api.DiffRequest, stream api.Tree_DiffServer) error {
			if sent++; sent > 1 && (r.From.GetNumber() != 3 || r.To.GetNumber() != 7) {
				t.Errorf("resumed with %v", r)
			}
			if err := stream.Send(&api.Differences{From: 3, To: 7, Differences: all[:sent]}); err != nil || sent < len(all) {
				return errBreak
			}
			return nil
		}
		c := s.dial()
		got, err := names(c.Diff(t.Context(), c.AtName("old"), c.View, "/"), (*client.Difference).GetPath)
		ok(t, err)
		wantNames(t, got, "/x", "/y", "/z")
	})
}

func TestWatchResumesAfterItsLastVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.watch = func(_ *actor, r *api.WatchRequest, stream api.Tree_WatchServer) error {
			switch r.After {
			case 0:
				_ = stream.Send(&api.Events{Through: 5})
				return errBreak
			case 5:
				return stream.Send(&api.Events{Through: 8, Events: []*api.Event{{Path: "/x"}}})
			case 8:
				_ = stream.Send(&api.Events{Through: 9, Events: []*api.Event{{Path: "/y"}}})
			}
			return &api.Error{Code: client.ErrExpired}
		}
		got, err := names(s.dial().Watch(t.Context(), "/", 0), (*client.Event).GetPath)
		wantCode(t, err, client.ErrExpired)
		wantNames(t, got, "/x", "/y")
	})
}

func TestTrashListingResumesWhereItHadLooked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.trash = func(req *api.ListTrashRequest, stream api.Tree_ListTrashServer) error {
			switch req.GetAfter() {
			case "":
				_ = stream.Send(&api.TrashItem{Id: "1", Path: "/x"})
			case "1":
				_ = stream.Send(&api.TrashItem{Id: "7"}) // It found nothing up to there.
			case "7":
				return stream.Send(&api.TrashItem{Id: "8", Path: "/y"})
			}
			return errBreak
		}
		got, err := names(s.dial().Trash(t.Context()), (*client.TrashItem).GetId)
		if err != nil {
			t.Fatal(err)
		}
		wantNames(t, got, "1", "8")
	})
}

func TestVersionListingThatBreaksIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		calls := 0
		s.versions = func(stream api.Tree_ListVersionsServer) error {
			calls++
			if calls > 1 {
				_ = stream.Send(&api.NamedVersion{Name: "x"})
			}
			return errBreak
		}
		got, err := names(s.dial().Versions(t.Context()), (*client.NamedVersion).GetName)
		wantCode(t, err, client.ErrUnavailable)
		wantNames(t, got, "x")
	})
}
