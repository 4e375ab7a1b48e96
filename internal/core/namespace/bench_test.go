package namespace_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/core/namespace"
)

// The benchmark's cycle is that of a server at 100,000 writes a second, with a reload of half of them.
const (
	commitChanges     = 1500
	checkpointCommits = 266
	benchWorkers      = 40_000
)

// labChanges has each worker fill one directory after another at depth 12, mostly in a few projects.
func labChanges(random *rand.Rand) func() namespace.Change {
	projects, dirs, tasks := rand.NewZipf(random, 1.01, 1, 49), make([]string, benchWorkers), map[uint64]int{}
	return func() namespace.Change {
		dir := &dirs[random.IntN(len(dirs))]
		if *dir == "" || random.IntN(24) == 0 {
			p := projects.Uint64()
			tasks[p]++
			n := tasks[p]
			*dir = fmt.Sprintf("/lab/projects/P%d/runs/run-%06x/samples/HG%05x/%s/work/%02x/%012x-%d",
				p, n/4000*7919, n/192*7919, []string{"align", "dedup", "call"}[n%3], random.IntN(16), random.Uint64()>>16, n)
		}
		return create(fmt.Sprintf("%s/%08x-%d.vcf.gz", *dir, random.Uint32(), random.IntN(40)))
	}
}

func bigdirChanges(random *rand.Rand) func() namespace.Change {
	return func() namespace.Change {
		return create(fmt.Sprintf("%s/%010x-%d.fastq.gz", depth11, random.Uint64()>>24, random.IntN(1e7)))
	}
}

// create makes whatever parents are missing too.
func create(path string) namespace.Change {
	file := &namespace.Entry{Form: namespace.Small, Mode: 0o644, Mtime: rand.Int64N(1e12), Size: 40}
	file.Data = fmt.Sprintf("%016x%016x%08x", rand.Uint64(), rand.Uint64(), rand.Uint32())
	return namespace.Change{Type: namespace.Put, Path: path, Parents: 1, Entry: file}
}

func (h *history) replay(changes []namespace.Change) {
	scopes := make([]namespace.Scope, len(changes))
	for i := range changes {
		scopes[i] = changes[i].Scope()
	}
	for _, i := range h.Spread(scopes, namespace.Totals{}, h.blocks, func(e *namespace.Editor, i int) bool {
		_, err := e.Replay(&changes[i])
		return err == nil
	}) {
		_, err := h.Replay(&changes[i])
		must(h.t, err)
	}
}

// cycle applies the commits between two checkpoints, writes out the first half, and replays the rest on top.
// It adds to the costs.
func (h *history) cycle(next func() namespace.Change, costs map[string]float64) {
	commits := make([][]namespace.Change, checkpointCommits)
	for i := range commits {
		for range commitChanges {
			commits[i] = append(commits[i], next())
		}
		slices.SortFunc(commits[i], func(a, b namespace.Change) int { return a.Scope().Compare(b.Scope()) })
	}
	timed := func(step string, commits [][]namespace.Change, each func()) {
		start := time.Now()
		for _, c := range commits {
			h.replay(c)
			each()
		}
		costs[step+"-ns/write"] += float64(time.Since(start))
	}
	timed("apply", commits[:checkpointCommits/2], func() { h.next() })
	due := h.Freeze()
	timed("apply", commits[checkpointCommits/2:], func() { h.next() })
	loads, bytes := h.blocks.Counts()
	timed("checkpoint", make([][]namespace.Change, 1), func() { h.Reset(h.checkpointed(due)) })
	timed("reload", commits[checkpointCommits/2:], func() {})
	moreLoads, moreBytes := h.blocks.Counts()
	costs["loads/write"] += float64(moreLoads - loads)
	costs["stored-B/write"] += float64(moreBytes - bytes)
}

// BenchmarkWrites grows a tree by 400,000 writes for each of N. Give it -benchtime 10x, and -cpu 1 to see processor time.
func BenchmarkWrites(b *testing.B) {
	for _, fanout := range []int{32, 64, 128} {
		for name, changes := range map[string]func(*rand.Rand) func() namespace.Change{"lab": labChanges, "bigdir": bigdirChanges} {
			b.Run(fmt.Sprintf("%s/fanout=%d", name, fanout), func(b *testing.B) {
				h, next, costs := newHistory(b, fanout), changes(rand.New(rand.NewPCG(1, 2))), map[string]float64{}
				h.do("mkdir -p %s", depth11)
				for b.Loop() {
					h.cycle(next, costs)
				}
				for unit, total := range costs {
					b.ReportMetric(total/float64(b.N*checkpointCommits*commitChanges), unit)
				}
			})
		}
	}
}
