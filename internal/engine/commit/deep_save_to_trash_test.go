package commit_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// A save to the trash need not have its directory. Whether it is refused or taken, a request of 32 KiB
// must not make a commit that is too large to be sent to a follower or told to a watcher.
func TestASaveToTheTrashAtADeepPathMakesNoHugeCommit(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		before := a.Do("mkdir /d")
		save := &api.Patch{
			Path: "/d" + strings.Repeat("/x", 16<<10), ToTrash: true,
			Edits: []*api.Edit{{Content: &api.Edit_Data{Data: []byte("late")}}},
		}
		code := a.Send(WriteOf(&api.Op{Op: &api.Op_Patch{Patch: save}})).Code()
		for _, made := range a.Latest().Since(before) {
			if made.Size > api.MaxFrame {
				t.Errorf("a request of %d bytes (answered %q) made a commit of %d MiB, with %d changes", len(save.GetPath()), code, made.Size>>20, len(made.Changes))
			}
		}
		wantPaths(t, a, "/d")

		replayed := c.Start("b", commit.Options{})
		s := replayed.Latest()
		item, err := replayed.Log.TrashReader(t.Context()).Get(s.Trash, trash.ID{Version: before + 1})
		if err != nil || item.Path != save.GetPath() || item.Entry.Data != "late" {
			t.Errorf("it was answered %q, and the trash of another server has %+v: %v", code, item.Entry, err)
		}
	})
}
