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
