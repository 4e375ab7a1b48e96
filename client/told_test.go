package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestALaggingReadIsNotOlderThanAnItemOfTheTrashOrANameThatWasListed(t *testing.T) {
	known.Bug(t)
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		var asked uint64
		s.answer = func(_ *actor, r *api.Request) *api.Response {
			asked = r.GetStat().GetAt().GetAtLeast()
			return found(max(asked, 10))
		}
		s.trash = func(_ *api.ListTrashRequest, stream api.Tree_ListTrashServer) error {
			return stream.Send(&api.TrashItem{Id: "1", Path: "/f", Version: 50})
		}
		s.versions = func(stream api.Tree_ListVersionsServer) error {
			return stream.Send(&api.NamedVersion{Name: "monday", Version: 60})
		}
		c := s.dial()
		wantAtLeast := func(version uint64, what string) {
			info, err := c.Lagging().Stat(t.Context(), "/f")
			if ok(t, err); info.Version < version {
				t.Errorf("the client was told of %s in version %d, and then read version %d", what, version, info.Version)
			}
		}
		item, err := c.FindTrash(t.Context(), "/f")
		ok(t, err)
		wantAtLeast(item.GetVersion(), "a removal")
		for named, err := range c.Versions(t.Context()) {
			ok(t, err)
			wantAtLeast(named.GetVersion(), "a name")
		}
	})
}
