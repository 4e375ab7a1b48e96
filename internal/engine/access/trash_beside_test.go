package access_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// If the path of a patch to the trash is taken, the file gets a longer name. For the token's own path, that lies outside its rights.
func TestAPatchToTheTrashStaysWithinItsTokensPath(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	l.prepare("mkdir /projects/liver -p; quota /projects/liver bytes=1")
	parent, err := l.admin.Stat(l.Context(), "/projects")
	l.ok(err)

	edit := &api.Edit{Content: &api.Edit_Data{Data: []byte("planted")}}
	patch := &api.Patch{Path: "/projects/liver", ToTrash: true, Edits: []*api.Edit{edit}}
	t.Log("the patch is answered:", failure(l.holder("w:/projects/liver").Apply(l.Context(), &api.Op{Op: &api.Op_Patch{Patch: patch}})))

	for item, err := range l.admin.ListTrash(l.Context(), client.TrashOptions{}) {
		l.ok(err)
		if !api.Within(item.GetPath(), "/projects/liver") {
			t.Errorf("the token has put %s in the trash, with %d bytes", item.GetPath(), item.GetEntry().GetSize())
		}
	}
	now, err := l.admin.Stat(l.Context(), "/projects")
	l.ok(err)
	if now.GetMtimeNs() != parent.GetMtimeNs() {
		t.Error("the token has modified /projects")
	}
}
