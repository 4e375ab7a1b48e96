package gc

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"math"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var deadChunks = flag.Int("chunks", 3000, "how many dead chunks to free")

const chunkSize = 100

// chunkAt stores a chunk, and returns its key and the edit that writes it at an offset.
func (w *world) chunkAt(lease *api.Lease, offset uint64) (string, *api.Edit) {
	data := w.noise(chunkSize)
	hash := block.Sum(data)
	key := w.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(lease), hash)
	w.must(w.store.Put(w.ctx, key, data))
	chunk := &api.ChunkRange{WriteLease: lease, Chunk: &api.Chunk{Sha256: hash[:], Size: chunkSize}}
	return key, &api.Edit{Offset: offset, Content: &api.Edit_Chunk{Chunk: chunk}}
}

// patch makes or changes a file, and sends nothing to the trash.
func patch(path string, edits ...*api.Edit) *api.Op {
	return &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Edits: edits, Create: true, Base: math.MaxUint64}}}
}

func dropLease(lease *api.Lease) *api.Op {
	return &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: lease}}}
}

func unlink(path string) *api.Op {
	return &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path, SkipTrash: true}}}
}

// write puts new chunks in some places of a file, under a lease of their own, and returns their keys.
func (w *world) write(path string, places ...uint64) (keys []string) {
	lease := w.lease(&api.TakeLease{Seconds: 3600})
	var edits []*api.Edit
	for _, place := range places {
		key, edit := w.chunkAt(lease, place*chunkSize)
		keys = append(keys, key)
		edits = append(edits, edit)
	}
	w.do(patch(path, edits...), dropLease(lease))
	return keys
}

// copyRange prepares to copy the head of an old file as a server would, and returns the means to commit that later.
func (w *world) copyRange(version uint64, from, to string) func() error {
	source := &api.FileRange{Path: from, At: &api.At{Which: &api.At_Number{Number: version}}, Length: chunkSize}
	v, err := w.replica.Resolve(w.ctx, source.GetAt())
	w.must(err)
	list, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Slice(v.Root, source, api.MaxEdits)
	w.must(err)
	g := &commit.ExternalSubtree{Version: version, Entry: namespace.FileOf(list).Append(nil)}
	return func() error {
		op := patch(to, &api.Edit{Content: &api.Edit_File{File: source}})
		_, err := w.submit(w.ctx, &commit.Request{Externals: []*commit.ExternalSubtree{g}}, op)
		return err
	}
}

func (w *world) wantChunks(n int64) {
	w.t.Helper()
	if got := w.fake.Usage(w.log.BlockStore.Layout.DataPrefix()).Objects; got != n {
		w.t.Errorf("%d chunks are stored, want %d", got, n)
	}
}

func TestNamedVersionsShareChunksAndGiveThemUp(t *testing.T) {
	const length, names = 80, 5 // The file is long enough for a tree of blocks.
	inWorld(t, func(w *world) {
		w.running()
		var all []uint64
		for place := range uint64(length) {
			all = append(all, place)
		}
		w.write("/f", all...)
		var versions []snapshot
		for i := range uint64(names) {
			versions = append(versions, w.snapshot())
			w.do(name(fmt.Sprint("v", i), versions[i].version))
			w.write("/f", i, 40+i)
		}
		for i := range names {
			time.Sleep(5 * time.Minute)
			w.readsBack(append(versions[i:], w.snapshot())...)
			w.wantChunks(int64(length + 2*(names-i)))
			w.do(release(fmt.Sprint("v", i)))
		}
		time.Sleep(5 * time.Minute)
		w.wantChunks(length)
		w.readsBack(w.snapshot())
	})
}

// The chunk is in no checkpoint: only a commit that the pinned version replays names it.
func TestAPinKeepsTheChunksOfItsTail(t *testing.T) {
	inWorldWith(t, options{1, time.Minute}, func(w *world) {
		w.write("/f", 0)
		w.write("/f", 0)
		pinned := w.snapshot()
		w.lease(&api.TakeLease{Pin: true, Version: pinned.version, Seconds: 3600})
		w.do(unlink("/f"))
		time.Sleep(3 * time.Minute)
		if horizon := w.collect(Request{}).GetHorizon(); horizon <= pinned.version {
			t.Fatalf("the horizon is only at %d", horizon)
		}
		w.readsBack(pinned)
	})
}

// The lease has ended by the time of the collection, but was live at its horizon, whose tree lacks the chunk.
func TestALeaseThatEndedAfterTheHorizon(t *testing.T) {
	inWorld(t, func(w *world) {
		lease := w.lease(&api.TakeLease{Seconds: 3600})
		_, edit := w.chunkAt(lease, 0)
		w.age()
		w.do(patch("/f", edit), dropLease(lease))
		brief := w.snapshot()
		w.do(unlink("/f"))
		if horizon := w.collect(Request{}).GetHorizon(); horizon < lease.GetVersion() || horizon >= brief.version {
			t.Fatalf("the horizon is at %d", horizon)
		}
		w.readsBack(brief)
		w.leaksNothing()
	})
}

func TestARangeIsCopiedFromAVersionAsItGoes(t *testing.T) {
	for _, p := range []Point{BeforeHorizon, BeforeTrace, BeforeChunks} {
		t.Run(string(p), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.write("/old", 0)
				copyRange := w.copyRange(w.latest().Number, "/old", "/new")
				w.do(unlink("/old"))
				w.age()
				s := w.stopAt(p)
				if err := copyRange(); p == BeforeHorizon {
					w.must(err)
				} else {
					w.refused(err, api.Code_EXPIRED)
				}
				w.must(s.wake())
				w.readsBack(w.snapshot())
				w.leaksNothing()
			})
		})
	}
}

