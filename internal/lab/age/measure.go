package age

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
)

const (
	sampleEvery   = 250 * time.Millisecond
	sampleTimeout = 5 * time.Second
)

// Day is what one day showed. Sizes are those at its end.
type Day struct {
	Day     int     `json:"day"`
	Seconds float64 `json:"seconds"`
	Files   uint64  `json:"files"` // in the tree
	// Nine writes in ten are single files, and the rest are batches. Latency runs from when a write was sent.
	WriteP99Ms     float64 `json:"write_p99_ms"`
	Checkpoints    uint64  `json:"checkpoints"`
	CheckpointMs   float64 `json:"checkpoint_ms"` // the mean
	CheckpointMax  float64 `json:"checkpoint_max_ms"`
	ServerRSSMiB   float64 `json:"server_rss_mib"` // the most of any server
	CatalogMiB     float64 `json:"catalog_mib"`    // Its packs hold the reply cache, and a day's history of both, too.
	Objects        int64   `json:"objects"`
	BucketMiB      float64 `json:"bucket_mib"`     // Chunks have no bytes.
	Garbage        int64   `json:"garbage_chunks"` // No version, trash or lease needs these any more.
	Collections    uint64  `json:"collections"`
	CollectionS    float64 `json:"collection_s"` // the mean
	CollectionMaxS float64 `json:"collection_max_s"`
	CountedNodes   uint64  `json:"counted_nodes"` // Collections read so many, apart from the audit.
	CountsMiB      float64 `json:"counts_mib"`    // This is the packs of the reference counts.
	Failures       uint64  `json:"failures"`      // of collections, checkpoints, and PUTs of their packs
	StartS         float64 `json:"start_s"`       // A server with nothing cached took this long to start and read a file.
}

func (d Day) String() string {
	row := fmt.Sprintf("%3d %7.0f %11d %7.0f %5d %6.0f %6.0f %7.0f %8.0f %7.1f %11d %8.0f %9d %4d %6.1f %6.1f %8d %6d %7.1f",
		d.Day, d.Seconds, d.Files, d.WriteP99Ms, d.Checkpoints, d.CheckpointMs, d.CheckpointMax,
		d.ServerRSSMiB, d.CatalogMiB, d.CountsMiB, d.Objects, d.BucketMiB, d.Garbage,
		d.Collections, d.CollectionS, d.CollectionMaxS, d.CountedNodes, d.Failures, d.StartS)
	if d.Day > 1 {
		return row
	}
	return "                          write     checkpoints, ms  memory  catalog  counts        in the bucket" +
		"   garbage     collections, s\n" +
		"day seconds       files  p99 ms     n   mean    max     MiB      MiB     MiB     objects      MiB" +
		"    chunks    n   mean    max    nodes failed start s\n" + row
}

func round(x float64) float64 { return math.Round(100*x) / 100 }
func mib(bytes int64) float64 { return round(float64(bytes) / (1 << 20)) }

// chunkAccount knows how many chunks the bucket has to hold.
type chunkAccount struct {
	uploaded, freed int64
	pending         []expiry
}

// An expiry is some chunks that are not needed after a time.
type expiry struct {
	at     time.Time
	chunks int
}

func (a *chunkAccount) freeAfter(d time.Duration, chunks int) {
	a.pending = append(a.pending, expiry{time.Now().Add(d), chunks})
}

func (a *chunkAccount) needed(now time.Time) int64 {
	a.pending = slices.DeleteFunc(a.pending, func(e expiry) bool {
		if e.at.After(now) {
			return false
		}
		a.freed += int64(e.chunks)
		return true
	})
	return a.uploaded - a.freed
}

// timing sums up how long the checkpoints or the collections of a day took, in microseconds.
type timing struct{ count, sum, longest uint64 }

// add notes those that ended between two samples. If there are several, only their mean is known.
func (t *timing) add(count, sum uint64) {
	t.count += count
	t.sum += sum
	t.longest = max(t.longest, sum/max(count, 1))
}

func (t *timing) mean() float64 { return float64(t.sum) / float64(max(t.count, 1)) }

// gauges gathers a day's figures, from the writes and from the servers' counters.
type gauges struct {
	mu                       sync.Mutex
	writes                   *hdr.Histogram
	checkpoints, collections timing
	rss, failures, counted   uint64
}

func (g *gauges) reset() {
	g.writes = hdr.New(1, time.Hour.Microseconds(), 2)
	g.checkpoints = timing{}
	g.collections = timing{}
	g.rss = 0
	g.failures = 0
	g.counted = 0
}

