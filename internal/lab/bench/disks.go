package bench

// A tree that has just been loaded is not yet on the servers' disks, as an old one is. Under the full load they would
// fill while it is measured, and the backlog of those seconds would be all that the percentiles show.

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/lab/load"
	"github.com/coppicefs/coppice/internal/storage/diskcache"
)

const (
	// So many workers fill the disks. Each waits for its answer, so no backlog forms.
	fillers   = 96
	fillRound = 3 * time.Second
	// Until leastFill has passed, servers may answer from the packs that they have just written.
	leastFill, longestFill = 15 * time.Second, 5 * time.Minute
	// The disks count as filled once a round has made at most so many reads of the store an operation.
	filledBelow = 0.02

	// The disks are timed with reads of a small node and its children, as many at once as one server makes.
	probeBytes, probesAtOnce = 17 << 10, 256
	probeTime                = 3 * time.Second
)

// fillDisks has some of the workers work until the servers hardly need the store, and then times the disks.
func (r *run) fillDisks(ctx context.Context, workers []load.Worker, c client.View) {
	r.Say("filling the servers' disks")
	g := newGauges(ctx, r.target, r.workload.Root(), c)
	defer g.close()
	g.sample(ctx, endWithin)
	for began := time.Now(); ctx.Err() == nil; {
		before := g.counted("block_reads")
		operations := countFor(ctx, min(len(workers), fillers), fillRound, func(i int) bool {
			step, cancel := context.WithTimeout(ctx, endWithin)
			defer cancel()
			workers[i].Step(step, workers[i].Writes())
			return true
		})
		g.sample(ctx, endWithin)
		share := ratio(g.counted("block_reads")-before, operations)
		if time.Since(began) < leastFill {
			continue
		}
		if share <= filledBelow {
			break
		}
		if time.Since(began) > longestFill || g.counted("disk_cache_hits") == 0 {
			r.Say("the disks have not filled: the servers still make %.2f reads of the store an operation", share)
			break
		}
	}
	r.report.DiskLimitPerS = round(r.target.timeDisks(ctx))
}

// timeDisks returns how many random reads a second the servers' disks give together, or 0 if they are out of reach.
func (t *Target) timeDisks(ctx context.Context) float64 {
	if t.cluster == nil {
		return 0
	}
	type pack struct {
		disk diskcache.Directory
		id   block.PackID
		size int64
	}
	var packs []pack
	for _, server := range t.cluster.Servers() {
		disk := diskcache.Directory{Path: filepath.Join(server.Data, "packs"), Direct: true}
		files, _ := os.ReadDir(disk.Path) // The disk's own List would remove the packs that are being written.
		for _, file := range files {
			id, isPack := block.ParsePackID(file.Name())
			if info, err := file.Info(); isPack && err == nil && info.Size() > probeBytes {
				packs = append(packs, pack{disk, id, info.Size()})
			}
		}
	}
	if len(packs) == 0 {
		return 0
	}
	began := time.Now()
	reads := countFor(ctx, probesAtOnce, probeTime, func(int) bool {
		p := packs[rand.IntN(len(packs))]
		_, err := p.disk.Read(p.id, rand.Int64N(p.size-probeBytes), probeBytes)
		return err == nil
	})
	return reads / time.Since(began).Seconds()
}

// countFor calls step over and over on each of n goroutines, for some time. It returns how many calls reported true.
func countFor(ctx context.Context, n int, d time.Duration, step func(goroutine int) bool) float64 {
	var done atomic.Int64
	var running sync.WaitGroup
	end := time.Now().Add(d)
	for i := range n {
		running.Go(func() {
			for ctx.Err() == nil && time.Now().Before(end) {
				if step(i) {
					done.Add(1)
				}
			}
		})
	}
	running.Wait()
	return float64(done.Load())
}
