package clustertest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func appendAndSync(w *client.Writer, text string) error {
	if _, err := w.Append([]byte(text)); err != nil {
		return err
	}
	return second(w.Sync())
}

func empty(t *testing.T, c *client.Client, path string) {
	w := openWriter(t, c, path)
	ok(t, w.Truncate(0))
	ok(t, appendAndSync(w, "new "))
}

func TestAWriterThatOnlyAppendsFollowsAnEmptying(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	s := new(saboteur)
	c, other := dialWith(t, cluster, s.use), dialWith(t, cluster, func(*client.Config) {})
	must(t)(other.Put(t.Context(), "/log", []byte("old "), client.PutOptions{}))
	w := openWriter(t, c, "/log")
	for range 2 { // The first time, it has never saved.
		empty(t, other, "/log")
		empty(t, other, "/log")
		ok(t, appendAndSync(w, "line "))
		ok(t, appendAndSync(w, "more"))
		wantFile(t, other, "/log", []byte("new line more"))
	}

	for lostWrite, want := range map[bool]string{true: "new doubt next", false: "new next"} {
		ok(t, second(w.Append([]byte("doubt "))))
		saveInDoubt(t, w, s, lostWrite)
		empty(t, other, "/log")
		ok(t, second(w.Sync()))
		ok(t, appendAndSync(w, "next"))
		wantFile(t, other, "/log", []byte(want))
	}
}

func TestAnAppendFollowsNothingButAnEmptying(t *testing.T) {
	t.Parallel()
	c := dialWith(t, servertest.Start(t, 1), func(*client.Config) {})
	apply := func(ops ...string) {
		for _, op := range ops {
			must(t)(c.Apply(t.Context(), optest.Parse(op)))
		}
	}
	put := func(path string) {
		must(t)(c.Put(t.Context(), path, []byte("other"), client.PutOptions{Replace: true, Parents: true}))
	}
	for name, before := range map[string]func(*client.Writer){
		"a put":                       func(*client.Writer) { put("/d/log") },
		"a move":                      func(*client.Writer) { apply("mv /d/log /d/old", "mv /d/old /d/log") },
		"a move of its directory":     func(*client.Writer) { apply("mv /d /e", "mv /e /d") },
		"its own unsaved write":       func(w *client.Writer) { ok(t, second(w.WriteAt([]byte("x"), 0))) },
		"its own rewrite, long saved": func(w *client.Writer) { ok(t, errors.Join(w.Truncate(0), second(w.Sync()), appendAndSync(w, "half"))) },
	} {
		put("/d/log")
		w := openWriter(t, c, "/d/log")
		before(w)
		empty(t, c, "/d/log")
		if err := appendAndSync(w, "line"); !errors.Is(err, client.ErrConflict) {
			t.Errorf("after %s and an emptying, an append gave %v", name, err)
		}
		wantFile(t, c, "/d/log", []byte("new "))
	}
}

// A job's output is all appends if it uses Write. Its second half must not end up after another job's output.
func TestAWriterThatHasMadeItsFileDoesNotFollowAnEmptying(t *testing.T) {
	t.Parallel()
	c := dialWith(t, servertest.Start(t, 1), func(*client.Config) {})
	w := c.NewWriter(t.Context(), "/out", 0, 0, client.WriterOptions{Spool: t.TempDir()})
	defer w.Close()
	ok(t, appendAndSync(w, "half"))
	empty(t, c, "/out")
	if err := appendAndSync(w, "rest"); !errors.Is(err, client.ErrConflict) {
		t.Errorf("an append gave %v", err)
	}
	wantFile(t, c, "/out", []byte("new "))
}

func TestSaveToDoesNotMixTwoRewritesOfItsOwnFile(t *testing.T) {
	t.Parallel()
	c := dialWith(t, servertest.Start(t, 1), func(*client.Config) {})
	must(t)(c.Put(t.Context(), "/out", []byte("old"), client.PutOptions{}))
	w := openWriter(t, c, "/out")
	ok(t, errors.Join(w.Truncate(0), appendAndSync(w, "half ")))
	empty(t, c, "/out")
	ok(t, second(w.Append([]byte("rest"))))
	if _, err := w.SaveTo(c.Begin(), "/out", client.SaveOptions{}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("SaveTo gave %v", err)
	}
	wantFile(t, c, "/out", []byte("new "))

	ok(t, second(w.SaveTo(c.Begin(), "/out", client.SaveOptions{Replace: true})))
	wantFile(t, c, "/out", []byte("half rest"))
}

