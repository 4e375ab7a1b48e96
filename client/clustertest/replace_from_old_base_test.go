package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterAMove(t *testing.T) {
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

func TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterALostLease(t *testing.T) {
	t.Parallel()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	must(t)(s.admin.Put(ctx, "/f", make([]byte, api.MaxInline), client.PutOptions{}))
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, s.c, "/f")
	ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
	s.endLeases()
	must(t)(s.c.Begin().Mark(m, "/f", false).Commit(ctx))
	ok(t, second(w.SaveTo(s.c.Begin().Finish(m, "/f", false), "/f", client.SaveOptions{Replace: true})))
	wantUnfinished(t, s.admin, "/f", false)
}

// Neither place at which the mark was set is that of the base.
func TestAnEditThatReplacesItsOwnMarkedFileIsWholeAfterTwoMoves(t *testing.T) {
	known.Bug(t)
	c, ctx := start(t), t.Context()
	must(t)(c.Put(ctx, "/f", make([]byte, api.MaxInline), client.PutOptions{}))
	m, _, err := c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	must(t)(c.Move(ctx, "/f", "/g", client.MoveOptions{}))
	w := openWriter(t, c, "/g")
	ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
	must(t)(c.Move(ctx, "/g", "/h", client.MoveOptions{}))
	ok(t, second(w.SaveTo(c.Begin().Finish(m, "/h", false), "/h", client.SaveOptions{Replace: true})))
	wantUnfinished(t, c, "/h", false)
}

// In each case the base counts a writer who is not the mark's, and whose place the mark has not taken.
func TestAnEditOfAnothersPartIsNotMadeWholeByAMark(t *testing.T) {
	c, ctx := start(t), t.Context()
	other := c.Fork()
	mark := func(c *client.Client, path string, resume bool) *client.Mark {
		m, _, err := c.Mark(ctx, path, client.MarkOptions{Resume: resume})
		ok(t, err)
		return m
	}
	rewrite := func(path string) {
		must(t)(other.Put(ctx, path, make([]byte, api.MaxInline), client.PutOptions{Replace: true, Force: true}))
	}
	for name, story := range map[string]func(path string, open func()) *client.Mark{
		"/beside a dead writer": func(path string, open func()) *client.Mark {
			mark(other, path, false).Abandon(ctx)
			defer open()
			return mark(c, path, false)
		},
		"/died after the resume": func(path string, open func()) *client.Mark {
			m := mark(c, path, true)
			mark(other, path, false).Abandon(ctx)
			open()
			return m
		},
		"/a part took the name": func(path string, open func()) *client.Mark {
			m := mark(c, path, true)
			rewrite(path)
			mark(other, path, false).Abandon(ctx)
			open()
			return m
		},
		"/marked later": func(path string, open func()) *client.Mark {
			mark(other, path, false).Abandon(ctx)
			open()
			return mark(c, path, false)
		},
		"/went on after the base": func(path string, open func()) *client.Mark {
			theirs := mark(other, path, false)
			open()
			must(t)(theirs.Finish(ctx, other.Begin().Patch(&api.Patch{Path: path, Edits: []*api.Edit{{Content: &api.Edit_Data{Data: []byte("rest")}}}})))
			return mark(c, path, true)
		},
		"/resumed another file": func(path string, open func()) *client.Mark {
			mark(other, path, false).Abandon(ctx)
			open()
			rewrite(path)
			return mark(c, path, true)
		},
		"/went to another file": func(path string, open func()) *client.Mark {
			m := mark(c, path, false)
			must(t)(c.Begin().Put(path+" other", nil, client.PutOptions{}).Mark(m, path+" other", false).Commit(ctx))
			mark(other, path, true).Abandon(ctx)
			open()
			must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
			return m
		},
		"/finished before": func(path string, open func()) *client.Mark {
			m := mark(c, path, false)
			must(t)(m.Finish(ctx, nil))
			mark(other, path, false).Abandon(ctx)
			open()
			must(t)(c.Begin().Mark(m, path, false).Commit(ctx))
			return m
		},
	} {
		rewrite(name)
		var w *client.Writer
		m := story(name, func() { w = openWriter(t, c, name) })
		ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
		moved := name + " moved"
		must(t)(c.Move(ctx, name, moved, client.MoveOptions{}))
		ok(t, second(w.SaveTo(c.Begin().Finish(m, moved, false), moved, client.SaveOptions{Replace: true})))
		if info, err := c.Stat(ctx, moved); err != nil || !info.Unfinished {
			t.Errorf("%s: it passes for whole: %v", name, err)
		}
	}
}

// The mark is lost, and another takes its place and writes a part. The base has one writer, but that is the other.
func TestAnEditOfThePartOfOneWhoResumedALostMarkIsNotMadeWhole(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	for seed, name := range []string{"moved", "marked again"} {
		t.Run(name, func(t *testing.T) {
			s, ctx := newStory(t, cluster, seed), t.Context()
			path := s.path
			must(t)(s.admin.Put(ctx, path, make([]byte, api.MaxInline), client.PutOptions{Replace: true}))
			m, _, err := s.c.Mark(ctx, path, client.MarkOptions{})
			ok(t, err)
			s.endLeases()
			theirs := s.admin.NewMark()
			part := &api.Patch{Path: path, Edits: []*api.Edit{{Content: &api.Edit_Data{Data: []byte("part")}}}}
			must(t)(s.admin.Begin().Patch(part).Mark(theirs, path, true).Commit(ctx))
			w := openWriter(t, s.c, path)
			ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
			if name == "moved" {
				path += " moved"
				must(t)(s.admin.Move(ctx, s.path, path, client.MoveOptions{}))
			} else {
				must(t)(s.c.Begin().Mark(m, path, false).Commit(ctx))
			}
			theirs.Abandon(ctx)
			ok(t, second(w.SaveTo(s.c.Begin().Finish(m, path, false), path, client.SaveOptions{Replace: true})))
			wantUnfinished(t, s.admin, path, true)
		})
	}
}
