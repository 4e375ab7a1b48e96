package commit_test

import (
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/commit"
	. "github.com/coppicefs/coppice/internal/commit/committest"
)

// A replica leaves rebasing to its committer for as long as that one's term lasts.
func TestAnIdleCommitterNoticesThatItWasOutrun(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		leader := c.Lead("leader", commit.Options{})
		rival := c.Start("rival", commit.Options{Rival: true})
		rival.Do("mkdir /a")
		Fold()
		version := leader.Do("mkdir /b")
		Fold()
		if s := rival.Latest(); s.Base < version {
			t.Errorf("the rival's replica is still on fold %d, and the newest is %d", s.Base, s.Fold.Number)
		}
	})
}

// The trash outlasts history, so the version in which a server found an item may expire before the item does.
func TestRestoringTrashIsNotRefusedForTheAgeOfItsPreparation(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("rm -r /run seen=%d", n.Do("mkdir /run; put /run/f"))
		Fold()
		s := n.Latest()
		item, err := books.Trash.First(n.Log.Books(t.Context(), s), "")
		if err != nil {
			t.Fatal(err)
		}
		restore := WriteOf(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: item.Key}}})
		attempt := func(version, base uint64) *Call {
			graft := &commit.Graft{Entry: item.Entry.Append(nil), Version: version, Base: base}
			return n.SendRequest(&commit.Request{Write: restore, Grafts: []*commit.Graft{graft}})
		}

		n.Do("mkdir /later")
		Fold()
		now := n.Latest()
		horizon := commit.RowsOf(books.Settings.Set(books.HorizonKey, &books.Setting{Value: now.Base}))
		wantCode(t, n.SendRequest(&commit.Request{Write: Write("mkdir /collected"), Amendment: &commit.Amendment{Change: horizon}}), api.Code_OK)

		wantCode(t, attempt(s.Number, s.Base), api.Code_UNAVAILABLE)
		wantCode(t, attempt(now.Number, now.Base), api.Code_OK)
		wantPaths(t, n, "/collected", "/later", "/run", "/run/f")
	})
}

func TestShortTermsFoldToo(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		var n *Node
		for i := range 6 {
			n = c.Lead(fmt.Sprint("n", i), commit.Options{})
			n.Do("mkdir /%d", i)
			Pass(FoldEvery / 2)
		}
		if n.Latest().Fold.Number == 1 {
			t.Error("nothing has been folded")
		}
	})
}

func TestARivalThatLeadsFoldsWithoutBeingSentAnything(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		version := c.Lead("a", commit.Options{}).Do("mkdir /a")
		rival := c.Lead("b", commit.Options{Rival: true})
		if Fold(); rival.Latest().Fold.Number < version {
			t.Error("the tail is not folded")
		}
	})
}
