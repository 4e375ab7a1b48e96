package gc

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func (w *world) amend(rows ...catalog.Change) {
	_, err := w.gc.cfg.Commit(w.ctx, &commit.Amendment{Change: commit.RowsOf(rows...)})
	w.must(err)
}

// plant changes the stored counts, as a bug would.
func (w *world) plant(mistake func(*counts.Table) error) {
	c := &collection{Collector: w.newCollector(nil), report: new(api.Collection)}
	w.must(c.look(w.ctx))
	w.must(c.begin(w.ctx))
	w.must(c.openTable(w.ctx))
	w.must(mistake(c.table))
	w.must(c.saveTable(w.ctx))
	w.must(c.writeLease.finish(w.ctx, edit{}))
}

func (w *world) referencesOf(path string) (references counts.References) {
	found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Checkpoint.Root, path)
	w.must(err)
	references.AddEntry(found.Entry)
	return references
}

// A directory, a body and a chunk are each in two places, so one count too few would cost live data when the first
// goes.
func TestPlantedMiscountsStopDeletion(t *testing.T) {
	mistakes := map[string]func(*counts.Table, counts.References) error{
		"one too few": func(table *counts.Table, object counts.References) error {
			_, err := table.DropRoots(object)
			return err
		},
		"one too many": func(table *counts.Table, object counts.References) error {
			return table.Adopt([]counts.Node{{References: object}})
		},
	}
	finders := map[string]func(*world) error{
		"the tracer": func(w *world) error {
			w.gc.cfg.Miscounted = func(error) {}
			_, err := w.gc.Collect(w.ctx, Request{})
			return err
		},
		"an audit that is asked for": func(w *world) error {
			_, err := w.gc.Collect(w.ctx, Request{Audit: true})
			return err
		},
		"the routine audit": func(w *world) error {
			time.Sleep(time.Duration(auditHistories) * history)
			w.do(mkdir("/later"))
			w.age()
			_, err := w.gc.Collect(w.ctx, Request{Routine: true})
			return err
		},
		"fsck": func(w *world) error {
			_, err := w.gc.CheckCounts(w.ctx)
			return err
		},
	}
	for _, path := range []string{"/first/dir", "/first/small", "/first/large"} {
		for how, mistake := range mistakes {
			for finder, find := range finders {
				t.Run(strings.Join([]string{path, how, finder}, ", "), func(t *testing.T) {
					inWorld(t, func(w *world) {
						w.gc.cfg.Miscounted = nil
						w.fill(5, "/first/dir")
						w.write("/first/large", 0)
						w.do(w.put("/first/small"))
						w.age()
						w.do(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: "/first", To: "/second"}}}, mkdir("/second/more"))
						w.age()
						w.collect(Request{Audit: true})
						w.plant(func(table *counts.Table) error { return mistake(table, w.referencesOf(path)) })
						w.refused(find(w), api.Code_CORRUPT)
						w.staysStoppedUntilARecount()
					})
				})
			}
		}
	}
}

func (w *world) staysStoppedUntilARecount() {
	w.destroy("/first")
	deletes := w.fake.Stats().ByVerb[objstore.VerbDelete].Requests
	w.gc = w.newCollector(nil)
	for _, req := range []Request{{Routine: true}, {}} {
		w.age()
		_, err := w.gc.Collect(w.ctx, req)
		w.refused(err, api.Code_CORRUPT)
	}
	w.must(w.gc.watch(w.ctx))
	if !w.gc.Backlog().Miscounted || w.upkeep(w.gc, "audit").GetFailure() == "" {
		w.t.Error("another server does not report the miscount")
	}
	if w.fake.Stats().ByVerb[objstore.VerbDelete].Requests > deletes {
		w.t.Error("deletion has gone on")
	}
	w.collect(Request{Recount: true})
	w.readsBack(w.snapshot())
	w.leaksNothing()
}

