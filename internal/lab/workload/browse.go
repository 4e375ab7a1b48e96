package workload

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"
)

// The workloads history and find are lab with further analysts, who only list.
const (
	historians = 20
	// lookBack is how old a listed version may be. A benchmark's cluster keeps history for longer.
	lookBack = 15 * time.Second

	finders = 8
	// findEntries is the size of the tree that find goes through, unless Config.Preload says otherwise.
	findEntries = 10_000_000
)

// historian returns an analyst that notes where a run is now, and lists one that it has noted, as it was then.
func (a *analyst) historian() Analyst {
	type sighting struct {
		namedVersion
		at time.Time
	}
	var seen []sighting
	return func(ctx context.Context) {
		a.withRun(30, anyRun, func(r *run) {
			asked := moment()
			version := a.newest.Load()
			n := namedVersion{strconv.FormatUint(version, 10), version, r, r.place.Load().path, asked}
			seen = append(seen, sighting{n, time.Now()})
		})
		for len(seen) > 0 && time.Since(seen[0].at) > lookBack {
			seen = seen[1:]
		}
		if len(seen) > 0 {
			a.listAsItWas(ctx, seen[a.rng.IntN(len(seen))].namedVersion)
		}
	}
}

// finder returns an analyst that lists the next box of a set. All that share next go through it again and again.
func (a *analyst) finder(set *inputSet, next *atomic.Uint64) Analyst {
	lister, boxes := &audit{session: a.session}, set.expected()
	return func(ctx context.Context) {
		box, start := next.Add(1)%uint64(len(boxes)), time.Now()
		counted, ans := set.listBox(ctx, lister, string(set.appendBox(nil, box)), boxes[box].files)
		a.note(Action{Name: "find", Files: int64(counted.files), Took: time.Since(start), Outcome: ans.ofRead()})
	}
}
