package gc

import (
	"testing"
	"time"
)

// A collector that has been overtaken would sweep by a newer catalog than its successor traces by.
// So it could delete the commits of a version that the successor believes to need them.
func TestACollectionDoesNotWaitForCommitsThatAnOvertakenSweepHasDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		w.fill(1, "/later")
		w.age()

		overtaken := w.stopAt(BeforeChunks)

		// No peer of the successor still has old commits in memory.
		successor := &sleeper{result: make(chan error, 1)}
		successor.closeAt(string(BeforeChunks))
		g := w.newCollector(&successor.gate)
		g.cfg.Log = w.newLog(catalogOnly{w})
		go func() {
			_, err := g.Collect(w.ctx, Request{})
			successor.result <- err
		}()
		<-successor.reached

		// The name gets a tree of its own, so its commits are no longer kept.
		w.must(w.gc.writeNames(w.ctx))
		_ = overtaken.wake() // It cannot finish.
		time.Sleep(storeLag)

		began := time.Now()
		_ = successor.wake() // It may finish, or give up.
		if took := time.Since(began); took >= showTimeout/2 {
			w.t.Errorf("the collection waited %v for a commit that no kept version needs", took.Round(time.Second))
		}
		w.readsBack(held, w.snapshot())
	})
}
