package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/api"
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
