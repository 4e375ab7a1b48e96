package commit_test

import (
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A replica leaves reloading to its committer for as long as that one's epoch lasts.
func TestAnIdleCommitterNoticesThatItWasOutrun(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		leader := c.Lead("leader", commit.Options{})
		rival := c.Start("rival", commit.Options{Rival: true})
		rival.Do("mkdir /a")
		Checkpoint()
		version := leader.Do("mkdir /b")
		Checkpoint()
		if s := rival.Latest(); s.Base < version {
			t.Errorf("the rival's replica is still on checkpoint %d, and the newest is %d", s.Base, s.Checkpoint.Number)
		}
	})
}

// The trash outlasts history, so the version in which a server found an item may expire before the item does.
func TestRestoringTrashIsNotRefusedForTheAgeOfItsPreparation(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		removed := n.Do("rm -r /run seen=%d", n.Do("mkdir /run; put /run/f"))
		Checkpoint()
		s := n.Latest()
		item, err := n.Log.TrashReader(t.Context()).Get(s.Trash, trash.ID{Version: removed})
		if err != nil {
			t.Fatal(err)
		}
		restore := WriteOf(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: item.ID.String()}}})
		attempt := func(version, base uint64) *Call {
			external := &commit.ExternalSubtree{Entry: item.Entry.Append(nil), Version: version, Base: base}
			return n.SendRequest(&commit.Request{Write: restore, Externals: []*commit.ExternalSubtree{external}})
		}

		n.Do("mkdir /later")
		Checkpoint()
		now := n.Latest()
		horizon := commit.RowsOf(catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: now.Base}))
		wantCode(t, n.SendRequest(&commit.Request{Write: Write("mkdir /collected"), Amendment: &commit.Amendment{Change: horizon}}), api.Code_OK)

		wantCode(t, attempt(s.Number, s.Base), api.Code_UNAVAILABLE)
		wantCode(t, attempt(now.Number, now.Base), api.Code_OK)
		wantPaths(t, n, "/collected", "/later", "/run", "/run/f")
	})
}

func TestShortEpochsCheckpointToo(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		var n *Node
		for i := range 6 {
			n = c.Lead(fmt.Sprint("n", i), commit.Options{})
			n.Do("mkdir /%d", i)
			Pass(CheckpointEvery / 2)
		}
		if n.Latest().Checkpoint.Number == 1 {
			t.Error("nothing has been checkpointed")
		}
	})
}

func TestARivalThatLeadsCheckpointsWithoutBeingSentAnything(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		version := c.Lead("a", commit.Options{}).Do("mkdir /a")
		rival := c.Lead("b", commit.Options{Rival: true})
		if Checkpoint(); rival.Latest().Checkpoint.Number < version {
			t.Error("the tail is not checkpointed")
		}
	})
}