func TestCountsThatAreLostAreMadeAgain(t *testing.T) {
	eachPack := func(w *world, spoil func(key string) error) {
		for o, err := range w.store.List(w.ctx, w.log.BlockStore.Layout.CountsPrefix(), "") {
			w.must(err)
			w.must(spoil(o.Key))
		}
	}
	for how, lose := range map[string]func(*world){
		"deleted": func(w *world) { eachPack(w, func(key string) error { return w.store.Delete(w.ctx, key) }) },
		"cut short": func(w *world) {
			eachPack(w, func(key string) error { return w.store.Put(w.ctx, key, []byte("x")) })
		},
		"damaged": func(w *world) {
			eachPack(w, func(key string) error { return w.store.Put(w.ctx, key, make([]byte, 1<<16)) })
		},
		"never made, by an older collector": (*world).forgetCounts,
	} {
		for _, quiet := range []bool{false, true} {
			t.Run(fmt.Sprint(how, ", quiet ", quiet), func(t *testing.T) {
				inWorld(t, func(w *world) {
					chunk := w.write("/large", 0)[0]
					w.litter()
					w.collect(Request{})
					w.age()
					begun := w.counts().GetBegun()
					lose(w)
					if !quiet {
						w.do(unlink("/large"))
						w.destroy("/b")
					}
					w.age()
					w.gc = w.newCollector(nil)
					w.collect(Request{Routine: true})
					if w.counts().GetBegun() <= begun || w.stored(chunk) != quiet {
						t.Errorf("the counts are %v, and the chunk is stored: %v", w.counts(), w.stored(chunk))
					}
					w.readsBack(w.snapshot())
					w.leaksNothing()
				})
			})
		}
	}
}

// forgetCounts leaves the catalog as a collector before format 6 would have.
func (w *world) forgetCounts() {
	rows := []catalog.Change{catalog.ReferenceCounts.Delete("")}
	for row, err := range catalog.Packs.Scan(w.log.Catalog(w.ctx, w.latest()), "") {
		w.must(err)
		row.Value.Tenants = nil
		rows = append(rows, catalog.Packs.Set(row.Key, row.Value))
	}
	w.amend(rows...)
}

// noRoomForCounts is a bucket that has room for commits and small copies, but not for a table.
type noRoomForCounts struct {
	objstore.Store
	prefix string
}

func (s noRoomForCounts) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, s.prefix) {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Store.Put(ctx, key, data)
}

// Memory is so short that the counts are forgotten many times on the way.
func TestAFullBucketIsEmptiedWithoutStoringCounts(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorldWith(t, options{seed, checkpointEvery}, func(w *world) {
				c := &churn{world: w}
				w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
				for round := range 4 {
					for i := range 6 {
						w.fill(3, fmt.Sprint("/old/", round, i))
						w.write(fmt.Sprint("/old/", round, i, "/large"), 0, 1, 1)
						c.steps(4)
					}
					w.collect(Request{})
				}
				w.destroy("/old/0 0")
				if seed%2 == 0 {
					w.forgetCounts()
				}
				time.Sleep(2 * time.Hour)

				full := w.newCollector(nil)
				full.maxUnsaved = -1
				full.cfg.Full = func() bool { return true }
				full.cfg.Log.BlockStore.Bulk = noRoomForCounts{w.store, w.log.BlockStore.Layout.CountsPrefix()}
				stages := 0
				full.cfg.AtPoint = func(_ context.Context, p Point) {
					if p == BeforeChunks {
						stages++
					}
				}
				for range 2 { // The first ends the leases.
					w.age()
					_, err := full.Collect(w.ctx, Request{})
					w.must(err)
				}
				if stages < 5 {
					t.Errorf("two collections took only %d stages", stages)
				}
				w.wantChunks(int64(len(w.neededChunks())))
				w.readsBack(append(c.kept(), w.snapshot())...)

				w.collect(Request{Routine: true})
				if w.counts().GetPacksJudged() == 0 {
					t.Error("no counts are stored, now that there is room")
				}
				w.leaksNothing()
			})
		})
	}
}