// In each case a Writer saves "half " in f, and keeps "rest". An item that the resave makes in the trash is restored as "trash".
// After a refusal the save is given the path "mine".
func TestResaveAddsAWritersOutputToNoOther(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	other := dialWith(t, cluster, func(*client.Config) {})
	for i, test := range []struct{ writer, meanwhile, to, want string }{
		{"makes", "empty", "", "f=new  mine=half rest"},
		{"empties", "empty", "", "f=new  mine=half rest"},
		{"empties", "put", "", "f=other mine=half rest"},
		{"empties", "empty move", "", "g=new  mine=half rest"},
		{"empties", "empty", "/f", "f=new  mine=half rest"},
		{"empties", "remove put", "/f", "f=other mine=half rest"},
		{"empties, edits", "empty", "", "f=new  mine=Half rest"},
		{"appends, edits", "empty", "", "f=new  mine=Half rest"},
		{"empties, loses its write", "empty", "", "f=new  mine=half rest"},
		{"empties, loses its answer", "empty", "", "f=new  trash=half rest"},
		{"empties", "empty remove", "", "trash=half rest"},

		{"appends", "empty", "", "f=new rest"},
		{"makes", "", "", "f=half rest"},
		{"makes", "append", "", "f=half +rest"},
		{"makes", "append", "/f", "f=half +rest"},
		{"makes", "append move put", "", "f=other g=half +rest"},
		{"makes, edits", "append", "", "f=Half +rest"},
		{"makes, loses its answer", "append", "", "f=half rest+"},
		{"makes", "remove put", "", "f=other trash=half rest"},
		{"makes", "remove", "/f", "f=half rest"},
		{"makes", "remove restore", "", "f=half rest"},
		{"makes", "remove restore", "/f", "f=half  mine=half rest"}, // By its path alone, it is not told from another.
	} {
		dir, s := fmt.Sprint("/", i), new(saboteur)
		c, f := dialWith(t, cluster, s.use), dir+"/f"
		begins, goesOn, _ := strings.Cut(test.writer, ", ")
		must(t)(c.Apply(ctx, optest.Parse("mkdir "+dir)))
		if begins != "makes" {
			must(t)(c.Put(ctx, f, nil, client.PutOptions{}))
		}
		w, err := c.OpenWriter(ctx, f, client.WriterOptions{Create: true, Spool: t.TempDir()})
		ok(t, err)
		if begins == "empties" {
			ok(t, w.Truncate(0))
		}
		ok(t, errors.Join(appendAndSync(w, "half "), second(w.Append([]byte("rest")))))
		switch goesOn {
		case "edits":
			ok(t, second(w.WriteAt([]byte("H"), 0)))
		case "loses its write", "loses its answer":
			saveInDoubt(t, w, s, goesOn == "loses its write")
		}
		kept, err := w.Keep(t.TempDir(), client.Metadata{})
		ok(t, errors.Join(err, w.Close()))

		var removedIn uint64
		for event := range strings.FieldsSeq(test.meanwhile) {
			switch event {
			case "empty":
				empty(t, other, f)
			case "append":
				ok(t, appendAndSync(openWriter(t, other, f), "+"))
			case "put":
				must(t)(other.Put(ctx, f, []byte("other"), client.PutOptions{Replace: true}))
			case "move":
				must(t)(other.Move(ctx, f, dir+"/g", client.MoveOptions{}))
			case "remove":
				removedIn = must(t)(other.Remove(ctx, f, client.RemoveOptions{Force: true}))
			case "restore":
				must(t)(other.RestoreTrash(ctx, api.TrashID(removedIn, 0), f))
			}
		}
		to := test.to
		if to != "" {
			to = dir + to
		}
		saved, err := c.Resave(ctx, kept, to)
		if errors.Is(err, client.ErrConflict) {
			saved, err = c.Resave(ctx, kept, dir+"/mine")
		}
		if saved.TrashID != "" {
			must(t)(c.RestoreTrash(ctx, saved.TrashID, dir+"/trash"))
		}
		if got := filesIn(t, c, dir); got != test.want || err != nil {
			t.Errorf("%+v: got %q, %v", test, got, err)
		}
	}
}
