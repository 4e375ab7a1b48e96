package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// scatter writes records to many places of a file that has been removed, and checks that all of it comes back from the trash.
func scatter(t *testing.T, c *client.Client, records int, record string) (*write.Handle, []byte) {
	const stride = 16
	ctx := t.Context()
	must(t)(c.Put(ctx, "/out", []byte("head"), client.PutOptions{}))
	w := servertest.OpenFile(t, c, "/out")
	must(t)(c.Remove(ctx, "/out", client.RemoveOptions{}))
	w.Detach()

	want := make([]byte, (records+1)*stride)
	copy(want, "head")
	for i := 1; i <= records; i++ {
		offset := (i+1)*stride - len(record)
		if err := w.WriteAt(ctx, []byte(record), int64(offset)); err != nil {
			t.Fatalf("write %d of %d: %v", i, records, err)
		}
		copy(want[offset:], record)
	}
	ok(t, second(w.Save(ctx, finishing)))
	items, err := names(c.Trash(ctx), (*client.TrashItem).GetPath)
	ok(t, err)
	wantNames(t, items, "/out", "/out") // No draft is left.
	ok(t, second(c.RestorePath(ctx, "/out", client.RestoreOptions{})))
	wantFile(t, c, "/out", want)
	return w, want
}

// Each record is a range of a chunk, which is the largest kind of edit.
func TestARemovedFileTakesAnyNumberOfScatteredWrites(t *testing.T) {
	scatter(t, start(t), 25_000, "a record")
}

// These records travel in the commits, and are more than any write may have.
func TestAKeptFileWithAnyNumberOfChangesIsResaved(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	c, ctx := cluster.Client(), t.Context()
	w, want := scatter(t, c, 50_000, "r")
	kept, err := w.Keep(t.TempDir(), finishing)
	ok(t, err)
	w.Close()
	wantCode(t, second(c.Resave(ctx, kept, "/out")), client.ErrConflict)
	ok(t, second(c.Resave(ctx, kept, "/rescued")))
	cluster.Kill(0)
	cluster.Restart(0)
	wantFile(t, cluster.Client(), "/rescued", want)
}

func TestAPatchToTheTrashStartsOnlyFromWhatIsTheSendersToUse(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	version := put(t, operator, "/secret", "/mine/f")
	credential, err := admin.Of(operator).CreateToken(ctx, "narrow", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/mine", Read: true, Write: true}}})
	ok(t, err)
	narrow := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	toTrash := func(c *client.Client, patch *api.Patch) (string, error) {
		patch.Path, patch.ToTrash = "/mine/out", true
		version, patched, err := c.Begin().Patch(patch).CommitPatch(ctx)
		return api.TrashID(version, uint32(patched.GetBase())), err
	}
	fromFile := func(path string) *api.Patch {
		return &api.Patch{Start: &api.Patch_FromFile{FromFile: &api.FileAt{Path: path, Version: version}}}
	}
	wantCode(t, second(toTrash(narrow, fromFile("/secret"))), client.ErrDenied)
	wantCode(t, second(toTrash(narrow, fromFile("/mine"))), client.ErrIsDirectory)

	item, err := toTrash(narrow, fromFile("/mine/f"))
	ok(t, err)
	anothers, err := toTrash(operator, &api.Patch{Draft: true})
	ok(t, err)
	for _, id := range []string{item, anothers} {
		wantCode(t, second(toTrash(narrow, &api.Patch{Start: &api.Patch_FromDraft{FromDraft: id}})), client.ErrNotFound)
	}
	own, err := toTrash(narrow, &api.Patch{Draft: true})
	ok(t, err)
	ok(t, second(toTrash(narrow, &api.Patch{Start: &api.Patch_FromDraft{FromDraft: own}, Draft: true})))
	// The drafts are newer, and are passed over.
	ok(t, second(operator.RestorePath(ctx, "/mine/out", client.RestoreOptions{})))
	wantFile(t, operator, "/mine/out", []byte("/mine/f"))
}
