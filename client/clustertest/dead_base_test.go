package clustertest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Each way makes a new file of an edit and the file that it lies over. That is whole just if its writer had not died.
func TestAFileThatIsMadeFromAnEditOfAPartIsNotWhole(t *testing.T) {
	c, ctx := start(t), t.Context()
	edit := func(h *write.Handle) *write.Handle {
		ok(t, h.WriteAt(ctx, []byte("edit"), 0))
		return h
	}
	resave := func(h *write.Handle, to string) {
		kept, err := h.Keep(t.TempDir(), finishing)
		h.Close()
		ok(t, errors.Join(err, second(c.Resave(ctx, kept, to))))
	}
	for name, save := range map[string]func(from, to string){
		"replace": func(from, to string) {
			w := openWriter(t, c, from)
			ok(t, second(w.WriteAt([]byte("edit"), 0)))
			ok(t, second(w.SaveTo(c.Begin(), to, client.SaveOptions{Replace: true})))
		},
		"win": func(from, to string) {
			h := edit(servertest.LiveWriter(t, c, from))
			must(t)(c.Put(ctx, from, []byte("another's"), client.PutOptions{Replace: true, Force: true}))
			ok(t, second(h.Save(ctx, finishing)))
			must(t)(c.Move(ctx, from, to, client.MoveOptions{}))
		},
		"trash": func(from, to string) {
			h := edit(servertest.LiveWriter(t, c, from))
			must(t)(c.Remove(ctx, from, client.RemoveOptions{Force: true}))
			saved, err := h.Save(ctx, finishing)
			ok(t, err)
			must(t)(c.RestoreTrash(ctx, saved.TrashID, to))
		},
		"resave after an open": func(from, to string) { resave(edit(servertest.LiveWriter(t, c, from)), to) },
		"resave after a save": func(from, to string) {
			h := edit(servertest.OpenFile(t, c, from))
			ok(t, second(h.Save(ctx, write.SaveOptions{})))
			resave(h, to)
		},
	} {
		for _, dead := range []bool{true, false} {
			from := fmt.Sprint("/", name, " ", dead)
			put(t, c, from)
			if dead {
				servertest.DeadWriter(t, c, from)
			}
			save(from, from+" copy")
			wantUnfinished(t, c, from+" copy", dead)
		}
	}
}
