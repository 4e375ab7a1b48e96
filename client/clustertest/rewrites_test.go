package clustertest

import (
	"bytes"
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAWriterThatEmptiesAFileRewritesIt(t *testing.T) {
	c := start(t)
	for name, add := range map[string]func(w *client.Writer, text string) error{
		"/at offsets": func(w *client.Writer, text string) error { return second(w.WriteAt([]byte(text), w.Size())) },
		"/by appends": func(w *client.Writer, text string) error { return second(w.Write([]byte(text))) },
	} {
		rewrite := func(text string) *client.Writer {
			w := openWriter(t, c, name)
			ok(t, errors.Join(w.Truncate(0), add(w, text), second(w.Sync())))
			return w
		}
		put(t, c, name)
		servertest.DeadWriter(t, c, name)
		first := rewrite("A1")
		wantFile(t, c, name, []byte("A1"))
		ok(t, rewrite("B1B2B3").Close())
		ok(t, add(first, "A2"))
		wantCode(t, second(first.Sync()), client.ErrConflict)
		wantFile(t, c, name, []byte("B1B2B3"))
		ok(t, second(first.SaveTo(c.Begin(), name, client.SaveOptions{Replace: true})))
		wantFile(t, c, name, []byte("A1A2"))
	}
}

func TestOfTwoWritersThatEmptyOneFileTheOtherIsRefused(t *testing.T) {
	c := start(t)
	put(t, c, "/f")
	a, b := openWriter(t, c, "/f"), openWriter(t, c, "/f")
	save := func(w *client.Writer, offset int64, text string) error {
		ok(t, second(w.WriteAt([]byte(text), offset)))
		return second(w.Sync())
	}
	ok(t, errors.Join(a.Truncate(0), second(a.Sync()), b.Truncate(0)))
	wantCode(t, save(b, 0, "Hb"), client.ErrConflict)
	last := openWriter(t, c, "/f")
	ok(t, errors.Join(last.Truncate(0), save(last, 0, "Hc")))
	wantCode(t, save(a, 2, "a"), client.ErrConflict)
	wantFile(t, c, "/f", []byte("Hc"))
}

func TestAWriterGoesOnAfterTheAnswerToItsEmptyingWasLost(t *testing.T) {
	t.Parallel()
	var s saboteur
	c := dialWith(t, servertest.Start(t, 1), s.use)
	put(t, c, "/f")
	w := openWriter(t, c, "/f")
	ok(t, errors.Join(w.Truncate(0), second(w.Write([]byte("one")))))
	s.arm(false)
	wantCode(t, second(w.Sync()), client.ErrUnknown)
	ok(t, errors.Join(second(w.Write([]byte(" two"))), second(w.Sync())))
	wantFile(t, c, "/f", []byte("one two"))
}

func TestAnEmptyingWhoseAnswerWasLostIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	var s saboteur
	c, ctx := dialWith(t, servertest.Start(t, 1), s.use), t.Context()
	must(t)(c.Put(ctx, "/d/f", []byte("the old one"), client.PutOptions{Parents: true}))
	h := servertest.OpenFile(t, c, "/d/f")
	ok(t, errors.Join(h.Truncate(ctx, 0), h.WriteAt(ctx, []byte("one"), 0)))
	s.arm(false)
	wantCode(t, second(h.Save(ctx, write.SaveOptions{Rewrite: true})), client.ErrUnknown)
	must(t)(c.Put(ctx, "/d/f", []byte("later"), client.PutOptions{Replace: true, Force: true}))
	ok(t, errors.Join(h.WriteAt(ctx, []byte(" two"), 3), second(h.Save(ctx, write.SaveOptions{}))))
	ok(t, h.WriteAt(ctx, []byte(" three"), 7))
	saved, err := h.Save(ctx, finishing)
	ok(t, err)
	wantFile(t, c, "/d/f", []byte("later"))
	must(t)(c.RestoreTrash(ctx, saved.TrashID, "/item"))
	wantFile(t, c, "/item", []byte("one two three"))
}

