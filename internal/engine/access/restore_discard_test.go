package access_test

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// Only an admin may discard an item of the trash. A write that restores one and then empties or removes it leaves no version with
// its bytes. So once the item is older than the history, that would be a discard, by a token that may not even delete.
func TestARestoreIsNoWayToDiscardAnItemOfTheTrash(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /p")
	for name, c := range map[string]struct{ rights, then string }{
		"emptied": {"rw:/p", "patch /p/emptied size=0 base=1000000"},
		"removed": {"rwd:/p", "rm /p/removed"},
	} {
		path := "/p/" + name
		// As with an item that was removed over a day ago, no version that is kept has it.
		l.prepare("put %s months-of-work; rm %[1]s -trash", path)
		id, h := l.trashID(path), l.holder(c.rights)
		l.denied("discarding it", failure(h.EmptyTrash(l.Context(), id)))

		restore := &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: id}}}
		t.Log(name, "in the write that restores it:", failure(h.Apply(l.Context(), restore, optest.Parse(c.then))))

		kept := false
		for item, err := range l.admin.ListTrash(l.Context(), client.TrashOptions{}) {
			l.ok(err)
			kept = kept || item.GetPath() == path && item.GetEntry().GetSize() > 0
		}
		for version := l.version(); version > 0; version-- {
			data, _, _ := l.admin.At(version).ReadFile(l.Context(), path)
			kept = kept || len(data) > 0
		}
		if !kept {
			t.Errorf("a token with %s has destroyed the item %s: it is neither in the trash nor in any version", c.rights, path)
		}
	}
}

func TestSkippingTheTrashTakesTheRightToWrite(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /p; put /p/rd x; put /p/wd x")
	for rights, want := range map[string]error{"rd": nil, "wd": client.ErrNotFound} {
		l.ok(failure(l.holder(rights+":/p").Remove(l.Context(), "/p/"+rights, client.RemoveOptions{SkipTrash: true})))
		if _, err := l.admin.FindTrash(l.Context(), "/p/"+rights); !errors.Is(err, want) {
			t.Errorf("after a token with %s has asked to skip the trash, a search of it gives %v", rights, err)
		}
	}
}
