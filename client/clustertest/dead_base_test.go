package clustertest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// Each way makes a new file of an edit and the file that it lies over. That is whole just if its writer had not died.
func TestAFileThatIsMadeFromAnEditOfAPartIsNotWhole(t *testing.T) {
	c, ctx := start(t), t.Context()
	resave := func(w *client.Writer, m *client.Mark, from, to string) {
		w.NoteProgress(false, m)
		kept, err := w.Keep(t.TempDir(), from, client.Metadata{})
		ok(t, errors.Join(err, w.Close()))
		m.Abandon(ctx)
		ok(t, second(c.Resave(ctx, kept, to)))
	}
	for name, save := range map[string]func(w *client.Writer, from, to string){
		"replace": func(w *client.Writer, _, to string) {
			ok(t, second(w.SaveTo(c.Begin(), to, client.SaveOptions{Replace: true})))
		},
		"trash": func(w *client.Writer, _, to string) {
			ok(t, second(w.SaveToTrash(to, client.Metadata{})))
			ok(t, second(c.RestorePath(ctx, to, client.RestoreOptions{})))
		},
		"resave after a mark": func(w *client.Writer, from, to string) {
			m, _, err := c.Mark(ctx, from, client.MarkOptions{})
			ok(t, err)
			resave(w, m, from, to)
		},
		"resave after a save": func(w *client.Writer, from, to string) {
			m := c.NewMark()
			ok(t, second(w.SaveTo(c.Begin().Mark(m, from, false), from, client.SaveOptions{})))
			resave(w, m, from, to)
		},
	} {
		for _, dead := range []bool{true, false} {
			from := fmt.Sprint("/", name, " ", dead)
			put(t, c, from)
			if dead {
				m, _, err := c.Mark(ctx, from, client.MarkOptions{})
				ok(t, err)
				m.Abandon(ctx)
			}
			w := openWriter(t, c, from)
			ok(t, second(w.WriteAt([]byte("edit"), 0)))
			save(w, from, from+" copy")
			if info, err := c.Stat(ctx, from+" copy"); err != nil || info.Unfinished != dead {
				t.Errorf("%s: unfinished is %v: %v", from, info.GetUnfinished(), err)
			}
		}
	}
}
