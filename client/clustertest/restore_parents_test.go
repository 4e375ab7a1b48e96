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

func TestARestoreFillsNoDirectoryThatIsMoreOpenThanItWas(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	for top, modes := range map[string]struct {
		above, was, is uint32
		want           api.Code
	}{
		"/opened":     {0o755, 0o700, 0o755, client.ErrExists},
		"/as-it-was":  {0o755, 0o700, 0o700, api.Code_OK},
		"/shut-above": {0o2770, 0o2770, 0o2755, api.Code_OK},
	} {
		run := top + "/run"
		must(t)(c.Mkdir(ctx, top, client.MkdirOptions{Metadata: client.Metadata{Mode: &modes.above}}))
		must(t)(c.Mkdir(ctx, run, client.MkdirOptions{Metadata: client.Metadata{Mode: &modes.was}}))
		put(t, c, run+"/secret", run+"/deep/secret")
		for _, name := range []string{"/secret", "/deep/secret", "/deep", ""} {
			must(t)(c.Remove(ctx, run+name, client.RemoveOptions{}))
		}
		must(t)(c.Mkdir(ctx, run, client.MkdirOptions{Metadata: client.Metadata{Mode: &modes.is}}))
		for _, from := range []string{run + "/secret", run} {
			if _, err := c.RestorePath(ctx, from, client.RestoreOptions{}); api.CodeOf(err) != modes.want {
				t.Errorf("the restore of %s gave %v", from, err)
			}
		}
		if dir, err := c.Stat(ctx, run); err != nil || modes.want != api.Code_OK && dir.Files > 0 {
			t.Errorf("%s has %d files: %v", run, dir.GetFiles(), err)
		}
	}
}

func TestNothingPrivateOrUnfinishedComesOutOfADirectoryThatWasRolledBack(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	before := put(t, c, "/run/sub/old")
	must(t)(c.Update(ctx, "/run/sub", client.Metadata{Mode: new(uint32(0o700))}))
	put(t, c, "/run/sub/secret", "/run/logs/open", "/run/plain")
	must(t)(c.Begin().Patch(&api.Patch{Path: "/run/logs/open", Save: &api.Save{Writer: 1, Number: 1}}).Commit(ctx))
	must(t)(c.Restore(ctx, c.At(before), "/run", client.Guarded{Force: true}))
	for path, want := range map[string]api.Code{
		"/run/sub/secret": client.ErrExists, "/run/logs/open": client.ErrNotFound, "/run/logs": client.ErrNotFound, "/run/plain": api.Code_OK,
	} {
		if _, err := c.RestorePath(ctx, path, client.RestoreOptions{}); api.CodeOf(err) != want {
			t.Errorf("the restore of %s gave %v", path, err)
		}
	}
}
