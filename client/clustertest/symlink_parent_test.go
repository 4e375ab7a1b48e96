package clustertest

import (
	"io/fs"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// After a symlink, ".." is the parent of where that leads, as on a mount.
func TestFSFollowsASymlinkBeforeTheDotsAfterIt(t *testing.T) {
	known.Bug(t)
	c, ctx := start(t), t.Context()
	put(t, c, "/genomes/38/index/x", "/genomes/38/ref.fa", "/ref.fa")
	must(t)(c.Begin().
		Symlink("/genomes/38/index", "/current", client.PutOptions{}).
		Symlink("current/../ref.fa", "/link", client.PutOptions{}).
		Commit(ctx))
	if data, err := fs.ReadFile(c.FS(ctx), "link"); err == nil && string(data) != "/genomes/38/ref.fa" {
		t.Fatalf("the link was taken to lead to %s", data)
	}
}