// commit makes a write, and notes how long it took.
func (g *gauges) commit(ctx context.Context, tx *client.Tx) error {
	began := time.Now()
	_, err := tx.Commit(ctx)
	took := time.Since(began)
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.writes.RecordValue(min(took, time.Hour).Microseconds()) // It fails only out of range.
	return err
}

func (g *gauges) watch(ctx context.Context, config client.Config) {
	previous := map[string]map[string]uint64{}
	for retry.Sleep(ctx, sampleEvery) {
		for _, address := range config.Servers {
			asking, cancel := context.WithTimeout(ctx, sampleTimeout)
			status, err := admin.Servers(config).Status(asking, address)
			cancel()
			if err != nil {
				continue // What it has counted shows in a later sample.
			}
			g.add(previous[address], status.GetCounters())
			previous[address] = status.GetCounters()
		}
	}
}

func (g *gauges) add(before, now map[string]uint64) {
	rise := func(name string) uint64 { return now[name] - min(now[name], before[name]) }
	g.mu.Lock()
	defer g.mu.Unlock()
	g.checkpoints.add(rise("checkpoints"), rise("checkpoint_us"))
	g.collections.add(rise("collections_finished"), rise("collection_us"))
	g.failures += rise("collections_failed") + rise("checkpoints_failed")
	g.counted += rise("gc_traced_blocks")
	g.rss = max(g.rss, now["rss_bytes"])
}

// take returns the figures so far, and starts again.
func (g *gauges) take() Day {
	g.mu.Lock()
	defer g.mu.Unlock()
	defer g.reset()
	return Day{
		WriteP99Ms:   round(float64(g.writes.ValueAtQuantile(99)) / 1e3),
		CheckpointMs: round(g.checkpoints.mean() / 1e3), CheckpointMax: round(float64(g.checkpoints.longest) / 1e3),
		Collections: g.collections.count, CollectionS: round(g.collections.mean() / 1e6), CollectionMaxS: round(float64(g.collections.longest) / 1e6),
		ServerRSSMiB: mib(int64(g.rss)), Failures: g.failures, Checkpoints: g.checkpoints.count, CountedNodes: g.counted,
	}
}

// measure adds the figures that take time to find, and reports the day.
func (r *run) measure(ctx context.Context, d Day) error {
	if err := r.measureBucket(ctx, &d); err != nil {
		return err
	}
	top, err := r.clients[0].AtName(versionName(d.Day*24-1)).Stat(ctx, root)
	if err != nil {
		return err
	}
	d.Files = top.GetFiles()
	began := time.Now()
	config, remove, err := r.cluster.AddServer(ctx)
	if err != nil {
		return err
	}
	defer remove()
	c, err := client.Dial(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()
	// This file is from the start of the day, outlasts the next, and has made its only move.
	const file = 1
	old := r.lastingBatch((d.Day - 1) * 24)
	if _, _, err := c.ReadFile(ctx, r.dir(old, never-1)+"/"+r.name(old, file)); err != nil {
		return err
	}
	d.StartS = round(time.Since(began).Seconds())
	r.Each(d)
	return nil
}

func (r *run) measureBucket(ctx context.Context, d *Day) error {
	store, prefix := r.cluster.Store, r.cluster.Prefix
	chunks, err := store.Usage(ctx, prefix+r.layout.DataPrefix())
	if err != nil {
		return err
	}
	// New chunks sort last, so the count is nearest to the truth at its end.
	r.mu.Lock()
	d.Garbage = max(0, chunks.Objects-r.chunks.needed(time.Now()))
	r.mu.Unlock()
	log, err := store.Usage(ctx, prefix+r.layout.LogPrefix())
	if err != nil {
		return err
	}
	packs, err := store.Objects(ctx, prefix+r.layout.PackPrefix())
	if err != nil {
		return err
	}
	var packBytes int64
	byKind := map[block.Kind]int64{}
	for _, o := range packs {
		id, _ := r.layout.ParsePack(o.Key[len(prefix):])
		packBytes += o.Size
		byKind[id.Kind] += o.Size
	}
	d.Objects = chunks.Objects + log.Objects + int64(len(packs))
	d.BucketMiB = mib(log.Bytes + packBytes)
	d.CatalogMiB = mib(byKind[block.Catalog])
	d.CountsMiB = mib(byKind[block.Counts])
	return nil
}
