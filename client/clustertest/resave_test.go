package clustertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// filesIn describes a directory as "name=content ...". An unfinished file has "?" after its name.
func filesIn(t *testing.T, c *client.Client, dir string) string {
	t.Helper()
	files, err := names(c.List(t.Context(), dir, client.ListOptions{}), func(info client.Info) string {
		data, _, err := c.WithUnfinished().ReadFile(t.Context(), dir+"/"+info.Name)
		ok(t, err)
		return info.Name + map[bool]string{true: "?"}[info.Unfinished] + "=" + string(data)
	})
	ok(t, err)
	return strings.Join(files, " ")
}

// In each case a mount changes the file f, which holds "base", and keeps that. Then something happens to the file.
// An item that the resave makes in the trash is restored as "trash".
func TestWhereKeptChangesGo(t *testing.T) {
	c, ctx := start(t), t.Context()
	const unasked = "by the next mount"
	for i, test := range []struct {
		change, meanwhile, to, want string
		left                        bool // It is still kept.
	}{
		{"append", "", "", "f=base+", false},
		{"append, open", "", "", "f?=base+", false},
		{"append", "move put", "", "f=other g=base+", false},
		{"append", "put", "", "f=other+", false},
		{"append", "remove", "", "trash=base+", false},
		{"append", "remove put", "", "f=other trash=base+", false},
		{"append", "remove put", "new", "f=other new=base+", false},
		{"append", "remove put", "f", "f=other+", false},
		{"append, open", "remove", "new", "new?=base+", false},
		{"edit", "move put", "", "f=other g=Base", false},
		{"edit", "move put", "g", "f=other g=Base", false},
		{"edit", "put", "", "f=other trash=Base", false},
		{"edit", "abandon", "", "f=Base", false},
		{"rewrite", "put", "", "f=new", false},
		{"rewrite", "remove put", "f", "f=new", false},

		{"append", "patch", unasked, "f=xxse+", false},
		{"edit", "move", unasked, "g=Base", false},
		{"note", "move", unasked, "g=base", false},
		{"edit", "patch", unasked, "f?=xxse", true},
		{"edit", "put", unasked, "f=other", true},
		{"rewrite", "put", unasked, "f=other", true},
		{"append, manual", "", unasked, "f?=base", true},
	} {
		dir, spool := fmt.Sprint("/", i), t.TempDir()
		f := dir + "/f"
		must(t)(c.Put(ctx, f, []byte("base"), client.PutOptions{Parents: true}))
		h := servertest.LiveWriter(t, c, f)
		change, how, _ := strings.Cut(test.change, ", ")
		switch change {
		case "append":
			ok(t, second(h.Append(ctx, []byte("+"))))
		case "edit":
			ok(t, h.WriteAt(ctx, []byte("B"), 0))
		case "rewrite":
			ok(t, errors.Join(h.Truncate(ctx, 0), h.WriteAt(ctx, []byte("new"), 0)))
		}
		o := write.SaveOptions{Stage: api.Save_FINISHED, Manual: how == "manual"}
		if how == "open" {
			o.Stage = api.Save_WRITING
		}
		var kept string
		var err error
		notebook := write.Notebook{Dir: spool}
		if change == "note" {
			err = notebook.NewNotes().Add(h)
		} else {
			kept, err = h.Keep(spool, o)
		}
		ok(t, err)
		if n, err := c.Internal().Files.ResaveAll(ctx, spool); n > 0 || err != nil {
			t.Fatalf("%+v: %d were saved while their handle was open: %v", test, n, err)
		}
		if n, err := c.Internal().Files.FinishNoted(ctx, spool); n > 0 || err != nil {
			t.Fatalf("%+v: %d were finished while their notebook was open: %v", test, n, err)
		}
		for event := range strings.FieldsSeq(test.meanwhile) {
			switch event {
			case "move":
				must(t)(c.Move(ctx, f, dir+"/g", client.MoveOptions{}))
			case "put":
				must(t)(c.Put(ctx, f, []byte("other"), client.PutOptions{Replace: true, Force: true}))
			case "remove":
				must(t)(c.Remove(ctx, f, client.RemoveOptions{Force: true}))
			case "patch":
				w := openWriter(t, c, f)
				ok(t, errors.Join(second(w.WriteAt([]byte("xx"), 0)), second(w.Sync())))
			case "abandon":
				ok(t, h.Abandon(ctx))
			}
		}
		h.Close()
		ok(t, notebook.Close())

		var saved client.Saved
		switch test.to {
		case unasked:
			ok(t, second(c.Internal().Files.FinishNoted(ctx, spool)))
			_, _ = c.Internal().Files.ResaveAll(ctx, spool) // What it leaves is looked at below.
		case "":
			saved, err = c.Resave(ctx, kept, "")
		default:
			saved, err = c.Resave(ctx, kept, dir+"/"+test.to)
		}
		if saved.TrashID != "" {
			must(t)(c.RestoreTrash(ctx, saved.TrashID, dir+"/trash"))
		}
		left, _ := os.ReadDir(spool)
		if got := filesIn(t, c, dir); got != test.want || err != nil || (len(left) > 0) != test.left {
			t.Errorf("%+v: got %q, and %d files are kept: %v", test, got, len(left), err)
		}
	}
}

