package clustertest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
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

func TestAResaveTakesNoPlaceOfOneWhoDiedAfterAFinishByHand(t *testing.T) {
	t.Parallel()
	s, ctx := newStory(t, servertest.Start(t, 1, servertest.WithKeys(t)), 0), t.Context()
	put(t, s.admin, "/f")
	m, _, err := s.c.Mark(ctx, "/f", client.MarkOptions{})
	ok(t, err)
	w := openWriter(t, s.c, "/f")
	ok(t, second(w.Append([]byte("line"))))
	w.NoteProgress(false, m)
	kept, err := w.Keep(s.keptDir, "/f", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	s.displace("/f")
	ok(t, second(s.admin.Resave(ctx, kept, "")))
	wantUnfinished(t, s.admin, "/f", true)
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

// The model knows by name the writers that a file only counts.
func TestASharedFileCountsJustItsWritersThroughLostMarksAndResumes(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	type writer struct {
		*writerStory
		mark          *client.Mark
		live, counted bool
	}
	var writers []*writer
	for i := range 3 {
		s := newStory(t, cluster, i)
		writers = append(writers, &writer{writerStory: s, mark: s.c.NewMark()})
	}
	admin, rng := cluster.Client(), rand.New(rand.NewPCG(1, 0))
	put(t, admin, "/log")
	abandoned := uint64(0)
	resumed := func() {
		abandoned = 0
		for _, w := range writers {
			w.counted = w.live
			// This does what the next renewal of its lease would.
			must(t)(w.c.Put(ctx, fmt.Sprint("/", w.token), nil, client.PutOptions{Replace: true}))
		}
	}
	for step := range 300 {
		w := writers[rng.IntN(len(writers))]
		switch choice := rng.IntN(20); {
		case choice < 8:
			must(t)(w.c.Begin().Mark(w.mark, "/log", choice == 0).Commit(ctx))
			w.live, w.counted = true, true
			if choice == 0 {
				resumed()
			}
		case choice < 13:
			w.endLeases()
			w.live = false
		case choice < 16 && w.mark.Set():
			must(t)(w.c.Begin().Finish(w.mark, "/log", false).Commit(ctx))
			w.live, w.counted = false, false
		case choice < 18:
			w.mark.Abandon(ctx)
			if w.counted {
				abandoned++
			}
			w.live, w.counted = false, false
		default:
			must(t)(admin.DeclareWhole(ctx, "/log"))
			resumed()
		}
		if slices.ContainsFunc(writers, func(w *writer) bool { return w.live && !w.mark.Live() }) {
			// The machine has stalled, and the model cannot know when the lease ended.
			for _, w := range writers {
				w.mark.Abandon(ctx)
				w.endLeases()
				w.live = false
			}
			must(t)(admin.DeclareWhole(ctx, "/log"))
			resumed()
		}
		info, err := admin.Stat(ctx, "/log")
		ok(t, err)
		want := abandoned
		for _, w := range writers {
			if w.counted {
				want++
			}
		}
		if info.Writers != want {
			t.Fatalf("step %d: the file counts %d writers, want %d", step, info.Writers, want)
		}
	}
}
