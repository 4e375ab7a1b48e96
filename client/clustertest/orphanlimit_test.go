package clustertest

import (
	"bytes"
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A job that writes to many places of its output goes on after that has been removed, and all of it comes back from the trash.
func TestARemovedFileTakesAnyNumberOfScatteredWrites(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	c, ctx := cluster.Client(), t.Context()
	_, err := c.Put(ctx, "/out", []byte("head"), client.PutOptions{})
	ok(t, err)
	w, err := c.OpenWriter(ctx, "/out", client.WriterOptions{Spool: t.TempDir()})
	ok(t, err)
	defer w.Close()
	_, err = c.Remove(ctx, "/out", client.RemoveOptions{Trash: true})
	ok(t, err)
	ok(t, w.Orphan())

	const records, stride = 60_000, 16
	want := make([]byte, (records+1)*stride)
	copy(want, "head")
	for i := 1; i <= records; i++ {
		record := []byte("a record")
		if _, err := w.WriteAt(record, int64(i*stride+stride-len(record))); err != nil {
			t.Fatalf("write %d of %d: %v", i, records, err)
		}
		copy(want[i*stride+stride-len(record):], record)
	}
	_, err = w.SaveToTrash("/out", client.Metadata{})
	ok(t, err)
	items, err := names(c.Trash(ctx), (*client.TrashItem).GetPath)
	ok(t, err)
	wantNames(t, items, "/out", "/out")
	_, err = c.RestorePath(ctx, "/out", client.RestoreOptions{})
	ok(t, err)
	got, _, err := c.ReadFile(ctx, "/out")
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes came back (%v), which are not the %d that were written", len(got), err, len(want))
	}

	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	wantCode(t, second(c.Resave(ctx, kept, "/out")), client.ErrConflict)
	ok(t, second(c.Resave(ctx, kept, "/rescued")))
	cluster.Kill(0)
	cluster.Restart(0)
	wantFile(t, cluster.Client(), "/rescued", want)
}

func TestAPatchToTheTrashStartsOnlyFromWhatIsTheSendersToUse(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	admin := cluster.Client()
	version := put(t, admin, "/secret", "/mine/f")
	credential, err := admin.CreateToken(ctx, "narrow", client.TokenOptions{Grants: []*client.Grant{{Path: "/mine", Read: true, Write: true}}})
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
	anothers, err := toTrash(admin, &api.Patch{Draft: true})
	ok(t, err)
	for _, id := range []string{item, anothers} {
		wantCode(t, second(toTrash(narrow, &api.Patch{Start: &api.Patch_FromDraft{FromDraft: id}})), client.ErrNotFound)
	}
	// The draft is newer, and is passed over.
	ok(t, second(admin.RestorePath(ctx, "/mine/out", client.RestoreOptions{})))
	wantFile(t, admin, "/mine/out", []byte("/mine/f"))
}