// These records are as the binaries before format 6 wrote them, for the bytes "new" and a file f that holds "base".
// The answer to the first try of each is lost.
func TestARecordWithNoFormatIsSavedOnceOrLeftAsItIs(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	const (
		over    = `"seen":VERSION,"over":{"path":"PATH","version":VERSION},`
		appends = `"cut":9223372036854775807,"least":0,"spans":[{"append":true,"start":0,"end":3}],"metadata":null`
		edits   = `"cut":9223372036854775807,"least":3,"spans":[{"start":0,"end":3}],"metadata":null`
		whole   = `"cut":0,"least":3,"spans":[{"start":0,"end":3}],"metadata":null`
		doubt   = `,"doubts":[{"path":"PATH","token":"","client":"AAECAwQFBgcICQoLDA0ODw==","sequence":1,"since":2}]`
	)
	earliest := func(record string) string { // That is as with trees of format 3.
		return strings.Replace(record, "null", `{"Mode":420,"ModTime":"2020-01-02T03:04:05Z","Attrs":null}`, 1)
	}
	for i, test := range []struct {
		record, to, want string
		code             api.Code
	}{
		{over + appends, "", "f=basenew", api.Code_OK},
		{over + appends + `,"open":true`, "", "f?=basenew", api.Code_OK},
		{over + appends, "/g", "f=base g=basenew", api.Code_OK},
		{over + edits, "", "f=newe", api.Code_OK},
		{`"seen":VERSION,` + whole, "", "f=new", api.Code_OK},
		{whole, "", "f=base", client.ErrConflict},
		{whole, "/f", "f=new", api.Code_OK},
		{appends, "/g", "f=base g=new", api.Code_OK},
		{over + appends + doubt, "", "f=base", client.ErrUnknown},
		{over + appends + doubt, "/f", "f=base", client.ErrUnknown},
		{over + appends + doubt, "/g", "f=base g=basenew", client.ErrConflict},
		{earliest(appends) + `,"partial":false`, "", "f=basenew", api.Code_OK},
		{earliest(appends) + `,"partial":false,"doubt":{"sequence":1}`, "", "f=base", client.ErrUnknown},
		{earliest(edits) + `,"partial":true,"base":VERSION`, "", "f=newe", api.Code_OK},
		{earliest(edits) + `,"partial":true`, "/f", "f=newe", api.Code_OK},
		{earliest(whole) + `,"partial":false`, "/f", "f=new", api.Code_OK},
		{`"format":99,"spans":"of another kind"`, "", "f=base", api.Code_TOO_NEW},
	} {
		dir, kept, s := fmt.Sprint("/", i), filepath.Join(t.TempDir(), "f.1"), new(saboteur)
		c := dialWith(t, cluster, s.use)
		version := must(t)(c.Put(ctx, dir+"/f", []byte("base"), client.PutOptions{Parents: true}))
		fill := strings.NewReplacer("PATH", dir+"/f", "VERSION", fmt.Sprint(version))
		record := fill.Replace(`{"path":"PATH",` + test.record + "}\n")
		ok(t, os.WriteFile(kept, []byte("new"), 0o600))
		ok(t, os.WriteFile(kept+client.RecordSuffix, []byte(record), 0o600))
		to := test.to
		if to != "" {
			to = dir + to
		}
		s.arm(false)
		_, _ = c.Resave(ctx, kept, to)
		s.rest()
		_, err := c.Resave(ctx, kept, to)
		bytes, _ := os.ReadFile(kept)
		got := filesIn(t, c, dir)
		if got != test.want || api.CodeOf(err) != test.code || (string(bytes) == "new") != (err != nil) {
			t.Errorf("%s to %q: got %q, %v, and %q is kept", record, to, got, err, bytes)
		}
	}
}

