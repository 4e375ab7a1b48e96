package gc

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
)

// takeSmallTurns makes each routine collection read one round of the dying nodes, and store its table at every step.
func (w *world) takeSmallTurns() {
	w.gc.maxUnsaved = 0
	w.gc.sweepFor = 0
}

// Most of a tree that is never quiet is removed, when it has just been counted.
func TestALargeRemovalBehindASweepIsCollected(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fill(3000, "/bulk")
		w.do(mkdir("/old"))
		var old []string
		for i := range 12 {
			old = append(old, w.write(fmt.Sprint("/old/", i), 0, 1, 2, 3, 4, 1<<20)...) // The hole makes it large.
		}
		for i := range 40 {
			w.write(fmt.Sprint("/", i), 0)
		}
		w.age()
		w.takeSmallTurns()
		turn := func() {
			w.write("/busy", 0)
			w.age()
			w.collect(Request{Routine: true})
		}
		turn()
		for i := range 12 {
			w.do(unlink(fmt.Sprint("/old/", i)))
		}
		for range 20 {
			turn()
		}
		if w.stored(old[0]) {
			t.Error("most of the tree was removed, and its chunks are still stored")
		}
		w.readsBack(w.snapshot())
	})
}

// A collection passes over an upload that is under way, and dies. The upload is then abandoned, and nothing else happens.
func TestAnUploadThatAKilledCollectionPassedOverIsCollected(t *testing.T) {
	inWorld(t, func(w *world) {
		var abandoned string
		var lease *api.Lease
		for i := range 40 {
			w.write(fmt.Sprint("/", i), 0)
			if i == 20 {
				lease = w.lease(&api.TakeLease{Seconds: 3000})
				abandoned, _ = w.chunkAt(lease, 0)
			}
		}
		time.Sleep(2 * time.Minute)
		w.takeSmallTurns()
		s := w.stopAt(BeforeCondemn)
		s.kill()
		<-s.result
		if judged := w.counts().GetChunksJudged(); judged <= lease.GetVersion() {
			t.Fatalf("the chunks were judged only up to %d", judged)
		}
		w.do(dropLease(lease))
		w.running()
		time.Sleep(20 * time.Minute)
		if w.stored(abandoned) {
			t.Error("the abandoned chunk is still stored")
		}
	})
}

// Collections take turns with a sweep, die anywhere, and are overtaken by those of other servers.
// None may take a live chunk, and routine ones alone must take every dead one in the end.
func TestRoutineCollectionsThatTakeTurnsLeaveExactlyTheLiveChunks(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorldWith(t, options{seed, checkpointEvery}, func(w *world) {
				c := &churn{world: w}
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				for i := range 20 {
					w.write(fmt.Sprint("/old", i), 0, 1, 1)
				}
				w.age()
				for round := range 16 {
					c.steps(6)
					w.write(fmt.Sprint("/old", c.rand.IntN(20)), 0)
					c.takeTurn(true)
					if round%4 == 3 {
						w.readsBack(c.kept()...)
					}
				}
				w.takeSmallTurns()
				w.running()
				time.Sleep(30 * time.Minute)
				w.wantChunks(int64(len(w.neededChunks())))
				w.readsBack(c.kept()...)
			})
		})
	}
}

// takeTurn makes a collection on a new server, with little memory and little time. The history goes on at every point.
func (c *churn) takeTurn(mayBeOvertaken bool) {
	ctx, kill := context.WithCancel(c.ctx)
	defer kill()
	g, overtaken := c.newCollector(nil), false
	g.maxUnsaved = c.rand.IntN(3)
	g.sweepFor = time.Duration(c.rand.IntN(2)) * 3 * time.Second
	g.saveEvery = time.Duration(c.rand.IntN(3)) * 50 * time.Millisecond
	g.renewEvery = 1000 * time.Hour // It must not learn at once that it has been overtaken.
	g.cfg.AtPoint = func(context.Context, Point) {
		c.steps(c.rand.IntN(4) / 3)
		switch fate := c.rand.IntN(40); {
		case fate == 0:
			kill()
		case fate == 1 && mayBeOvertaken && !overtaken:
			overtaken = true
			c.age()
			c.takeTurn(false)
		}
	}
	time.Sleep(g.cfg.writeLeaseLifetime())
	_, err := g.Collect(ctx, Request{Routine: c.rand.IntN(8) > 0})
	if ctx.Err() == nil && !overtaken {
		c.must(err)
	}
}
