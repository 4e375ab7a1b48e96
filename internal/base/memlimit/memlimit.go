// Package memlimit finds how much memory a process may take, and runs the Go heap of one that holds gigabytes of
// small, linked objects. GOGC or GOMEMLIMIT, if set, win. The measurements are in journal/memory.md.
//
// A process that allocates little stays small. One that allocates fast grows toward its budget, so that it collects
// seldom: each collection delays every request. It also collects while there is still plenty of room. Left to
// itself the runtime starts late, and then makes every goroutine that allocates stop and help.
package memlimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	tick = 100 * time.Millisecond
	// collectEvery is the least time between collections, as far as the budget allows.
	collectEvery = 10 * time.Second
	// rateTicks is about how many ticks the rate of allocation is averaged over.
	rateTicks = 30
	// readyAhead is how long before the heap needs a page it is taken from the kernel.
	readyAhead = 2 * time.Second
	// surgeFactor is how many times as fast a process that is ready for a surge may suddenly allocate.
	surgeFactor = 4
	// leastPercent is the GOGC of a process that allocates little.
	leastPercent = 150
	// smallHeap is the size below which the runtime's own collections are too short to matter.
	smallHeap = 256 << 20
)

// Options says how much memory a process takes, and when.
type Options struct {
	Budget   int64 // It keeps within so many bytes, for as long as what is live leaves room to work in.
	Reserved int64 // It takes so many of them at once, and keeps those.
	// ReadyForSurge has a busy process take, little by little, the pages that it would need for several times its work.
	// To take gigabytes only once that work has come can stall all of a virtual machine for seconds.
	ReadyForSurge bool
}

// Govern runs the heap from now on.
func Govern(o Options) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	debug.SetGCPercent(-1) // No piece of the region may be freed before the last has been made.
	region := newRegion(o.Budget - o.Budget/16)
	debug.FreeOSMemory()
	region.populate(o.Reserved - o.Reserved/16)
	g := governor{Options: o}
	go g.run(region)
}

// governor decides when to collect.
type governor struct {
	Options
	perTick int64 // So many bytes have lately been allocated in a tick.
}

// heapPlan is what a governor wants, for some size of the live heap.
type heapPlan struct {
	collectAt int64 // A collection starts when the heap has this size.
	percent   int   // These two are given to the runtime, which starts one by itself half as late again.
	limit     int64
}

func (g *governor) plan(live int64) heapPlan {
	// A fixed limit would have the runtime collect without pause just when a server
	// is behind, and so holds the most and can least spare the time.
	limit := max(g.Budget, live*3/2)
	room := max(live, g.perTick*int64(collectEvery/tick), (g.Reserved-live)*2/3)
	if live > smallHeap {
		room = max(room, live*leastPercent/100)
	}
	room = min(room, (limit-live)*2/3)
	return heapPlan{
		collectAt: max(live+room, min(smallHeap, limit)),
		percent:   max(leastPercent, int(150*room/max(live, 4<<20))),
		limit:     limit,
	}
}

// surgeSize is the size that the heap would reach in a surge, or 0 if it need not be ready for one.
func (g *governor) surgeSize(live int64) int64 {
	if !g.ReadyForSurge || live <= smallHeap {
		return 0
	}
	return min(live+surgeFactor*g.perTick*int64(collectEvery/tick), g.Budget)
}

func (g *governor) run(region *region) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	sample := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	metrics.Read(samples)
	var set heapPlan
	for allocated, last := sample(2), time.Now(); ; time.Sleep(tick) {
		metrics.Read(samples)
		used, live := sample(0), sample(1)
		for ticks, i := max(1, int64(time.Since(last)/tick)), int64(0); i < min(ticks, 10*rateTicks); i++ {
			g.perTick += ((sample(2)-allocated)/ticks - g.perTick) / rateTicks
		}
		ahead := max(g.perTick, sample(2)-allocated) * int64(readyAhead/tick)
		allocated, last = sample(2), time.Now()

		want := g.plan(live)
		// Each of these calls stops the world, so small changes are left out.
		if want.percent > set.percent*9/8 || want.percent < set.percent*2/3 {
			set.percent = want.percent
			debug.SetGCPercent(set.percent)
		}
		if want.limit != set.limit {
			set.limit = want.limit
			debug.SetMemoryLimit(set.limit)
		}
		if used > smallHeap {
			region.populate(min(used+ahead, want.collectAt+ahead/4))
		}
		region.approach(g.surgeSize(live))
		if used > want.collectAt {
			runtime.GC()
		}
	}
}