func TestAKeptSaveGoesToNoOtherTree(t *testing.T) {
	c, ctx, spool := start(t), t.Context(), t.TempDir()
	put(t, c, "/f")
	h := servertest.LiveWriter(t, c, "/f")
	ok(t, second(h.Append(ctx, []byte("+"))))
	kept, err := h.Keep(spool, finishing)
	ok(t, err)
	h.Close()
	other := servertest.Start(t, 1).Client()
	ok(t, second(other.Internal().Files.ResaveAll(ctx, spool)))
	wantCode(t, second(other.Resave(ctx, kept, "")), client.ErrInvalid)
	ok(t, second(c.Internal().Files.ResaveAll(ctx, spool)))
	wantFile(t, c, "/f", []byte("/f+"))
}

func TestASaveToThatReplacesLeavesAPrivateFilePrivate(t *testing.T) {
	c, ctx, private := start(t), t.Context(), client.Metadata{Mode: new(uint32(0o600))}
	put(t, c, "/replaced")
	replaced := openWriter(t, c, "/replaced")
	ok(t, second(replaced.Write([]byte("public"))))
	ok(t, second(replaced.Sync()))
	must(t)(c.Put(ctx, "/replaced", []byte("secret"), client.PutOptions{Replace: true, Metadata: private}))

	version := must(t)(c.Put(ctx, "/removed", []byte("secret"), client.PutOptions{Metadata: private}))
	removed := c.NewWriter(ctx, "/removed", version, 6, client.WriterOptions{})
	defer removed.Close()
	ok(t, removed.Truncate(0))
	must(t)(c.Remove(ctx, "/removed", client.RemoveOptions{}))

	for path, w := range map[string]*client.Writer{"/replaced": replaced, "/removed": removed} {
		ok(t, second(w.Write([]byte("more"))))
		ok(t, second(w.SaveTo(c.Begin(), path, client.SaveOptions{Replace: true})))
		if info, err := c.Stat(ctx, path); err != nil || info.GetMode() != 0o600 {
			t.Errorf("%s has the mode %o: %v", path, info.GetMode(), err)
		}
	}
}

// Such a record does not say whether its Writer had made the file.
func TestTheAppendsInARecordOfFormat2AreAddedToNoOtherOutput(t *testing.T) {
	c, ctx := start(t), t.Context()
	w, err := c.OpenWriter(ctx, "/f", client.WriterOptions{Create: true, Spool: t.TempDir()})
	ok(t, err)
	ok(t, appendAndSync(w, "half "))
	ok(t, second(w.Append([]byte("rest"))))
	kept, err := w.Keep(t.TempDir(), client.Metadata{})
	ok(t, err)
	ok(t, w.Close())
	record, err := os.ReadFile(kept + client.RecordSuffix)
	ok(t, err)
	old := strings.NewReplacer(`"format":3`, `"format":2`, `"own_appends":true`, `"in_place":true`).Replace(string(record))
	ok(t, os.WriteFile(kept+client.RecordSuffix, []byte(old), 0o600))

	must(t)(c.Put(ctx, "/f", []byte("new "), client.PutOptions{Replace: true}))
	wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrConflict)
	wantFile(t, c, "/f", []byte("new "))
	ok(t, second(c.Resave(ctx, kept, "/mine")))
	wantFile(t, c, "/mine", []byte("half rest"))
}
