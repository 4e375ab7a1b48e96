package client_test

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestAPinIsRenewedUntilItHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.inTurn(applied(11), failed(client.ErrDenied), applied(12), failed(client.ErrExpired))
		_, err := s.dial().Pin(t.Context(), 0)
		ok(t, err)
		time.Sleep(time.Hour)
		if writes := s.received(); len(writes) != 4 {
			t.Fatalf("want a pin taken and three renewals; got %v", writes)
		}
	})
}

func TestADirectoryThatIsReadSlowlyPinsItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		directory := found(7)
		directory.GetStats().GetFound()[0].Entry.Kind = api.Kind_DIRECTORY
		s.inTurn(directory, applied(11))
		s.list = func(_ *actor, _ *api.ListRequest, stream api.Tree_ListServer) error {
			return stream.Send(&api.Page{Version: 7, Entries: []*api.Entry{{Name: "f", Kind: api.Kind_FILE}}})
		}
		dir, err := s.dial().FS(t.Context()).Open("d")
		ok(t, err)
		_, err = dir.(fs.ReadDirFile).ReadDir(1)
		ok(t, err)
		time.Sleep(10 * time.Second)
		ok(t, dir.Close())
		writes := s.received()
		if len(writes) != 2 || writes[0].GetOps()[0].GetTakeLease().GetVersion() != 7 {
			t.Errorf("want a pin of version 7 and its drop; got %v", writes)
		}
	})
}

func TestAWriterOfAGivenVersionPinsItSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, "a")
		s.history = 24 * time.Hour
		s.answer = func(*actor, *api.Request) *api.Response { return applied(11) }
		c := s.dial()
		_, err := c.Mkdir(t.Context(), "/d", client.MkdirOptions{})
		ok(t, err)
		w := c.NewWriter(t.Context(), "/f", 7, 1, client.WriterOptions{})
		time.Sleep(10 * time.Second)
		ok(t, w.Close())
		writes := s.received()[1:]
		if len(writes) != 2 || writes[0].GetOps()[0].GetTakeLease().GetVersion() != 7 {
			t.Errorf("want a pin of version 7 and its drop; got %v", writes)
		}
	})
}
