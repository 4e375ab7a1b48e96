package clustertest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// In each story a writer marks and finishes a file under faults. It must finish for itself, and never for another who has died.
func TestAFileCountsItsWriterOnceUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	eachStory(t, func(t *testing.T, seed int) { newStory(t, cluster, seed).tellOfMarks() })
}

func (s *writerStory) tellOfMarks() {
	ctx := s.Context()
	if s.rng.IntN(3) == 0 {
		s.path = strings.Repeat("/d", api.MaxClaimDepth) + s.path
	}
	ok(s, second(s.admin.Put(ctx, s.path, nil, client.PutOptions{Parents: true})))
	dead := s.rng.IntN(3) > 0
	if dead {
		m := s.admin.NewMark()
		ok(s, second(s.admin.Begin().Mark(m, s.path, false).Commit(ctx)))
		m.Abandon(ctx)
	}
	w, m := openWriter(s.T, s.c, s.path), s.c.NewMark()
	for step := range 12 {
		switch s.rng.IntN(6) {
		case 0:
			s.endLeases()
		case 1:
			s.deliverLost()
		case 2:
			ok(s, second(s.c.Mkdir(ctx, fmt.Sprint("/", s.token, " ", step), client.MkdirOptions{})))
		default:
			s.saveWithMark(w, m, dead)
		}
	}
	if s.rng.IntN(2) == 0 {
		ok(s, second(w.SaveTo(s.c.Begin().Finish(m, s.path, false), s.path, client.SaveOptions{})))
	} else {
		s.Log("resave")
		w.NoteProgress(false, m)
		kept, err := w.Keep(s.keptDir, s.path, client.Metadata{})
		ok(s, errors.Join(err, w.Close()))
		s.endLeases()
		ok(s, second(s.admin.Resave(ctx, kept, "")))
	}
	s.deliverLost()
	wantUnfinished(s.T, s.admin, s.path, dead)
}

func (s *writerStory) saveWithMark(w *client.Writer, m *client.Mark, dead bool) {
	finish, mishap := s.rng.IntN(2) == 0, mishap(s.rng.IntN(int(lostWrite)+1))
	tx := s.c.Begin().Mark(m, s.path, false)
	if finish {
		tx.Finish(m, s.path, false)
	}
	if s.rng.IntN(2) == 0 {
		ok(s, second(w.Append([]byte("x"))))
	}
	s.link.arm(mishap)
	var err error
	if s.rng.IntN(2) == 0 {
		_, err = w.SaveTo(tx, s.path, client.SaveOptions{})
	} else {
		_, err = tx.Patch(&api.Patch{Path: s.path}).Commit(s.Context())
	}
	s.link.arm(noMishap)
	s.Logf("finish %v with mishap %d: %v", finish, mishap, err)
	if mishap == noMishap {
		ok(s, err)
	}
	if dead || err == nil {
		wantUnfinished(s.T, s.admin, s.path, dead || !finish)
	}
}

// In each story a writer's base is taken at some point among moves, lost leases and faults, and put back with Replace.
// If another had the file marked in that base, it has that one's part, and is never whole.
func TestAReplaceMakesNoOthersPartWholeUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	eachStory(t, func(t *testing.T, seed int) { newStory(t, cluster, seed).tellOfReplacing() })
}

func (s *writerStory) tellOfReplacing() {
	ctx := s.Context()
	ok(s, second(s.admin.Put(ctx, s.path, make([]byte, api.MaxInline), client.PutOptions{})))
	m, theirs := s.c.NewMark(), s.admin.NewMark()
	mark := func(mishap mishap) {
		s.link.arm(mishap)
		_, err := s.c.Begin().Patch(&api.Patch{Path: s.path}).Mark(m, s.path, false).Commit(ctx)
		s.link.arm(noMishap)
		s.Logf("mark with mishap %d: %v", mishap, err)
	}
	move := func() {
		to := s.newPath()
		s.Log("move")
		ok(s, second(s.admin.Move(ctx, s.path, to, client.MoveOptions{})))
		s.path = to
	}
	shuffle := func() {
		for range s.rng.IntN(4) {
			switch s.rng.IntN(4) {
			case 0:
				s.endLeases()
			case 1:
				s.deliverLost()
			case 2:
				move()
			default:
				mark(mishap(s.rng.IntN(int(lostWrite) + 1)))
			}
		}
	}
	mark(noMishap)
	shuffle()
	if s.rng.IntN(2) == 0 {
		s.endLeases()
	}
	ok(s, second(s.admin.Begin().Mark(theirs, s.path, s.rng.IntN(3) > 0).Commit(ctx)))
	shuffle()
	w := openWriter(s.T, s.c, s.path)
	ok(s, second(w.WriteAt([]byte("edit"), api.MaxInline)))
	shuffle()
	theirs.Abandon(ctx)
	move() // At the base's own path, a lost mark can take the place of one who resumed it, which is a known bug.
	ok(s, second(w.SaveTo(s.c.Begin().Finish(m, s.path, false), s.path, client.SaveOptions{Replace: true})))
	s.deliverLost()
	wantUnfinished(s.T, s.admin, s.path, true)
}
