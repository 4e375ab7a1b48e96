package gc

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var large = flag.Bool("large", false, "run the tests of names and of the trash at full size")

// sized returns a test's usual size, or its full one under -large.
func sized(usual, full int) int {
	if *large {
		return full
	}
	return usual
}

func (w *world) hasOwnTree(version uint64) bool {
	has, err := catalog.NamedTrees.Has(w.log.Catalog(w.ctx, w.latest()), catalog.Ascending(version))
	w.must(err)
	return has
}

// nameBetweenCheckpoints names a version that needs a checkpoint, commits, an upload and
// a restore, of all of which the live tree then lets go. Its name is due a tree.
func (w *world) nameBetweenCheckpoints() snapshot {
	w.must(w.restore(w.lose().version, "/old", "/back")())
	_, large := w.upload("/back/larger", time.Hour)
	w.do(large, w.put("/back/new"), name("held", 0))
	held := w.snapshot()
	w.destroy("/back")
	w.age()
	return held
}

// stopWritingNames has another server write names, up to their commit.
func (w *world) stopWritingNames() *sleeper {
	s := &sleeper{result: make(chan error, 1)}
	s.closeAt(string(BeforeNamedTree))
	g := w.newCollector(&s.gate)
	ctx, kill := context.WithCancel(w.ctx)
	s.kill = kill
	go func() { s.result <- g.writeNames(ctx) }()
	<-s.reached
	return s
}

// gatedLog is a store whose reads of commits wait until a channel is closed.
type gatedLog struct {
	objstore.Store
	open chan struct{}
}

func (s gatedLog) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, block.AllLogs) {
		<-s.open
	}
	return s.Store.Get(ctx, key, r)
}

func TestNamesDoNotWaitForAVersionThatWasCollectedMeanwhile(t *testing.T) {
	inWorld(t, func(w *world) {
		w.nameBetweenCheckpoints()
		w.do(w.put("/first"))
		w.do(w.put("/second"), name("later", 0))
		later := w.snapshot()
		w.do(w.put("/third"))
		w.age()

		g, store := w.newCollector(nil), gatedLog{w.store, make(chan struct{})}
		g.cfg.Log.BlockStore = blockstore.New(w.ctx, blockstore.Config{
			Layout: w.root.Root().Tree, Store: store, Bulk: store, Peers: catalogOnly{w}, CacheBytes: 64 << 20,
		})
		result := make(chan error, 1)
		go func() { result <- g.writeNames(w.ctx) }()
		time.Sleep(10 * time.Second) // It has begun to replay the first name.
		w.do(release("held"))
		w.age()
		w.collect(Request{})
		w.age()
		close(store.open)

		time.Sleep(time.Minute)
		if !w.hasOwnTree(later.version) {
			t.Error("the later name has no tree")
		}
		w.must(<-result)
		w.readsBack(later)
		w.must(g.writeNames(w.ctx))
		w.leaksNothing()
	})
}

func TestANameLetsGoOfTheLog(t *testing.T) {
	inWorld(t, func(w *world) {
		w.running()
		// Each commit overwrites the whole tree.
		files, commitsPerName := sized(30, 3300), sized(20, 30)
		var named []snapshot
		for i := range 11 * commitsPerName {
			start := time.Now()
			w.fill(files, "/d")
			if i%commitsPerName == commitsPerName/2 {
				w.do(name(fmt.Sprint("v", i), 0))
				named = append(named, w.snapshot())
			}
			time.Sleep(time.Duration(sized(100, 330))*time.Millisecond - time.Since(start))
		}
		time.Sleep(10 * time.Minute)
		tree, kept := int64(files*300), w.fake.Usage("").Bytes
		var spares int64
		for o, err := range w.store.List(w.ctx, "", "") {
			w.must(err)
			if first, spare := strings.CutSuffix(o.Key, "-spare"); spare && w.stored(first) {
				spares += o.Size
			}
		}
		kept -= min(spares, 100_000) // The catalog is stored twice, and counts once. No more than its allowance is excused.
		t.Logf("eleven names on a tree of %d bytes keep %d", tree, kept)
		if kept > 20*tree+100_000 {
			t.Errorf("eleven names on a tree of %d bytes keep %d", tree, kept)
		}
		w.readsBack(named...)
	})
}

func TestNamedTreeCommittedAtEachStepOfACollection(t *testing.T) {
	for _, p := range points {
		t.Run(string(p), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.litter()
				held := w.nameBetweenCheckpoints()
				names := w.stopWritingNames()
				w.age()
				collection := w.stopAt(p)
				w.must(names.wake())
				w.must(collection.wake())
				w.readsBack(held)
				w.leaksNothing()
				w.readsBack(held)
				if commits := w.fake.Usage(w.log.BlockStore.Layout.LogPrefix()).Objects; !w.hasOwnTree(held.version) || commits > 20 {
					t.Errorf("the name has no tree, or %d commits are too many", commits)
				}
			})
		})
	}
}

func TestAnotherServerWritesANameThatADeadOneHadBegun(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		dead := w.stopWritingNames()
		dead.kill()
		<-dead.result
		w.leaksNothing()
		w.must(w.gc.writeNames(w.ctx))
		w.leaksNothing()
		w.readsBack(held)
		if !w.hasOwnTree(held.version) {
			t.Error("the name has no tree")
		}
	})
}

