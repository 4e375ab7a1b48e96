package clustertest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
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
	replaceAfterAResume(t, false)
}

func TestAnEditThatReplacesItsOwnMarkedFileIsWholeIfItsFinishResumes(t *testing.T) {
	replaceAfterAResume(t, true)
}

func replaceAfterAResume(t *testing.T, resumeAgain bool) {
	c, ctx := start(t), t.Context()
	put(t, c, "/f")
	dead, _, err := c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	dead.Abandon(ctx)
	w := openWriter(t, c, "/f")
	m, _, err := c.Mark(ctx, "/f", client.MarkOptions{Resume: true})
	ok(t, err)
	ok(t, second(w.Append([]byte("the rest"))))
	// The Writer's base is from before the resume, and so brings the dead writer back.
	ok(t, second(w.SaveTo(c.Begin().Finish(m, "/f", resumeAgain), "/f", client.SaveOptions{Replace: true})))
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

// The copy that such a save makes counts the lost mark only if its base did.
func TestAnEditThatReplacesItsFileUnderALostMarkIsWholeUnlessThatWasAPart(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	for i := range 8 {
		dead, savesFirst, marksAgain := i&1 != 0, i&2 != 0, i&4 != 0
		t.Run(fmt.Sprint(dead, savesFirst, marksAgain), func(t *testing.T) {
			s, ctx := newStory(t, cluster, i), t.Context()
			ok(t, second(s.admin.Put(ctx, s.path, make([]byte, api.MaxInline), client.PutOptions{})))
			if dead {
				m, _, err := s.admin.Mark(ctx, s.path, client.MarkOptions{})
				ok(t, err)
				m.Abandon(ctx)
			}
			w := openWriter(t, s.c, s.path)
			m, _, err := s.c.Mark(ctx, s.path, client.MarkOptions{})
			ok(t, err)
			if savesFirst {
				ok(t, second(w.WriteAt([]byte("first"), 0)))
				ok(t, second(w.Sync()))
			}
			s.endLeases()
			ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
			tx := s.c.Begin().Finish(m, s.path, false)
			if marksAgain {
				ok(t, second(w.SaveTo(s.c.Begin().Mark(m, s.path, false), s.path, client.SaveOptions{Replace: true})))
			}
			ok(t, second(w.SaveTo(tx, s.path, client.SaveOptions{Replace: !marksAgain})))
			wantUnfinished(t, s.admin, s.path, dead)
		})
	}
}

func TestACopyOfAPartIsNotMadeWholeByALostMark(t *testing.T) {
	t.Parallel()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	put(t, s.admin, "/part")
	put(t, s.admin, "/f")
	_, _, err := s.admin.Mark(ctx, "/part", client.MarkOptions{})
	ok(t, err)
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	s.endLeases()
	ok(t, second(s.c.Begin().Copy("/part", "/f", client.CopyOptions{Replace: true}).Finish(m, "/f", false).Commit(ctx)))
	wantUnfinished(t, s.admin, "/f", true)
}

func TestALostMarkDoesNotFinishAPartThatHasReplacedItsFile(t *testing.T) {
	t.Parallel()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	put(t, s.admin, "/part")
	put(t, s.admin, "/f")
	_, _, err := s.admin.Mark(ctx, "/part", client.MarkOptions{})
	ok(t, err)
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	s.endLeases()
	ok(t, second(s.admin.Copy(ctx, "/part", "/f", client.CopyOptions{Replace: true, Force: true})))
	if _, err := s.c.Begin().Finish(m, "/f", false).Commit(ctx); !errors.Is(err, client.ErrConflict) {
		t.Errorf("the finish gave %v", err)
	}
	wantUnfinished(t, s.admin, "/f", true)
}

func TestALostMarkFinishesTheFileThatItsTransactionMovesOrGuards(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	for i, moves := range []bool{true, false} {
		s, ctx := newStory(t, cluster, i), t.Context()
		from, to := s.newPath(), s.newPath()
		put(t, s.admin, from)
		m, _, err := s.c.Mark(ctx, from, client.MarkOptions{})
		ok(t, err)
		tx := s.c.Begin().Move(from, to, client.MoveOptions{}).Finish(m, to, false)
		if !moves {
			to = from
			version, err := s.c.Begin().Put(to, []byte("rewritten"), client.PutOptions{Replace: true}).Commit(ctx)
			ok(t, err)
			tx = s.c.Begin().IfSame(to, version).Finish(m, to, false)
		}
		s.endLeases()
		ok(t, second(tx.Commit(ctx)))
		wantUnfinished(t, s.admin, to, false)
	}
}

func TestALostMarkDoesNotFinishAPartThatItsTransactionPutsAtItsPath(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	for i, how := range []string{"moved", "restored", "restored after a move", "edited"} {
		t.Run(how, func(t *testing.T) {
			s, ctx := newStory(t, cluster, i), t.Context()
			own, part := s.newPath(), s.newPath()
			put(t, s.admin, own)
			ok(t, second(s.admin.Put(ctx, part, make([]byte, api.MaxInline+1), client.PutOptions{})))
			dead, _, err := s.admin.Mark(ctx, part, client.MarkOptions{})
			ok(t, err)
			dead.Abandon(ctx)
			m, _, err := s.c.Mark(ctx, own, client.MarkOptions{})
			ok(t, err)
			s.endLeases()
			tx := s.c.Begin().Finish(m, own, false)
			switch how {
			case "moved":
				ok(t, second(tx.Move(part, own, client.MoveOptions{Replace: true}).Commit(ctx)))
			case "restored", "restored after a move":
				version, err := s.admin.Remove(ctx, part, client.RemoveOptions{})
				ok(t, err)
				if how == "restored" {
					tx.Remove(own, client.RemoveOptions{})
				} else {
					tx.Move(own, s.newPath(), client.MoveOptions{})
				}
				ok(t, second(tx.RestoreTrash(api.TrashID(version, 0), own).Commit(ctx)))
			case "edited":
				ok(t, second(s.admin.Move(ctx, part, own, client.MoveOptions{Replace: true})))
				w := openWriter(t, s.c, own)
				ok(t, second(w.WriteAt([]byte("edit"), 0)))
				if _, err := w.SaveTo(tx, own, client.SaveOptions{Replace: true}); !errors.Is(err, client.ErrConflict) {
					t.Errorf("the save gave %v", err)
				}
			}
			wantUnfinished(t, s.admin, own, true)
		})
	}
}

// finishAfterAnother has a writer lose its mark, and finish after another has marked the file. It reports whether that is then whole.
func finishAfterAnother(t *testing.T, resumesAndDies bool) bool {
	t.Helper()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	put(t, s.admin, "/f")
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	s.endLeases()
	theirs, _, err := s.admin.Mark(ctx, "/f", client.MarkOptions{Resume: resumesAndDies})
	ok(t, err)
	if resumesAndDies {
		theirs.Abandon(ctx)
	} else {
		must(t)(theirs.Finish(ctx, nil))
	}
	must(t)(s.c.Begin().Finish(m, "/f", false).Commit(ctx))
	info, err := s.admin.Stat(ctx, "/f")
	ok(t, err)
	return !info.Unfinished
}

func TestALostMarkDoesNotFinishForOneWhoResumedItAndDied(t *testing.T) {
	t.Parallel()
	if finishAfterAnother(t, true) {
		t.Error("it passes for whole")
	}
}

func TestALostMarkIsFinishedAfterAnotherWriterHasComeAndGone(t *testing.T) {
	t.Parallel()
	if !finishAfterAnother(t, false) {
		t.Error("it stays unfinished")
	}
}

// displace ends the story's leases. Its file is then finished by hand, and another writer leaves a part in it.
func (s *writerStory) displace(path string) {
	s.endLeases()
	must(s.T)(s.admin.DeclareWhole(s.Context(), path))
	dead := s.admin.NewMark()
	part := &api.Patch{Path: path, Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: []byte("half")}}}}
	must(s.T)(s.admin.Begin().Patch(part).Mark(dead, path, false).Commit(s.Context()))
	dead.Abandon(s.Context())
}

