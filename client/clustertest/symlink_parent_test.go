package clustertest

import (
	"io/fs"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// After a symlink, ".." is the parent of where that leads, as on a mount.
func TestFSFollowsASymlinkBeforeTheDotsAfterIt(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/genomes/38/index/x", "/genomes/38/ref.fa", "/ref.fa")
	must(t)(c.Begin().
		Symlink("/genomes/38/index", "/current", client.PutOptions{}).
		Symlink("current/../ref.fa", "/link", client.PutOptions{}).
		Symlink("/current/../../38/./index/../ref.fa", "/genomes/twice", client.PutOptions{}).
		Symlink("../../../current/..", "/genomes/38/home", client.PutOptions{}).
		Symlink("missing/../ref.fa", "/through-nothing", client.PutOptions{}).
		Symlink("link/../ref.fa", "/through-a-file", client.PutOptions{}).
		Symlink("loop/../loop", "/loop", client.PutOptions{}).
		Commit(ctx))
	for _, name := range []string{"link", "genomes/twice", "genomes/38/home/ref.fa", "genomes/38/home/home/ref.fa"} {
		if data, err := fs.ReadFile(c.FS(ctx), name); err != nil || string(data) != "/genomes/38/ref.fa" {
			t.Errorf("%s was taken to lead to %q: %v", name, data, err)
		}
	}
	for _, name := range []string{"through-nothing", "through-a-file", "loop"} {
		if data, err := fs.ReadFile(c.FS(ctx), name); err == nil {
			t.Errorf("%s was taken to lead to %q", name, data)
		}
	}
	if info, err := fs.Lstat(c.FS(ctx), "genomes/38/home/home"); err != nil || info.Mode().Type() != fs.ModeSymlink {
		t.Errorf("the last symlink was followed: %v, %v", info, err)
	}
}