// Each collection audits a few rows, and the history goes on between them. It does not run in parallel, since it
// shrinks limits.
func TestAnAuditGoesOnBesideCollectionsAndOutlastsThem(t *testing.T) {
	set(t, &auditRows, 6)
	set(t, &auditHistories, 0)
	set(t, &roundNodes, 3)
	set(t, &judgeBatch, 3)
	for seed := range *seeds {
		bubble(t, options{seed, checkpointEvery}, func(w *world) {
			c := &churn{world: w}
			w.do(mkdir("/0"), mkdir("/1"), mkdir("/2"))
			first := w.latest().Number
			c.steps(40)
			w.collect(Request{})
			w.scatter(first, 1) // It lands long after its time was listed.
			late := w.log.BlockStore.Layout.Chunk(block.WriteLease{Number: first}, block.Sum([]byte("0")))
			w.gc.sweepFor = 0
			turns := 0
			for ; w.gc.Audits.Load() == 0 && turns < 100; turns++ {
				c.steps(3)
				time.Sleep(history / 2)
				w.collect(Request{Routine: true})
			}
			if turns < 3 || turns == 100 || w.stored(late) || w.gc.CrossChecks.Load() < uint64(turns) {
				t.Errorf("seed %d: the audit took %d turns, and the late chunk is stored: %v", seed, turns, w.stored(late))
			}
			w.readsBack(c.kept()...)
		})
	}
}

// cost is what some collections took.
type cost struct {
	requests, bytes, allocated, blocks float64
	time                               time.Duration
}

// hour writes a run in one checkpoint, clones part of it, and deletes the oldest run if that is asked for.
func (w *world) hour(number, oldest int) {
	run := func(n int) string { return fmt.Sprintf("/runs/%03d/%05d", n/100, n) }
	w.fill(200, "/busy") // As in the lab, most of each checkpoint is replaced by the next.
	w.fill(40, run(number)+"/a", run(number)+"/b")
	w.write(run(number)+"/large", 0, 1, 2, 3, 4, 5, 6, 7)
	w.do(&api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: run(number) + "/a", To: run(number) + "/c"}}})
	if oldest >= 0 {
		w.destroy(run(oldest))
	}
	time.Sleep(checkpointEvery + time.Second)
}

// It does not run in parallel, since it measures what the process allocates.
func TestACollectionCostsTheSameInATreeAHundredTimesAsOld(t *testing.T) {
	const collections = 24
	measure := func(age int) (sum cost) {
		bubble(t, options{1, checkpointEvery}, func(w *world) {
			w.gc.cfg.Miscounted = nil
			for i := range age {
				w.hour(i, -1)
			}
			w.age()
			w.must(w.gc.writeNames(w.ctx))
			for range 3 {
				w.age()
				w.collect(Request{})
			}
			for i := range collections {
				w.hour(age+i, 1+i)
				w.age()
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				stats, began := w.fake.Stats(), time.Now()
				sum.blocks += float64(w.collect(Request{Routine: true}).GetTracedBlocks())
				sum.time += time.Since(began)
				runtime.ReadMemStats(&after)
				sum.allocated += float64(after.TotalAlloc - before.TotalAlloc)
				for verb, now := range w.fake.Stats().ByVerb {
					sum.requests += float64(now.Requests - stats.ByVerb[verb].Requests)
					sum.bytes += float64(now.Bytes - stats.ByVerb[verb].Bytes)
				}
			}
			t.Logf("after %d checkpoints, %d collections took %.0f requests for %.0f bytes, read %.0f nodes, allocated %.0f bytes, and lasted %v",
				age, collections, sum.requests, sum.bytes, sum.blocks, sum.allocated, sum.time)
		})
		return sum
	}
	set(t, &routineSweep, 50)       // The young tree has fewer packs than are usually listed.
	set(t, &auditHistories, 10_000) // The audit does follow the size.
	young, old := measure(sized(10, 200)), measure(sized(1000, 20_000))
	if young.blocks == 0 || old.blocks > 2*young.blocks || old.requests > 2*young.requests || old.time > 2*young.time {
		t.Error("the cost follows the tree's age")
	}
}
