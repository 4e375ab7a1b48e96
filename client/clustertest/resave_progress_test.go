package clustertest

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A program has made its output and written nothing yet when a save fails, and then its machine dies.
func TestAnEmptyFileThatWasKeptWhileOpenIsResavedAsUnfinished(t *testing.T) {
	c, ctx := start(t), t.Context()
	w := openWriter(t, c, "/out")
	w.NoteProgress(true, c.NewMark())
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	ok(t, second(c.Resave(ctx, kept, "")))
	wantUnfinished(t, c, "/out", true)
}

// The answer to a sync is lost. The program then changes the mode and closes the file, and that save fails too.
func TestAResaveThatFindsItsAppendsMadeStillFinishesTheFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c, other := dialWith(t, cluster, s.use), cluster.Client()
	put(t, c, "/log")
	mark, _, err := c.Mark(ctx, "/log", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/log")
	ok(t, second(w.Append([]byte("line\n"))))
	saveInDoubt(t, w, &s, false)
	w.NoteProgress(false, mark)
	mode := uint32(0o400)
	kept, err := w.Keep(t.TempDir(), "/log", client.Metadata{Mode: &mode})
	ok(t, errors.Join(err, w.Close()))
	mark.Abandon(ctx)

	ok(t, second(other.Resave(ctx, kept, "")))
	wantUnfinished(t, other, "/log", false)
	if info, _ := other.Stat(ctx, "/log"); info.Mode != mode {
		t.Errorf("the mode is %o", info.Mode)
	}
}

// A save is held up in a server. The Writer goes on, and what it keeps later is resaved by another process.
func TestASaveThatWasHeldUpDoesNotLandOnTopOfAResave(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c, other := dialWith(t, cluster, s.use), cluster.Client()
	must(t)(c.Put(ctx, "/out", []byte("........"), client.PutOptions{}))
	w := openWriter(t, c, "/out")
	ok(t, second(w.WriteAt([]byte("old"), 0)))
	saveInDoubt(t, w, &s, true)
	ok(t, second(w.WriteAt([]byte("NEW BODY"), 0)))
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	ok(t, second(other.Resave(ctx, kept, "")))
	s.deliver(t, cluster)
	wantFile(t, other, "/out", []byte("NEW BODY"))
}

// Two writers of one file have died, and only one had closed it. The answer to the resave of that one is lost.
func TestAResaveThatIsRepeatedFinishesForOneWriterOnly(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	must(t)(c.Put(ctx, "/out", []byte("........"), client.PutOptions{}))
	var marks [2]*client.Mark
	for i := range marks {
		var err error
		marks[i], _, err = c.Mark(ctx, "/out", client.MarkOptions{})
		ok(t, err)
	}
	w := openWriter(t, c, "/out")
	ok(t, second(w.WriteAt([]byte("half"), 0)))
	w.NoteProgress(false, marks[0])
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	for _, mark := range marks {
		mark.Abandon(ctx)
	}

	s.arm(false)
	wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrUnknown)
	ok(t, second(cluster.Client().Resave(ctx, kept, "")))
	wantUnfinished(t, c, "/out", true)
}

