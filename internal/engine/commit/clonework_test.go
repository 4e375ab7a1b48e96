package commit_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// crowdedChain makes /source/d/d/..., with files beside each directory. It returns the path of the last within /source.
func crowdedChain(a *Node, depth, files int, metadata func() *api.Metadata) string {
	for level := range depth {
		dir := "/source" + strings.Repeat("/d", level)
		ops := optest.Ops("mkdir %s", dir)
		for i := range files {
			ops = append(ops, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprint(dir, "/f", i), Metadata: metadata()}}})
		}
		a.DoOps(ops...)
		Checkpoint()
	}
	return strings.Repeat("/d", depth-1)
}

// putBeneathClones sends a write for each clone, which makes so many empty files there. It returns how many writes were applied.
func putBeneathClones(a *Node, clones int, within string, files int) (applied int) {
	var calls []*Call
	for i := range clones {
		w := WriteOf()
		for file := range files {
			w.Ops = append(w.Ops, putOf(fmt.Sprintf("/clone%d%s/new%[1]d-%[3]d", i, within, file), nil))
		}
		w.Since = a.Latest().Number
		calls = append(calls, a.Send(w))
	}
	for _, call := range calls {
		if call.Code() == api.Code_OK {
			applied++
		}
	}
	return applied
}

func cloneSource(a *Node, clones int) {
	var ops []*api.Op
	for i := range clones {
		ops = append(ops, optest.Parse(fmt.Sprint("cp /source /clone", i)))
	}
	a.DoOps(ops...)
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A put beneath a clone copies every node on its path. Every server holds those copies until the next checkpoint, and one that starts makes them again.
func TestSmallWritesBeneathClonesKeepTheTailWithinItsBound(t *testing.T) {
	known.Bug(t)
	for name, files := range map[string]int{"one put each": 1, "two puts each": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				const bound, clones = 32 << 20, 1000
				store := &stuckPuts{Store: c.Store, prefix: "packs/"}
				c.Store = store
				a := c.Lead("a", commit.Options{MaxTailBytes: bound, MaxBatch: 100})
				within := crowdedChain(a, 62, 60, func() *api.Metadata { return nil })
				cloneSource(a, clones)
				Checkpoint()
				store.stuck.Store(true)

				before := liveHeap()
				applied := putBeneathClones(a, clones, within, files)
				if grown := liveHeap() - before; grown > 8*bound {
					t.Errorf("%d small writes take %d MiB of memory. They count as %d KiB, against a bound of %d MiB",
						applied, grown>>20, a.Latest().TailWeight>>10, bound>>20)
				}
			})
		})
	}
}

func TestSmallWritesBeneathClonesMakeNoHugeCheckpoint(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		const bound, clones = 32 << 20, 40
		a := c.Lead("a", commit.Options{MaxTailBytes: bound})
		random := rand.NewChaCha8([32]byte{})
		within := crowdedChain(a, 62, 60, func() *api.Metadata {
			value := make([]byte, api.MaxAttrs-16)
			_, _ = random.Read(value)
			return &api.Metadata{Attrs: map[string][]byte{"user.a": value}}
		})
		cloneSource(a, clones)
		Checkpoint()

		applied := putBeneathClones(a, clones, within, 1)
		Checkpoint()
		var size uint64
		for _, pack := range a.Latest().Checkpoint.Packs {
			size += pack.Size
		}
		if size > 8*bound {
			t.Errorf("%d empty files made a checkpoint of %d MiB, and the bound of the tail is %d MiB", applied, size>>20, bound>>20)
		}
	})
}
