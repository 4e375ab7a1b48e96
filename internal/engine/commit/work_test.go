package commit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// cloneAndTouch returns operations that clone /source, and put a file at a path within each clone.
func cloneAndTouch(name string, clones int, within string) (ops []*api.Op) {
	for i := range clones {
		clone := fmt.Sprintf("/%s%d", name, i)
		ops = append(ops, optest.Parse("cp /source "+clone), putOf(clone+within, nil))
	}
	return ops
}

func TestACheckpointWritesWhatClonesShareOnlyOnce(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	noise := func(size int) []byte {
		data := make([]byte, size)
		_, _ = random.Read(data)
		return data
	}
	for name, file := range map[string]func(path string, lease *api.Lease) *api.Op{
		"bodies": func(path string, _ *api.Lease) *api.Op { return putOf(path, noise(api.MaxInline)) },
		"lists of chunks": func(path string, lease *api.Lease) *api.Op {
			upload := &api.Upload{WriteLease: lease}
			for range 1000 {
				upload.Chunks = append(upload.Chunks, &api.Chunk{Sha256: noise(32), Size: 1000})
			}
			return &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Content: &api.Put_Upload{Upload: upload}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				ops := optest.Ops("mkdir /source")
				for i := range uint64(32) {
					take := &api.TakeLease{Nonce: i + 1, Seconds: 3600}
					lease := &api.Lease{Version: a.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: take}}), Nonce: i + 1}
					ops = append(ops, file(fmt.Sprint("/source/", i), lease))
				}
				version := a.DoOps(append(ops, cloneAndTouch("clone", 200, "/new")...)...)
				Checkpoint()
				checkpoint := a.Latest().Checkpoint
				var size uint64
				for _, pack := range checkpoint.Packs {
					size += pack.Size
				}
				if checkpoint.Number != version || size > 4<<20 {
					t.Errorf("checkpoint %d, after a write of 2 MiB in version %d, has %d bytes", checkpoint.Number, version, size)
				}
			})
		})
	}
}

func TestACostlyWriteIsRefusedAndChangesNothing(t *testing.T) {
	chain := strings.Repeat("/d", 30_000)
	var links []*api.Op
	for i := range 60 {
		links = append(links, &api.Op{Op: &api.Op_Put{Put: &api.Put{
			Path: fmt.Sprint("/source/", i), Content: &api.Put_Target{Target: strings.Repeat("x", api.MaxTarget)},
		}}})
	}
	for name, test := range map[string]struct {
		prepare func(*Node)
		costly  []*api.Op
	}{
		"deep chains":  {func(a *Node) { makeChain(a, 30_000) }, cloneAndTouch("clone", 20, chain+"/new")},
		"heavy leaves": {func(a *Node) { a.DoOps(append(optest.Ops("mkdir /source"), links...)...) }, cloneAndTouch("clone", 2500, "/new")},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				test.prepare(a)
				before := a.Latest().Root.Totals()
				call := a.Send(WriteOf(test.costly...))
				if err := call.Outcome().GetError(); !strings.Contains(err.GetDetail(), "split it") {
					t.Errorf("the answer is %.100v", err)
				}
				if after := a.Latest().Root.Totals(); after != before {
					t.Errorf("the totals went from %v to %v", before, after)
				}
				a.DoOps(test.costly[:4]...)
			})
		})
	}
}

// makeChain makes /source/d/d/..., to a depth that is a multiple of 2,000.
func makeChain(a *Node, depth int) {
	a.Do("mkdir /source")
	for range depth / 2000 {
		a.Do("mkdir -p /top%[1]s; mv /source /top%[1]s/d; mv /top /source", strings.Repeat("/d", 1999))
	}
}

func TestCostlyWritesAreSpreadOverCommitsAndFillTheTail(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		store := &stuckPuts{Store: c.Store, prefix: "packs/"}
		store.stuck.Store(true)
		c.Store = store
		a := c.Lead("a", commit.Options{MaxTailBytes: 100 << 20})
		chain := strings.Repeat("/d", 20_000)
		makeChain(a, 20_000)
		// Each of these copies the chain, which counts as 20 MiB. So a batch has two at most, and the tail has no room for all.
		var calls []*Call
		for i := range 8 {
			calls = append(calls, a.Send(WriteOf(cloneAndTouch(fmt.Sprint("clone", i), 1, chain+"/new")...)))
		}
		codes := map[api.Code]int{}
		for _, call := range calls {
			codes[call.Code()]++
		}
		if codes[api.Code_OK] < 2 || codes[api.Code_OVERLOADED] < 2 {
			t.Errorf("the answers are %v", codes)
		}
	})
}

// A file's attributes are logged whole, however little of them an update changes.
func TestSmallWritesThatLogMuchMakeNoHugeCommit(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		heavy := &api.Metadata{Attrs: map[string][]byte{"user.a": make([]byte, api.MaxAttrs-16)}}
		before := a.DoOps(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/f", Metadata: heavy}}})
		update := &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: "/f"}}}
		wantCode(t, a.Send(WriteOf(slices.Repeat([]*api.Op{update}, api.MaxOps)...)), api.Code_INVALID)

		var calls []*Call
		for range 6000 {
			calls = append(calls, a.Send(WriteOf(update)))
		}
		for _, call := range calls {
			wantCode(t, call, api.Code_OK)
		}
		for _, made := range a.Latest().Since(before) {
			if made.Size > 9<<20 {
				t.Errorf("one token made a commit of %d MiB", made.Size>>20)
			}
		}
	})
}