func TestAMarkOutlastsAnEmptyingByItsOwnClient(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/f")
	mark, _, err := c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/f")
	ok(t, errors.Join(w.Truncate(0), second(w.WriteAt([]byte("b"), 1)), second(w.Sync())))
	wantUnfinished(t, c, "/f", true)
	must(t)(mark.Finish(ctx, nil))
	wantFile(t, c, "/f", []byte("\x00b"))
}

func TestAKeptOutputIsNotMixedWithThatOfARerun(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/f")
	job := func(output string) *write.Handle {
		h := servertest.OpenFile(t, c, "/f")
		ok(t, errors.Join(h.Truncate(ctx, 0), second(h.Save(ctx, write.SaveOptions{Rewrite: true}))))
		ok(t, h.WriteAt(ctx, []byte(output), 0))
		return h
	}
	first := job("first")
	kept, err := first.Keep(t.TempDir(), finishing)
	ok(t, errors.Join(err, first.Abandon(ctx)))
	first.Close()
	ok(t, second(job("the longer rerun").Save(ctx, finishing)))
	saved, err := c.Resave(ctx, kept, "")
	ok(t, err)
	must(t)(c.RestoreTrash(ctx, saved.TrashID, "/first"))
	wantFile(t, c, "/f", []byte("the longer rerun"))
	wantFile(t, c, "/first", []byte("first"))
}

func TestAKeptSaveTakesNothingBack(t *testing.T) {
	c, ctx := start(t), t.Context()
	access := func(mode uint32, owner string) *api.Metadata {
		return &api.Metadata{Mode: &mode, Attrs: map[string][]byte{api.UIDAttr: []byte(owner), api.GIDAttr: []byte(owner)}}
	}
	for path, modes := range map[string]struct{ kept, later, want uint32 }{
		"/wider": {0o644, 0o600, 0o600}, "/narrower": {0o600, 0o644, 0o600}, "/both": {0o4750, 0o604, 0o600},
	} {
		put(t, c, path)
		h, spool := servertest.OpenFile(t, c, path), t.TempDir()
		ok(t, h.WriteAt(ctx, []byte("late"), 0))
		ok(t, second(h.Keep(spool, write.SaveOptions{Stage: api.Save_FINISHED, Metadata: access(modes.kept, "1")})))
		h.Close()
		must(t)(c.Apply(ctx, &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: path, Metadata: access(modes.later, "2")}}}))
		must(t)(c.Move(ctx, path, path+" moved", client.MoveOptions{}))

		ok(t, second(c.Internal().Files.ResaveAll(ctx, spool)))
		data, info, err := c.ReadFile(ctx, path+" moved")
		ok(t, err)
		file := info.Entry
		owners := string(file.Attrs[api.UIDAttr]) + string(file.Attrs[api.GIDAttr])
		if !bytes.HasPrefix(data, []byte("late")) || file.Mode != modes.want || owners != "22" {
			t.Errorf("%s has %q, the mode %o and the owners %s", path, data, file.Mode, owners)
		}
	}
}

// That is how the committer knows a save whose earlier bytes a recovery has undone.
func TestEverySaveSaysWhichSaveItGoesOnFrom(t *testing.T) {
	t.Parallel()
	var s saboteur
	c, ctx := dialWith(t, servertest.Start(t, 1), s.use), t.Context()
	put(t, c, "/f")
	h := servertest.OpenFile(t, c, "/f")
	ok(t, second(h.Append(ctx, []byte("first"))))
	first, err := h.Save(ctx, write.SaveOptions{})
	ok(t, errors.Join(err, second(h.Save(ctx, write.SaveOptions{}))))
	saves := map[string]*api.Op{"the finish": h.PlainFinish()}

	ok(t, second(h.Append(ctx, []byte("second"))))
	s.arm(true)
	wantCode(t, second(h.Save(ctx, finishing)), client.ErrUnknown)
	saves["the next save"] = s.victim.Ops[0]
	kept, err := h.Keep(t.TempDir(), finishing)
	ok(t, err)
	h.Close()
	s.arm(true)
	wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrUnknown)
	saves["the kept save"] = s.victim.Ops[0]
	for name, op := range saves {
		if got := op.GetPatch().GetSave().GetEditedIn(); got != first.Version {
			t.Errorf("%s goes on from version %d, not %d", name, got, first.Version)
		}
	}
}
