package client_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// To empty a large trash takes hours. Its listing breaks, and goes on in a state that has what others have removed since.
func TestEmptyingTheTrashSparesWhatCameMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11))
		item := func(version uint64) *api.TrashItem { return &api.TrashItem{Id: api.TrashID(version, 0), Path: "/f"} }
		s.trash = func(req *api.ListTrashRequest, stream api.Tree_ListTrashServer) error {
			switch {
			case req.GetNewestFirst():
				_ = stream.Send(item(2))
				return stream.Send(item(1))
			case req.GetAfter() == "":
				_ = stream.Send(item(1))
				return errBreak
			}
			_ = stream.Send(item(2))
			return stream.Send(item(12))
		}
		if n, err := s.dial().EmptyAllTrash(t.Context()); n != 2 || err != nil {
			t.Errorf("the trash had 2 items, and %d were discarded: %v", n, err)
		}
	})
}

// A delete, file by file, was interrupted, and was run again two minutes later.
func TestARestoreCountsWhatAnEarlierRemovalLeavesInTheTrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		var items []*api.TrashItem
		for i, name := range []string{"/run/a", "/run/b", "/run/c", "/run"} {
			version, when := uint64(10+i), time.Now().Add(time.Duration(i/2)*2*time.Minute)
			entry := &api.Entry{Kind: api.Kind_FILE, Attached: 2}
			items = append(items, &api.TrashItem{Id: api.TrashID(version, 0), Version: version, TimeMs: when.UnixMilli(), Path: name, Entry: entry})
		}
		items[3].Entry.Kind = api.Kind_DIRECTORY
		s.trash = func(req *api.ListTrashRequest, stream api.Tree_ListTrashServer) error {
			order, direction := slices.All(items), 1
			if req.NewestFirst {
				order, direction = slices.Backward(items), -1
			}
			for _, item := range order {
				if item.TimeMs >= req.SinceMs && (req.After == "" || strings.Compare(item.Id, req.After) == direction) {
					_ = stream.Send(item)
				}
			}
			return nil
		}
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			if r.GetStat() == nil {
				return applied(20)
			}
			dir := &api.Found{Entry: &api.Entry{Kind: api.Kind_DIRECTORY}}
			return &api.Response{Response: &api.Response_Stats{Stats: &api.Stats{Found: slices.Repeat([]*api.Found{dir}, len(r.GetStat().Paths))}}}
		}
		done, err := s.dial().RestorePath(t.Context(), "/run", client.RestoreOptions{})
		if err != nil || done.Items != 2 || done.From != 11 || done.Older != (client.OlderItems{Items: 2, Version: 9}) {
			t.Errorf("got %+v, %v", done, err)
		}
	})
}
