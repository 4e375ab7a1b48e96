package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterAMove(t *testing.T) {
	known.Bug(t)
	c, ctx := start(t), t.Context()
	ok(t, second(c.Put(ctx, "/f", make([]byte, api.MaxInline), client.PutOptions{})))
	m, _, err := c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/f")
	ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
	ok(t, second(c.Move(ctx, "/f", "/g", client.MoveOptions{})))
	ok(t, second(w.SaveTo(c.Begin().Finish(m, "/g", false), "/g", client.SaveOptions{Replace: true})))
	wantUnfinished(t, c, "/g", false)
}

func TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterAResume(t *testing.T) {
	known.Bug(t)
	c, ctx := start(t), t.Context()
	put(t, c, "/f")
	dead, _, err := c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	dead.Abandon(ctx)
	w := openWriter(t, c, "/f")
	m, _, err := c.Mark(ctx, "/f", client.MarkOptions{Resume: true})
	ok(t, err)
	ok(t, second(w.Append([]byte("the rest"))))
	ok(t, second(w.SaveTo(c.Begin().Finish(m, "/f", false), "/f", client.SaveOptions{Replace: true})))
	wantUnfinished(t, c, "/f", false)
}
