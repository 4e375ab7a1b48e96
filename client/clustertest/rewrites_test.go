package clustertest

import (
	"context"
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

func TestWritersThatEmptyOneFileShareItUntilOneWouldChangeAnothersBytes(t *testing.T) {
	c := start(t)
	put(t, c, "/f")
	a, b := openWriter(t, c, "/f"), openWriter(t, c, "/f")
	save := func(w *client.Writer, offset int64, text string) error {
		ok(t, second(w.WriteAt([]byte(text), offset)))
		return second(w.Sync())
	}
	ok(t, errors.Join(a.Truncate(0), second(a.Sync()), b.Truncate(0)))
	ok(t, errors.Join(save(b, 0, "Hb"), save(a, 0, "H"), save(a, 2, "a")))
	wantCode(t, save(a, 1, "a"), client.ErrConflict)
	wantCode(t, save(b, 2, "b"), client.ErrConflict)
	wantFile(t, c, "/f", []byte("Hba"))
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
	ok(t, second(c.Resave(ctx, kept, "")))
	wantFile(t, c, "/f", []byte("first"))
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

// The file that it has displaced may have left the history by its close.
func TestAWinnerKnowsAtOnceWhereTheLoserHadBytes(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/f")
	h := servertest.OpenFile(t, c, "/f")
	ok(t, errors.Join(h.Truncate(ctx, 0), second(h.Save(ctx, write.SaveOptions{Rewrite: true}))))
	must(t)(c.Put(ctx, "/f", []byte("BB"), client.PutOptions{Replace: true, Force: true}))
	ok(t, errors.Join(h.WriteAt(ctx, []byte("A"), 0), second(h.Save(ctx, write.SaveOptions{}))))
	offline, cancel := context.WithCancel(ctx)
	cancel()
	for _, offset := range []int64{9, 1} {
		ok(t, h.WriteAt(ctx, []byte("A"), offset))
		if lacks, err := h.Lacks(offline); err != nil || lacks != (offset == 9) {
			t.Errorf("after a write at %d it lacks bytes: %v, %v", offset, lacks, err)
		}
	}
}

func TestAHandleOfAnOlderReleaseIsNotMixedWithItsRival(t *testing.T) {
	c, ctx := start(t), t.Context()
	for path, byHand := range map[string]bool{"/taken over": false, "/kept": true} {
		put(t, c, path)
		older, rival := servertest.OpenFile(t, c, path), servertest.OpenFile(t, c, path)
		for _, h := range []*write.Handle{older, rival} {
			ok(t, errors.Join(h.Truncate(ctx, 0), second(h.Save(ctx, write.SaveOptions{Rewrite: true}))))
		}
		state, err := older.State(nil)
		ok(t, err)
		state.Output, state.Tracked, state.Claims = nil, false, false
		h, begin, err := c.Internal().Files.FromState(ctx, state, nil, write.Options{Settle: true})
		ok(t, err)
		begin()
		ok(t, errors.Join(rival.WriteAt(ctx, []byte("BBB"), 0), second(rival.Save(ctx, finishing))))
		h.Rebase(rival.Base())
		ok(t, h.WriteAt(ctx, []byte("A"), 0))
		if byHand {
			kept, err := h.Keep(t.TempDir(), finishing)
			h.Close()
			ok(t, errors.Join(err, second(c.Resave(ctx, kept, ""))))
		} else {
			ok(t, second(h.Save(ctx, finishing)))
			h.Close()
		}
		wantFile(t, c, path, []byte("A"))
	}
}
