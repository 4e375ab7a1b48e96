package clustertest

import (
	"errors"
	"testing"
	"time"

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

func TestARestoreFillsADirectoryThatItsOwnerHasOpened(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	put(t, c, "/run/sub/first", "/run/sub/second")
	private := must(t)(c.Update(ctx, "/run/sub", client.Metadata{Mode: new(uint32(0o700))}))
	must(t)(c.Update(ctx, "/run/sub", client.Metadata{Mode: new(uint32(0o755))}))
	must(t)(c.Remove(ctx, "/run/sub/first", client.RemoveOptions{}))
	must(t)(c.RemoveAll(ctx, "/run", client.Guarded{Force: true}))
	_, err := c.RestorePath(ctx, "/run", client.RestoreOptions{From: private})
	ok(t, err)
}

// In each story a file is removed from /STORY/run/sub, whose directory then goes its own way.
func TestARestoreOpensNothingOnceTheHistoryHasPassed(t *testing.T) {
	t.Parallel()
	cluster := withShortHistory(t)
	c, ctx := cluster.Client(), within(t, 5*time.Minute)
	remove := func(top string) { must(t)(c.RemoveAll(ctx, top+"/run", client.Guarded{Force: true})) }
	archive := func(top string) { must(t)(c.Move(ctx, top+"/run", top+"/old", client.MoveOptions{})) }
	archiveSub := func(top string) { must(t)(c.Move(ctx, top+"/run/sub", top+"/run/old", client.MoveOptions{})) }
	clone := func(top string) { must(t)(c.Copy(ctx, "/template", top+"/run", client.CopyOptions{})) }
	cloneOld := func(top string) {
		must(t)(c.Copy(ctx, "/template", top+"/run", client.CopyOptions{From: c.At(put(t, c, "/tick"+top))}))
	}
	remake := func(top string) { put(t, c, top+"/run/sub/new") }
	shut := func(top string) { must(t)(c.Update(ctx, top+"/run", client.Metadata{Mode: new(uint32(0o700))})) }
	restore := func(top string) { ok(t, second(c.RestorePath(ctx, top+"/run", client.RestoreOptions{}))) }
	type steps = []func(top string)
	stories := map[string]struct {
		mode          uint32
		before, after steps  // The history passes between these.
		want          uint32 // This is the file's mode afterwards, or 0 if it stays in the trash.
	}{
		"/removed-and-cloned":      {0o700, steps{remove, clone}, nil, 0},
		"/removed-and-cloned-late": {0o700, steps{remove}, steps{cloneOld}, 0},
		"/moved-and-cloned":        {0o700, steps{archive, clone}, nil, 0o600},
		"/moved-and-cloned-late":   {0o700, steps{archive}, steps{clone}, 0o600},
		"/moved-and-remade-late":   {0o700, steps{archive}, steps{remake}, 0o600},
		"/replaced-and-restored":   {0o700, steps{archiveSub, remake}, steps{remove, restore}, 0o600},
		"/moved-and-shut":          {0o700, steps{archive, remake}, steps{shut}, 0o644},
		"/open-and-cloned":         {0o755, steps{remove, clone}, nil, 0o644},
		"/open-and-restored":       {0o755, steps{remove}, steps{restore}, 0o644},
		"/left-alone":              {0o755, nil, nil, 0o644},
	}
	put(t, c, "/template/sub/plan")
	for top, story := range stories {
		put(t, c, top+"/run/sub/secret", top+"/run/kept")
		must(t)(c.Update(ctx, top+"/run/sub", client.Metadata{Mode: &story.mode}))
		must(t)(c.Remove(ctx, top+"/run/sub/secret", client.RemoveOptions{}))
		for _, step := range story.before {
			step(top)
		}
	}
	put(t, c, "/by-id/run/secret")
	must(t)(c.Remove(ctx, "/by-id/run/secret", client.RemoveOptions{}))
	archive("/by-id")
	remake("/by-id")
	put(t, c, "/at-once/sub/first", "/at-once/second")
	must(t)(c.Remove(ctx, "/at-once/sub/first", client.RemoveOptions{}))
	outlastHistory(t, c, must(t)(c.RemoveAll(ctx, "/at-once", client.Guarded{Force: true})))
	if restored, err := c.RestorePath(ctx, "/at-once", client.RestoreOptions{Since: time.Unix(1, 0)}); err != nil || restored.Shut != nil {
		t.Errorf("a directory's restore with its older items shut %v: %v", restored.Shut, err)
	}

	item, err := c.FindTrash(ctx, "/by-id/run/secret")
	ok(t, err)
	if restored, err := c.RestoreItem(ctx, item.Id, ""); err != nil || len(restored.Shut) != 1 {
		t.Errorf("a restore by id shut %v: %v", restored.Shut, err)
	}

	conn, err := cluster.Config(cluster.Admin).Connect(cluster.Addresses[0])
	ok(t, err)
	defer conn.Close()
	ok(t, second(api.NewAdminClient(conn).SetRetention(ctx, &api.Retention{HistoryMs: uint64(time.Hour.Milliseconds())})))
	for top, story := range stories {
		for _, step := range story.after {
			step(top)
		}
		restored, err := c.RestorePath(ctx, top+"/run/sub", client.RestoreOptions{})
		file, _ := c.Stat(ctx, top+"/run/sub/secret")
		if file.GetMode() != story.want || errors.Is(err, client.ErrExists) != (story.want == 0) || (restored.Shut != nil) != (story.want == 0o600) {
			t.Errorf("the restore in %s gave mode %o, and %v", top, file.GetMode(), err)
		}
	}
}

func TestARestoreToAVersionMovesNothingIntoAMoreOpenDirectory(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	for top, removed := range map[string]string{"/alone": "/alone/tmp/secret", "/within": "/within/tmp"} {
		put(t, c, top+"/sub/secret", top+"/tmp/other")
		must(t)(c.Update(ctx, top+"/tmp", client.Metadata{Mode: new(uint32(0o700))}))
		private := must(t)(c.Update(ctx, top+"/sub", client.Metadata{Mode: new(uint32(0o700))}))
		must(t)(c.Move(ctx, top+"/sub/secret", top+"/tmp/secret", client.MoveOptions{}))
		must(t)(c.Remove(ctx, top+"/sub", client.RemoveOptions{}))
		put(t, c, top+"/sub/new")
		must(t)(c.RemoveAll(ctx, removed, client.Guarded{Force: true}))
		_, err := c.RestorePath(ctx, top, client.RestoreOptions{From: private})
		if _, missing := c.Stat(ctx, top+"/sub/secret"); api.CodeOf(err) != client.ErrExists || missing == nil {
			t.Errorf("the restore of %s gave %v", top, err)
		}
	}
}