// A server that takes over must know as well as the last what the tail takes.
func TestEveryServerWeighsTheNodesThatATailMakesDirty(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		makeChain(a, 2000)
		Checkpoint()
		a.DoOps(cloneAndTouch("clone", 10, strings.Repeat("/d", 2000)+"/new")...)
		for _, n := range []*Node{a, c.Start("b", commit.Options{})} {
			if weight := n.Latest().TailWeight; weight < 10*2000<<10 {
				t.Errorf("20,000 dirty nodes weigh %d KiB", weight>>10)
			}
		}
	})
}

// Each commit copies the path again, but its copies only take the place of the last.
func TestWritesToOneDirectoryAreNotWeighedForItsPathEachTime(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		dir := strings.Repeat("/d", 60)
		a.Do("mkdir -p %s; cp /d /clone; put %[1]s/first", dir)
		before := a.Latest().TailWeight
		for i := range 100 {
			a.Do("put %s/%d", dir, i)
		}
		if each := (a.Latest().TailWeight - before) / 100; each > 2<<10 {
			t.Errorf("each write weighs %d bytes", each)
		}
	})
}

func TestTheTailKeepsNothingOfAWriteThatWasUndone(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		a.Do("put /f")
		ops := append(slices.Repeat(optest.Ops("touch /f mtime=1"), api.MaxOps-1), optest.Parse("rm /absent"))
		before := liveHeap()
		for range 20 {
			wantCode(t, a.Send(WriteOf(ops...)), api.Code_NOT_FOUND)
		}
		if grown := liveHeap() - before; grown > 8<<20 {
			t.Errorf("20 refusals keep %d MiB alive", grown>>20)
		}
	})
}

// allocatedBy measures work in the bytes that it allocates, which a busy machine does not change.
func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Each of these is set aside at its first operation, which costs the batch nothing. Its rehearsal then copies a long
// chain for each clone, and waits for the store. They must not all hold those copies at once.
func TestWritesThatWaitForTheStoreHoldBoundedMemory(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const depth, clones, writes = 2000, 20, 40
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /cold; put /cold/f; put /noise")
		Checkpoint()
		a.Do("rm /noise") // The root's next block is in another pack than that of /cold.
		Checkpoint()
		a.Kill()
		slow := &heldGets{Store: c.Store}
		c.Store = slow
		b := c.Lead("b", commit.Options{CheckpointEvery: time.Hour})
		makeChain(b, depth)
		cloneSource(b, clones)

		var ops []*api.Op
		for i := range clones {
			ops = append(ops, putOf(fmt.Sprintf("/clone%d%s/new", i, strings.Repeat("/d", depth)), nil))
		}
		ops = append(optest.Ops("guard /cold/f seen=%d", b.Latest().Number), ops...)
		before := liveHeap()
		slow.held.Store(true)
		for range writes {
			b.Send(WriteOf(ops...))
		}
		Pass(time.Second)
		if grown := liveHeap() - before; grown > 200<<20 {
			t.Errorf("%d writes that are set aside hold %d MiB", writes, grown>>20)
		}
		b.Do("put /other")
		b.Kill()
		Pass(time.Minute) // Reads that are still under way end.
	})
}

// heldGets is a store that can stop answering reads.
type heldGets struct {
	objstore.Store
	held atomic.Bool
}

func (s *heldGets) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if s.held.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.Get(ctx, key, r)
}

// A put in a large directory copies only the node above its leaves. But if that is due to be compacted, the checkpoint
// writes all those leaves again, and would do so for each clone.
func TestACheckpointDoesNotCompactEveryCloneOfALargeDirectory(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const clones = 60
		a := c.Lead("a", commit.Options{})
		heavy := &api.Metadata{Attrs: map[string][]byte{"user.a": make([]byte, 2<<10)}}
		fill := func(from, to int) {
			for ; from < to; from += 640 {
				var ops []*api.Op
				for i := range 640 {
					ops = append(ops, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprintf("/source/%05d", from+i), Metadata: heavy}}})
				}
				a.DoOps(ops...)
			}
		}
		a.Do("mkdir /source")
		fill(0, 4*640)
		Checkpoint()
		fill(4*640, 14*640) // These overfill its insert buffer.
		a.DoOps(cloneAndTouch("clone", clones, "/new")...)
		Checkpoint()

		rewritten := 0
		for i := range clones {
			clone, err := a.Reader().Lookup(a.Latest().Root, fmt.Sprint("/clone", i))
			if err != nil {
				t.Fatal(err)
			}
			node, err := a.Reader().Root(clone.Children)
			if err != nil {
				t.Fatal(err)
			}
			if len(node.Children) == len(node.Keys) {
				rewritten++
			}
			if _, err := a.Reader().Lookup(clone.Entry, "/new"); err != nil {
				t.Error(err)
			}
		}
		if rewritten == 0 || rewritten > clones/3 {
			t.Errorf("%d clones of 18 MiB were written again, for one empty file each", rewritten)
		}
	})
}
