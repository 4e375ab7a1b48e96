package gc

import (
	"context"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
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

// A backup reads the version at which it began, and holds nothing but collection off.
func TestASweepUnderWayLeavesABackupTheCommitsOfAReleasedName(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		w.fill(1, "/later")
		w.age()
		s := w.stopAt(BeforeChunks)

		w.must(w.gc.HoldForBackup(w.ctx, &api.HoldCollectionRequest{Nonce: 1}))
		backedUp := w.root.Root().Head
		w.do(release("held"))
		w.refused(s.wake(), api.Code_CONFLICT)
		time.Sleep(storeLag)

		ctx, cancel := context.WithTimeout(w.ctx, time.Hour)
		defer cancel()
		log := w.newLog(nil)
		state, err := log.StateAt(ctx, nil, backedUp)
		w.must(err)
		_, err = log.Open(ctx, state, held.version, nil, "/")
		w.must(err)
	})
}

// Its roots are old, and the newest catalog forwards only the nodes that its successor has kept.
func TestAnOvertakenCompactionGivesUp(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		overtaken := &sleeper{result: make(chan error, 1)}
		overtaken.closeAt(string(BeforeSweep))
		g := w.newCollector(&overtaken.gate)
		g.cfg.Log = w.newLog(catalogOnly{w})
		g.renewEvery = 1000 * time.Hour
		go func() {
			_, err := g.Collect(w.ctx, Request{})
			overtaken.result <- err
		}()
		<-overtaken.reached
		w.destroy("/b")
		w.age()
		w.collect(Request{})
		w.age()
		w.refused(overtaken.wake(), api.Code_CONFLICT)
		w.readsBack(w.snapshot())
	})
}
