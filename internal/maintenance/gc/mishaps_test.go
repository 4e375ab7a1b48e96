package gc

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// Each collection of a random history has some mishaps at once: the bucket is full, the counts are thrown away or
// lost, and the collector dies or sleeps anywhere. A sleeper wakes after others have collected and the tree has changed.
// It does not run in parallel, since it shrinks limits that all tests share.
func TestNoMixOfMishapsCostsLiveData(t *testing.T) {
	set(t, &roundNodes, 3)
	set(t, &judgeBatch, 3)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			every := []time.Duration{checkpointEvery, time.Second}[seed%2]
			inWorldWith(t, options{seed, every}, func(w *world) {
				o := &orphans{churn: &churn{world: w}}
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				for range 4 {
					for range 3 {
						o.steps(8)
						o.advance()
						o.collectWithMishaps(2)
					}
					w.readsBack(o.kept()...)
				}
				w.collect(Request{Audit: true})
				w.readsBack(o.kept()...)
				for _, held := range o.names {
					_, _ = w.try(release(held))
				}
				w.leaksNothing()
			})
		})
	}
}

// collectWithMishaps makes a collection on a new server. At most so many collectors are asleep at a time.
func (o *orphans) collectWithMishaps(sleepers int) {
	ctx, kill := context.WithCancel(o.ctx)
	defer kill()
	g, slept := o.newCollector(nil), false
	full := o.rand.IntN(2) == 0
	g.cfg.Full = func() bool { return full }
	g.maxUnsaved = o.rand.IntN(3)
	g.sweepFor = time.Duration(o.rand.IntN(2)) * 3 * time.Second
	g.saveEvery = time.Duration(o.rand.IntN(3)) * 50 * time.Millisecond
	g.renewEvery = 1000 * time.Hour // It must not learn at once that it has been overtaken.
	g.cfg.AtPoint = func(context.Context, Point) {
		switch fate := o.rand.IntN(80); {
		case fate == 0:
			kill()
		case fate == 1 && sleepers > 0 && !slept:
			slept = true
			for range 2 {
				o.steps(4)
				o.age()
				o.collectWithMishaps(sleepers - 1)
			}
		case fate < 6:
			o.advance()
		case fate < 16:
			o.steps(1)
		}
	}
	time.Sleep(g.cfg.writeLeaseLifetime())
	if o.rand.IntN(6) == 0 {
		o.loseSomeCounts()
	}
	requests := []Request{{Routine: true}, {Routine: true}, {}, {Recount: true}, {Recount: true}, {Audit: true}}
	_, err := g.Collect(ctx, requests[o.rand.IntN(len(requests))])
	if ctx.Err() == nil && !slept {
		o.must(err)
	}
}

func (w *world) loseSomeCounts() {
	for pack, err := range w.store.List(w.ctx, w.log.BlockStore.Layout.CountsPrefix(), "") {
		w.must(err)
		if w.rand.IntN(2) == 0 {
			w.must(w.store.Delete(w.ctx, pack.Key))
		}
	}
}
