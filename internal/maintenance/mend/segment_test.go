package mend_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

func TestTheCommitsOfAHarmedSegmentGetSecondCopiesAgain(t *testing.T) {
	for name, harm := range map[string]func(w *world, key string){
		"lost":      func(w *world, key string) { w.must(w.fake.Delete(w.t.Context(), key)) },
		"cut short": func(w *world, key string) { w.harm(key, slices.Clone(w.store.recordOf(key).data[:1000])) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.start()
				w.Committer.OfferRule(t.Context(), true)
				Pass(time.Second)
				for i := range 130 {
					w.Do("mkdir /d%d", i)
				}
				Pass(2 * time.Minute)
				root := w.Register.Root()
				first := commitlog.ID{Number: 64, Epoch: root.Head.Epoch}.Pack()
				harm(w, segment.ID{First: first, Count: 64}.Copies(root.Tree)[0])
				Pass(time.Minute)
				if found := w.check(); len(found) == 0 || !found[0].GetSpared() {
					t.Fatalf("a check found %v", found)
				}
				Pass(time.Hour)
				if found := w.check(); len(found) > 0 {
					t.Errorf("after some patrols a check found %v", found)
				}
			})
		})
	}
}
