package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestARestoreMakesAPrivateDirectoryAsItWas(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	ways := map[string]func(tx *client.Tx, top, private string){
		"removed": func(tx *client.Tx, _, private string) { tx.Remove(private, client.RemoveOptions{}) },
		"removed-without-trash": func(tx *client.Tx, _, private string) {
			tx.Remove(private, client.RemoveOptions{SkipTrash: true})
		},
		"removed-with-its-parent": func(tx *client.Tx, top, _ string) { tx.RemoveAll(top, client.Guarded{Force: true}) },
		"moved":                   func(tx *client.Tx, top, private string) { tx.Move(private, top+"/moved", client.MoveOptions{}) },
	}
	owned := client.Metadata{
		Mode:  new(uint32(0o2750)),
		Attrs: map[string][]byte{api.UIDAttr: []byte("7"), api.GIDAttr: []byte("8")},
	}
	for name, takeAway := range ways {
		for _, by := range []string{"path", "id"} {
			top := "/" + name + "-" + by
			private, file := top+"/private", top+"/private/secret"
			must(t)(c.Mkdir(ctx, private, client.MkdirOptions{Parents: true, Metadata: owned}))
			must(t)(c.Put(ctx, file, []byte("secret"), client.PutOptions{}))
			must(t)(c.Remove(ctx, file, client.RemoveOptions{}))
			tx := c.Begin()
			takeAway(tx, top, private)
			must(t)(tx.Commit(ctx))

			item, err := c.FindTrash(ctx, file)
			ok(t, err)
			if by == "id" {
				must(t)(c.RestoreWithParents(ctx, item.Id, ""))
			} else {
				ok(t, second(c.RestorePath(ctx, file, client.RestoreOptions{})))
			}
			dir, err := c.Stat(ctx, private)
			ok(t, err)
			if dir.Mode != *owned.Mode || string(dir.Attrs[api.UIDAttr]) != "7" ||
				string(dir.Attrs[api.GIDAttr]) != "8" {
				t.Errorf("%s came back with mode %o and %s", private, dir.Mode, dir.Attrs)
			}
		}
	}
}