// The file counts the writer again, but the version that it copies does not.
func TestADisplacedMarkThatWasSetAgainTakesNoPlaceInAnOlderCopy(t *testing.T) {
	t.Parallel()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	must(t)(s.admin.Put(ctx, "/f", make([]byte, api.MaxInline), client.PutOptions{}))
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	s.displace("/f")
	w := openWriter(t, s.c, "/f")
	ok(t, second(w.WriteAt([]byte("edit"), api.MaxInline)))
	must(t)(s.c.Begin().Mark(m, "/f", false).Commit(ctx))
	s.endLeases()
	ok(t, second(w.SaveTo(s.c.Begin().Finish(m, "/f", false), "/f", client.SaveOptions{Replace: true})))
	wantUnfinished(t, s.admin, "/f", true)
}

func TestAGuardedFinishFollowsItsFileToWhereItMayOnlyRead(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	put(t, operator, "/work/out")
	grants := []*admin.Grant{{Path: "/", Read: true}, {Path: "/work", Read: true, Write: true}}
	worker, err := admin.Of(operator).CreateToken(ctx, "worker", admin.TokenOptions{Grants: grants})
	ok(t, err)
	c := dialWith(t, cluster, func(config *client.Config) { config.Token = worker.Bearer() })
	m, _, err := c.Mark(ctx, "/work/out", client.MarkOptions{})
	ok(t, err)
	seen := must(t)(operator.Move(ctx, "/work/out", "/archived", client.MoveOptions{}))

	tx := c.Begin().IfSame("/archived", seen).Finish(m, "/archived", false)
	w := openWriter(t, c, "/archived")
	ok(t, second(w.Append([]byte("more"))))
	wantCode(t, second(w.SaveTo(tx, "/archived", client.SaveOptions{})), client.ErrDenied)
	wantUnfinished(t, operator, "/archived", true)
	must(t)(tx.Commit(ctx))
	wantUnfinished(t, operator, "/archived", false)
}
