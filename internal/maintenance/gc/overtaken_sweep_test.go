package gc

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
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

// These read the counts with no write lease, so nothing stops another collection from deleting what they read.
// A wait for that would also hold up the next collection on their server.
func TestNobodyWaitsForCountsThatAnotherCollectionHasDeleted(t *testing.T) {
	const afterSnapshot = "after-snapshot"
	collect := func(req Request) func(context.Context, *Collector) error {
		return func(ctx context.Context, g *Collector) error {
			_, err := g.Collect(ctx, req)
			return err
		}
	}
	for name, reader := range map[string]struct {
		stop Point
		run  func(context.Context, *Collector) error
	}{
		"the look for work": {afterSnapshot, collect(Request{Routine: true})},
		"an idle sweep":     {BeforeSweep, collect(Request{Routine: true})},
		"a dry run":         {BeforeTrace, collect(Request{DryRun: true})},
		"fsck": {afterSnapshot, func(ctx context.Context, g *Collector) error {
			checked, err := g.CheckCounts(ctx)
			if err == nil && !checked {
				return errors.New("the counts were not checked")
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.litter()
				for i := range 300 { // The table has several leaves, and a sweep reads more of them than the look for work.
					w.write(fmt.Sprint("/large", i), 0)
				}
				for range 3 {
					w.collect(Request{})
					w.age()
				}
				s := &sleeper{result: make(chan error, 1)}
				s.closeAt(string(reader.stop))
				g := w.newCollector(&s.gate)
				g.cfg.Log = w.log // As on a server, its block store knows the newest catalog.
				g.cfg.Latest = func(ctx context.Context) (*commitlog.State, error) {
					defer s.atPoint(ctx, afterSnapshot)
					return w.replica.Latest(ctx)
				}
				w.collect(Request{Recount: true})
				go func() { s.result <- reader.run(w.ctx, g) }()
				<-s.reached

				// With a long history, the horizon does not say that the old table has gone.
				w.gc.cfg.History = time.Hour
				time.Sleep(storeLag)
				w.collect(Request{Recount: true})
				time.Sleep(storeLag)

				began, begun := time.Now(), w.counts().GetBegun()
				if err := s.wake(); err != nil || time.Since(began) >= catalogTimeout/2 {
					w.t.Errorf("it ended after %v with %v", time.Since(began).Round(time.Second), err)
				}
				if w.counts().GetBegun() != begun {
					w.t.Error("sound counts were thrown away")
				}
			})
		})
	}
}
