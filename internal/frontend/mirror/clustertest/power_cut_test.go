package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A file system may store a new name before the contents of its file.
func TestACopyThatHasItsNameIsWholeAfterAPowerCut(t *testing.T) {
	tree, ctx, disk := servertest.Start(t, 1).Client(), t.Context(), durabletest.New(t)
	if _, err := tree.Put(ctx, "/run/reads", []byte("ACGT"), client.PutOptions{Parents: true}); err != nil {
		t.Fatal(err)
	}
	getter := mirror.Getter{Merge: true, View: tree.View, Progress: new(mirror.Progress)}
	if err := getter.File(ctx, "/run/reads", filepath.Join(disk.Dir, "one")); err != nil {
		t.Fatal(err)
	}
	if err := getter.Tree(ctx, "/run", disk.Dir); err != nil {
		t.Fatal(err)
	}
	if err := durable.SyncDir(disk.Dir); err != nil {
		t.Fatal(err)
	}
	survivors := disk.PowerCut()
	for _, name := range []string{"one", "reads"} {
		if data, err := os.ReadFile(filepath.Join(survivors, name)); string(data) != "ACGT" {
			t.Errorf("%s has %q (%v)", name, data, err)
		}
	}
}
