package gc

import (
	"context"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// jump makes one commit with the committer's clock set ahead, and then sets it right.
func (w *world) jump(ahead time.Duration) {
	w.skew.Store(int64(ahead))
	w.do(mkdir("/ahead"))
	w.skew.Store(0)
}

// The tree is idle, so the collector must tell the time without any commit to read it from.
func TestThingsExpireAfterAClockHasJumpedAheadAndBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.running()
		w.jump(365 * 24 * time.Hour)
		chunk, _ := w.upload("/abandoned", time.Minute)
		w.fill(3, "/d")
		version := w.do(remove("/d"))
		inTrash := func() bool {
			for range w.trashed() {
				return true
			}
			return false
		}
		if time.Sleep(trashLifetime - time.Second); !inTrash() {
			t.Error("the trash was emptied early")
		}
		time.Sleep(trashLifetime + 5*time.Minute)
		w.refused(w.log.Catalog(w.ctx, w.latest()).CheckKept(version-1), api.Code_EXPIRED)
		if inTrash() || w.stored(chunk) {
			t.Errorf("still in the trash: %v; the abandoned upload is still stored: %v", inTrash(), w.stored(chunk))
		}
	})
}

func TestTheCommitLogComesBackToTheTimeOfDay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.jump(time.Hour)
		time.Sleep(2*time.Hour + time.Minute)
		w.do(mkdir("/later"))
		if ahead := time.Until(time.UnixMilli(w.latest().TimeMs)); ahead > 0 {
			t.Errorf("commits are still dated %v ahead", ahead)
		}
	})
}

func TestASlowCatalogDoesNotShortenAWriteLease(t *testing.T) {
	inWorld(t, func(w *world) {
		w.litter()
		slow, looks := w.newCollector(nil), 0
		slow.cfg.Latest = func(ctx context.Context) (*commitlog.State, error) {
			if looks++; looks == 2 { // the one that follows the write lease's commit
				time.Sleep(2 * slow.cfg.writeLeaseLifetime())
			}
			return w.replica.Latest(ctx)
		}
		slow.cfg.AtPoint = func(_ context.Context, p Point) {
			if p == BeforeTrace {
				time.Sleep(2 * slow.renewEvery)
				w.collect(Request{Routine: true}) // which must see that another is at work
			}
		}
		_, err := slow.Collect(w.ctx, Request{})
		w.must(err)
	})
}

// The sleeper has no horizon to commit, so no refusal tells it that it has been overtaken.
func TestASleeperDoesNotTraceACheckpointThatTheHorizonHasPassed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(300, "/gone")
		w.age()
		w.collect(Request{})
		s := w.stopAt(BeforeHorizon)
		w.destroy("/gone")
		w.age()
		w.collect(Request{})
		time.Sleep(storeLag)
		w.refused(s.wake(), api.Code_CONFLICT)
	})
}
