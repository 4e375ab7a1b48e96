package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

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
	known.Bug(t)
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
