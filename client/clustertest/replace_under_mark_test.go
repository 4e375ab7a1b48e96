package clustertest

import (
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A Writer replaces its marked file by a copy of that, from before or after it was marked. The result is whole just if no writer had died.
func TestAnEditThatReplacesItsOwnMarkedFileIsWholeUnlessThatWasAPart(t *testing.T) {
	c, ctx := start(t), t.Context()
	for _, dead := range []bool{true, false} {
		for _, savesFirst := range []bool{true, false} {
			path := fmt.Sprint("/", dead, " ", savesFirst)
			ok(t, second(c.Put(ctx, path, make([]byte, api.MaxInline), client.PutOptions{})))
			if dead {
				m, _, err := c.Mark(ctx, path, client.MarkOptions{})
				ok(t, err)
				m.Abandon(ctx)
			}
			w := openWriter(t, c, path)
			m, _, err := c.Mark(ctx, path, client.MarkOptions{})
			ok(t, err)
			if savesFirst {
				ok(t, second(w.WriteAt([]byte("first"), 0)))
				ok(t, second(w.Sync()))
			}
			ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
			ok(t, second(w.SaveTo(c.Begin().Finish(m, path, false), path, client.SaveOptions{Replace: true})))
			if info, err := c.Stat(ctx, path); err != nil || info.Unfinished != dead {
				t.Errorf("%s: unfinished is %v: %v", path, info.GetUnfinished(), err)
			}
		}
	}
}

func TestARestoreOfAPartIsNotMadeWholeByALaterMark(t *testing.T) {
	c, ctx := start(t), t.Context()
	put(t, c, "/f")
	m, part, err := c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	ok(t, second(m.Finish(ctx, nil)))
	m, _, err = c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	ok(t, second(m.Finish(ctx, c.Begin().Copy("/f", "/f", client.CopyOptions{From: c.At(part), Replace: true}))))
	if info, err := c.Stat(ctx, "/f"); err != nil || !info.Unfinished {
		t.Errorf("unfinished is %v: %v", info.GetUnfinished(), err)
	}
}