func TestNameReleasedWhileItsTreeIsWritten(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		names := w.stopWritingNames()
		w.do(release("held"))
		w.age()
		w.collect(Request{}) // It frees blocks that the tree refers to.
		w.must(names.wake())
		w.leaksNothing()
		if w.hasOwnTree(held.version) {
			t.Error("the tree has outlived its name")
		}
	})
}

func TestAPinKeepsTheTreeOfAReleasedName(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		w.must(w.gc.writeNames(w.ctx))
		w.collect(Request{})
		w.lease(&api.TakeLease{Pin: true, Version: held.version, Seconds: 3600})
		w.do(release("held"))
		for range 2 {
			w.age()
			w.collect(Request{})
		}
		w.readsBack(held)
	})
}

// The restore refers to blocks of the old checkpoint, which the name has stopped keeping.
func TestRestorePreparedBeforeTheNameHadItsTree(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		restore := w.restore(held.version, "/back", "/again")
		w.must(w.gc.writeNames(w.ctx))
		w.collect(Request{})
		w.refused(restore(), api.Code_UNAVAILABLE)
		w.must(w.restore(held.version, "/back", "/again")())
		w.do(release("held"))
		w.leaksNothing()
		w.readsBack(w.snapshot())
	})
}

func TestOldNamesCostARoutineCollectionNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		names := sized(40, 365*24)
		w.fill(100, "/a/b/c")
		for i := range names {
			w.do(w.put(fmt.Sprint("/a/b/c/", i%100)), name(fmt.Sprint("v", i), 0))
			w.do(w.put("/churn"))
			time.Sleep(time.Second)
		}
		w.age()
		w.must(w.gc.writeNames(w.ctx))
		w.age()
		full := w.collect(Request{}).GetTracedBlocks()
		w.do(w.put("/churn"))
		w.age()
		routine := w.collect(Request{Routine: true}).GetTracedBlocks()
		t.Logf("with %d names, a full collection traced %d blocks, and a routine one %d", names, full, routine)
		if full < uint64(names) || routine > 5 {
			t.Error("the routine collection has traced the names")
		}

		w.age()
		var slowest, total time.Duration
		for range 20 {
			log := w.newLog(nil)
			s, err := log.StateAt(w.ctx, nil, w.root.Root().Head)
			w.must(err)
			log.BlockStore.Guide(s.Number, s.Catalog, s.CatalogSince)
			start := time.Now()
			row, err := catalog.Names.Get(log.Catalog(w.ctx, s), fmt.Sprint("v", w.rand.IntN(names)))
			w.must(err)
			w.must(log.Catalog(w.ctx, s).CheckKept(row.Value.GetVersion()))
			v, err := log.Open(w.ctx, s, row.Value.GetVersion(), nil, "/")
			w.must(err)
			r := namespace.NewReader(log.BlockStore.Source(w.ctx))
			found, err := r.Lookup(v.Root, "/a/b/c/7")
			w.must(err)
			_, err = r.Data(found.Entry)
			w.must(err)
			if v.Changes > 0 {
				t.Errorf("opening version %d replayed %d changes", v.Number, v.Changes)
			}
			slowest = max(slowest, time.Since(start))
			total += time.Since(start)
		}
		t.Logf("a new server read a file at a name in %v on average, and %v at most", total/20, slowest)
	})
}

// withoutObject is a store that never shows one key.
type withoutObject struct {
	objstore.Store
	key string
}

func (s withoutObject) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, s.key) { // Its spare is gone too.
		return nil, objstore.ErrMissing
	}
	return s.Store.Get(ctx, key, r)
}

func TestAReaderThatWaitsForANamesCommitsTurnsToItsTree(t *testing.T) {
	inWorld(t, func(w *world) {
		held := w.nameBetweenCheckpoints()
		root := w.root.Root()
		id, err := commitlog.IDAt(w.log.Catalog(w.ctx, w.latest()), held.version)
		w.must(err)
		store := withoutObject{w.store, root.Tree.Pack(id.Pack())}
		log := commitlog.Log{BlockStore: blockstore.New(w.ctx, blockstore.Config{Layout: root.Tree, Store: store, CacheBytes: 1 << 20})}
		reader := replica.New(log, w.root.As("reader"), slog.New(slog.DiscardHandler))
		go reader.Run(w.ctx)
		time.Sleep(time.Minute)

		opened := make(chan error, 1)
		go func() {
			_, err := reader.Resolve(w.ctx, &api.At{Which: &api.At_Name{Name: "held"}})
			opened <- err
		}()
		time.Sleep(time.Minute)
		if len(opened) > 0 {
			t.Fatalf("the reader was meant to be waiting for a commit, and got %v", <-opened)
		}
		w.must(w.gc.writeNames(w.ctx))
		w.age()
		w.collect(Request{})
		time.Sleep(time.Minute)
		if len(opened) == 0 {
			t.Fatal("the reader still waits for a commit that has been collected")
		}
		w.must(<-opened)
	})
}
