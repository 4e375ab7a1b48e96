package gc

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// holders counts the objects of the bucket that have some bytes.
func (w *world) holders(secret []byte) (n int) {
	for object, err := range w.store.List(w.ctx, "", "") {
		w.must(err)
		data, err := w.store.Get(w.ctx, object.Key, objstore.Range{})
		w.must(err)
		if bytes.Contains(data, secret) {
			n++
		}
	}
	return n
}

func TestDiscardedBytesLeaveTheBucket(t *testing.T) {
	routine := func(w *world) { w.collect(Request{Routine: true}) }
	for _, c := range []struct {
		name     string
		size     int
		maxSpans int
		named    bool
		collect  func(*world)
	}{
		{"a body goes with the next collection", 2000, maxSpans, false, routine},
		{"a body goes from a copy that keeps its room", 2000, 1, false, routine},
		{"earlier states of its directory go with an audit", 20, maxSpans, false, func(w *world) { w.collect(Request{Audit: true}) }},
		{"that audit comes by itself in an idle tree", 20, maxSpans, false, func(w *world) {
			for range 4 {
				routine(w)
				time.Sleep(time.Duration(auditHistories) * history)
			}
		}},
		{"what a name has kept goes with an audit after its release", 2000, maxSpans, true, func(w *world) {
			routine(w)
			w.do(release("kept"))
			w.age()
			w.collect(Request{Audit: true})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			set(t, &maxSpans, c.maxSpans)
			inWorld(t, func(w *world) {
				secret := w.noise(c.size)
				w.fill(30, "/a", "/cohort", "/z")
				w.do(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/cohort/15x", Content: &api.Put_Data{Data: secret}}}})
				for round := range 3 { // Each of these packs of nodes has the directory, and stays nearly all alive.
					w.fill(1, "/cohort")
					w.fill(300, fmt.Sprint("/other/", round))
					w.age()
				}
				if c.named {
					w.do(name("kept", 0))
				}
				w.collect(Request{})
				w.destroy("/cohort/15x")
				w.age()
				if w.holders(secret) == 0 {
					t.Fatal("the search does not find the bytes")
				}
				c.collect(w)
				w.age()
				if n := w.holders(secret); n != 0 {
					t.Errorf("%d objects still have the bytes", n)
				}
				w.readsBack(w.snapshot())

				w.age()
				w.collect(Request{})
				w.age()
				if again := w.collect(Request{Routine: true}); again.GetCompactedPacks() != 0 {
					t.Errorf("%d packs are copied once more", again.GetCompactedPacks())
				}
			})
		})
	}
}