func TestAQuietTreeFreesAbandonedUploads(t *testing.T) {
	for name, seconds := range map[string]uint32{"before any collection": 1, "after one has spared them": 600} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.running()
				w.fill(10, "/d")
				time.Sleep(5 * time.Minute)
				lease := w.lease(&api.TakeLease{Seconds: 3600})
				w.chunkAt(lease, 0)
				time.Sleep(time.Duration(seconds) * time.Second)
				w.wantChunks(1)
				w.do(dropLease(lease))
				time.Sleep(5 * time.Minute)
				w.wantChunks(0)
				version := w.latest().Number
				time.Sleep(10 * time.Minute)
				if now := w.latest().Number; now != version {
					t.Errorf("the idle tree made %d commits", now-version)
				}
			})
		})
	}
}

func TestAFailedSaveIsKeptAsLongAsTrash(t *testing.T) {
	inWorld(t, func(w *world) {
		w.gc.cfg.Trash = 3 * api.MaxLease
		lease := w.lease(&api.TakeLease{Seconds: uint32(api.MaxLease.Seconds())})
		_, first := w.chunkAt(lease, 0)
		_, second := w.chunkAt(lease, 0)
		collectAfter := func(d time.Duration) {
			w.skew.Add(int64(d))
			w.do(mkdir("/later"), w.put("/later/f"))
			for range 3 {
				w.age()
				w.collect(Request{})
			}
		}
		collectAfter(2 * api.MaxLease)
		w.do(patch("/f", first))
		collectAfter(2 * api.MaxLease)
		_, err := w.try(patch("/f", second))
		w.refused(err, api.Code_EXPIRED)
		w.wantChunks(1)
		w.readsBack(w.snapshot())
	})
}

// Each batch holds two files' chunks. The first collector dies between two, and another server goes on from there.
// It does not run in parallel, since it shrinks a limit that all tests share.
func TestChunksAreJudgedInBatchesThatOutlastARestart(t *testing.T) {
	const files = 20
	set(t, &judgeBatch, 6)
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		for i := range files {
			w.write(fmt.Sprint("/", i), 0, 1, 1)
		}
		w.age()
		ctx, kill := context.WithCancel(w.ctx)
		defer kill()
		first, batches := w.newCollector(nil), 0
		first.saveEvery = 0
		first.cfg.AtPoint = func(_ context.Context, p Point) {
			if p == BeforeChunkDelete {
				batches++
			}
			if batches == 4 {
				kill()
			}
		}
		before, err := first.Collect(ctx, Request{})
		if err == nil || before.GetDeadChunks() != 6 {
			t.Fatalf("the first collection freed %d chunks: %v", before.GetDeadChunks(), err)
		}
		time.Sleep(time.Minute)
		after := w.collect(Request{Routine: true})
		freed, reread := before.GetDeadChunks()+after.GetDeadChunks(), after.GetTracedBlocks()
		if freed != files || reread != 0 {
			t.Errorf("%d chunks were freed, and %d nodes were read again", freed, reread)
		}
		w.wantChunks(2 * files)
		w.readsBack(w.snapshot())
	})
}

// scatter stores chunks that no file names, ten to a lease, under leases of one number that the catalog does not have.
func (w *world) scatter(number uint64, chunks int) {
	var puts errgroup.Group
	puts.SetLimit(256)
	for i := range chunks {
		key := w.log.BlockStore.Layout.Chunk(block.WriteLease{Number: number, Nonce: uint64(i / 10)}, block.Sum(fmt.Append(nil, i)))
		puts.Go(func() error { return w.store.Put(w.ctx, key, nil) })
	}
	w.must(puts.Wait())
}

func TestOneRoutineCollectionFreesAnyNumberOfChunks(t *testing.T) {
	inWorld(t, func(w *world) {
		w.scatter(w.fill(1, "/d"), *deadChunks)
		time.Sleep(fakestore.Hostile().LandWithin) // A failed PUT could otherwise land after its chunk has been deleted.
		w.age()
		start := time.Now()
		c := w.collect(Request{Routine: true})
		t.Logf("%d chunks were freed in %v of simulated time", c.GetDeadChunks(), time.Since(start))
		w.wantChunks(0)
	})
}

func TestARoutineCollectionListsOnlyYoungChunks(t *testing.T) {
	inWorld(t, func(w *world) {
		w.write("/old", 0, 1, 2)
		w.fill(3000, "/bulk")
		w.age()
		w.collect(Request{Routine: true})
		young := w.write("/young", 0, 0)
		w.age()
		log := w.newLog(w)
		listed := &listSpy{Store: log.BlockStore.Bulk, seen: map[string]bool{}}
		log.BlockStore.Bulk = listed
		w.gc.cfg.Log = log
		w.collect(Request{Routine: true})
		chunks := 0
		for key := range listed.seen {
			if _, _, ok := log.BlockStore.Layout.ParseChunk(key); ok {
				chunks++
			}
		}
		if chunks != len(young) {
			t.Errorf("%d chunks were listed", chunks)
		}
		w.wantChunks(4)
	})
}

// listSpy notes the keys that listings yield.
type listSpy struct {
	objstore.Store
	seen map[string]bool
}

func (s *listSpy) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for o, err := range s.Store.List(ctx, prefix, after) {
			s.seen[o.Key] = true
			if !yield(o, err) {
				return
			}
		}
	}
}
