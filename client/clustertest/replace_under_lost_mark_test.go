package clustertest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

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

func TestResaveTakesNoPlaceInAPartToWhichALiveMarkWasRedirected(t *testing.T) {
	t.Parallel()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	put(t, s.admin, "/f")
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	dead := s.admin.NewMark()
	attached, err := s.admin.Begin().Put("/f", []byte("half"), client.PutOptions{Replace: true, Force: true}).Mark(dead, "/f", false).Commit(ctx)
	ok(t, err)
	dead.Abandon(ctx)
	ok(t, m.Redirect(ctx, attached))
	w := openWriter(t, s.c, "/f")
	ok(t, second(w.Append([]byte("line"))))
	w.NoteProgress(false, m)
	kept, err := w.Keep(s.keptDir, "/f", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	ok(t, second(s.admin.Resave(ctx, kept, "")))
	wantUnfinished(t, s.admin, "/f", true)
}

// Only the Writer's token could settle the doubt, so the changes may go only to a new or empty file.
func TestResaveBesideADoubtFinishesNoEmptyFileOfAnother(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	plain := dialAs(t, cluster, "plain", false)
	var s saboteur
	c := dialWith(t, cluster, s.use)
	for _, path := range []string{"/part", "/own"} {
		must(t)(c.Put(ctx, path, nil, client.PutOptions{}))
	}
	dead, _, err := plain.Mark(ctx, "/part", client.MarkOptions{})
	ok(t, err)
	dead.Abandon(ctx)
	m, _, err := c.Mark(ctx, "/own", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, c, "/own")
	ok(t, second(w.Append([]byte("line"))))
	saveInDoubt(t, w, &s, true)
	w.NoteProgress(false, m)
	kept, err := w.Keep(t.TempDir(), "/own", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	ok(t, second(plain.Resave(ctx, kept, "/part")))
	wantUnfinished(t, plain, "/part", true)
}
