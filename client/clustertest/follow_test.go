package clustertest

import (
	"errors"
	"testing"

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
