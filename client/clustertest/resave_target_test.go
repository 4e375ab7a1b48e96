package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// The file was written whole, so the result is that file or a refusal, and never a blend with another.
func TestAKeptWholeFileIsNotBlendedWithOneThatTookItsName(t *testing.T) {
	c, ctx := start(t), t.Context()
	const first, rerun = "first run", "the second run, which wrote more"
	w := openWriter(t, c, "/run/out")
	ok(t, second(w.WriteAt([]byte(first), 0)))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	kept, err := w.Keep(t.TempDir(), "/run/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	must(t)(c.Put(ctx, "/run/out", []byte(rerun), client.PutOptions{Parents: true}))

	want := first
	if _, err := c.Resave(ctx, kept, ""); err != nil {
		want = rerun
	}
	wantFile(t, c, "/run/out", []byte(want))
}

// A mount keeps changes under the name that their file has by then, which is not the one that it was opened by.
func TestKeptChangesOfARenamedFileDoNotGoIntoAnotherOfItsNewName(t *testing.T) {
	c, ctx := start(t), t.Context()
	must(t)(c.Put(ctx, "/tmp", []byte("first run"), client.PutOptions{}))
	w := openWriter(t, c, "/tmp")
	ok(t, second(w.WriteAt([]byte("FIRST"), 0)))
	must(t)(c.Move(ctx, "/tmp", "/out", client.MoveOptions{}))
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	must(t)(c.Move(ctx, "/out", "/old", client.MoveOptions{}))
	must(t)(c.Put(ctx, "/out", []byte("second run"), client.PutOptions{}))

	_, _ = c.Resave(ctx, kept, "") // It may refuse, or find the right file.
	wantFile(t, c, "/out", []byte("second run"))
}

func TestKeptAppendsGoOnlyToTheirOwnFileOrMakeAWholeOne(t *testing.T) {
	c, ctx := start(t), t.Context()
	for path, base := range map[string]string{"/new": "", "/log": "one\n"} {
		if base != "" {
			must(t)(c.Put(ctx, path, []byte(base), client.PutOptions{}))
		}
		w := openWriter(t, c, path)
		ok(t, second(w.Append([]byte("two\n"))))
		kept, err := w.Keep(t.TempDir(), path, client.Metadata{})
		ok(t, errors.Join(err, w.Close()))
		if base != "" {
			must(t)(c.Remove(ctx, path, client.RemoveOptions{}))
			wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrNotFound)
		}
		must(t)(c.Put(ctx, path, []byte("another's"), client.PutOptions{}))

		wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrConflict)
		ok(t, second(c.Resave(ctx, kept, path+" rescued")))
		wantFile(t, c, path, []byte("another's"))
		wantFile(t, c, path+" rescued", []byte(base+"two\n"))
	}
}

func TestKeptChangesGoToTheNameThatTheirFileWasFoundAt(t *testing.T) {
	c, ctx := start(t), t.Context()
	must(t)(c.Put(ctx, "/tmp", []byte("first run"), client.PutOptions{}))
	w := openWriter(t, c, "/tmp")
	ok(t, second(w.WriteAt([]byte("FIRST"), 0)))
	w.FoundAt("/out", must(t)(c.Move(ctx, "/tmp", "/out", client.MoveOptions{})))
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	ok(t, second(c.Resave(ctx, kept, "")))
	wantFile(t, c, "/out", []byte("FIRST run"))
}