// The Writer's client has gone on to other writes, so the servers have dropped the outcome of its save.
func TestAResaveNeedsNoOutcomeOfASaveWithoutAppends(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c, other := dialWith(t, cluster, s.use), cluster.Client()
	put(t, c, "/out")
	mark, _, err := c.Mark(ctx, "/out", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/out")
	ok(t, second(w.WriteAt([]byte("all of the results"), 0)))
	s.arm(true)
	wantCode(t, second(w.SaveTo(c.Begin().Finish(mark, "/out", false), "/out", client.SaveOptions{})), client.ErrUnknown)
	w.NoteProgress(false, mark)
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	mark.Abandon(ctx)
	put(t, c, "/other")

	ok(t, second(other.Resave(ctx, kept, "")))
	wantUnfinished(t, other, "/out", false)
	wantFile(t, other, "/out", []byte("all of the results"))
}

// The save that made the empty file lost its answer. That file is the Writer's own, and not one that has taken its name.
func TestKeptAppendsGoToTheEmptyFileThatASaveInDoubtMade(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	var s saboteur
	c, other := dialWith(t, cluster, s.use), cluster.Client()
	w := openWriter(t, c, "/log")
	saveInDoubt(t, w, &s, false)
	ok(t, second(w.Append([]byte("line\n"))))
	kept, err := w.Keep(t.TempDir(), "/log", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	ok(t, second(other.Resave(t.Context(), kept, "")))
	wantFile(t, other, "/log", []byte("line\n"))
}

// The Writer's client has gone on, so the servers have dropped the outcome of the save that made the file.
func TestKeptAppendsGoToTheEmptyFileOfASaveWhoseOutcomeWasDropped(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	var s saboteur
	c, other := dialWith(t, cluster, s.use), cluster.Client()
	w := openWriter(t, c, "/log")
	saveInDoubt(t, w, &s, false)
	put(t, c, "/other")
	ok(t, second(w.Append([]byte("line\n"))))
	kept, err := w.Keep(t.TempDir(), "/log", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	ok(t, second(other.Resave(t.Context(), kept, "")))
	wantFile(t, other, "/log", []byte("line\n"))
}

// An outage has just ended. The servers have yet to hear that the writer has given up its mark.
func TestAResaveFinishesForAWriterWhoseClaimIsStillLive(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/out")
	mark, _, err := c.Mark(ctx, "/out", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/out")
	ok(t, second(w.Append([]byte("line\n"))))
	w.NoteProgress(false, mark)
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	var abandoning sync.WaitGroup
	abandoning.Go(func() {
		time.Sleep(time.Second)
		mark.Abandon(ctx)
	})
	_, err = c.Fork().Resave(ctx, kept, "")
	abandoning.Wait()
	ok(t, err)
	wantUnfinished(t, c, "/out", false)
}

// The save in doubt never arrived, and the empty file is another's.
func TestKeptAppendsDoNotTakeOverAnothersEmptyFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	other := cluster.Client()
	own := client.Metadata{Mode: new(uint32(0o644)), Attrs: map[string][]byte{"owner": []byte("ann")}}
	for path, theirs := range map[string]client.Metadata{
		"/mode":  {Mode: new(uint32(0o600)), Attrs: own.Attrs},
		"/owner": {Mode: own.Mode, Attrs: map[string][]byte{"owner": []byte("bob")}},
	} {
		var s saboteur
		w := openWriter(t, dialWith(t, cluster, s.use), path)
		saveInDoubt(t, w, &s, true)
		ok(t, second(w.Append([]byte("line\n"))))
		kept, err := w.Keep(t.TempDir(), path, own)
		ok(t, errors.Join(err, w.Close()))
		must(t)(other.Put(ctx, path, nil, client.PutOptions{Metadata: theirs}))

		wantCode(t, second(other.Resave(ctx, kept, "")), client.ErrConflict)
		wantFile(t, other, path, nil)
	}
}

// The Writer's own empty file counted it. A dead writer's has taken its place.
func TestKeptAppendsDoNotFinishAnothersEmptyFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c, other := dialWith(t, cluster, s.use), cluster.Client()
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path+"-beside")
	w, mark := openWriter(t, c, path), c.NewMark()
	must(t)(c.Begin().Put(path, nil, client.PutOptions{}).Mark(mark, path, false).Commit(ctx))
	saveInDoubt(t, w, &s, true)
	ok(t, second(w.Append([]byte("line\n"))))
	w.NoteProgress(false, mark)
	kept, err := w.Keep(t.TempDir(), path, client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	must(t)(other.Begin().Put(path, nil, client.PutOptions{Replace: true}).Mark(other.NewMark(), path, false).Commit(ctx))

	ok(t, second(other.Resave(ctx, kept, "")))
	wantUnfinished(t, other, path, true)
}

// The save of the last close was applied, but its answer was lost. The copy starts from an earlier version, which counts the writer.
func TestAResaveToANewPathIsWholeThoughTheLastSaveWasApplied(t *testing.T) {
	t.Parallel()
	for _, writers := range []int{1, 2} {
		cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
		var s saboteur
		c, other := dialWith(t, cluster, s.use), cluster.Client()
		must(t)(c.Put(ctx, "/out", []byte("half...."), client.PutOptions{}))
		if writers == 2 {
			dead, _, err := other.Mark(ctx, "/out", client.MarkOptions{})
			ok(t, err)
			dead.Abandon(ctx)
		}
		mark, _, err := c.Mark(ctx, "/out", client.MarkOptions{})
		ok(t, err)
		w := openWriter(t, c, "/out")
		ok(t, second(w.WriteAt([]byte("rest"), 4)))
		s.arm(false)
		wantCode(t, second(w.SaveTo(c.Begin().Finish(mark, "/out", false), "/out", client.SaveOptions{})), client.ErrUnknown)
		w.NoteProgress(false, mark)
		kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
		ok(t, errors.Join(err, w.Close()))
		mark.Abandon(ctx)

		ok(t, second(other.Resave(ctx, kept, "/new")))
		wantUnfinished(t, other, "/new", writers == 2)
		if writers == 1 {
			wantFile(t, other, "/new", []byte("halfrest"))
		}
	}
}
