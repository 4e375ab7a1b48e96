package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/load"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	sampleWithin = 900 * time.Millisecond
	// endWithin is for the first and the last sample. What those miss is never counted.
	endWithin = 10 * time.Second
	// bodyClass starts the keys of uploaded bodies. All else counts as metadata, small bodies included.
	bodyClass = "data"
)

// gauges reads the servers' and the store's own counters, once a second.
type gauges struct {
	target  *Target
	root    string
	client  client.View
	servers []*serverGauge

	frontends *frontends // It is nil if there are none to measure.

	rss, bucketBytes, liveFiles atomic.Uint64 // the latest
	peakRSS, peakBucketBytes    uint64
	trend                       trend
	first, last                 meters // at the ends of the measured time
}

// serverGauge adds up what a server counts, across its restarts.
type serverGauge struct {
	conn     *grpc.ClientConn
	previous map[string]uint64
	total    map[string]uint64 // over the measured time
}

// meters are read at both ends of the measured time only.
type meters struct {
	store                 *fakestore.Stats // nil if not known
	loadCPU, storeCPU     time.Duration
	frontendCPU, relayCPU time.Duration
}

func newGauges(ctx context.Context, t *Target, root string, c client.View) *gauges {
	g := &gauges{target: t, root: root, client: c}
	ctx, cancel := context.WithTimeout(ctx, sampleWithin)
	defer cancel()
	// Servers that were not given do some of the work too.
	status, _ := admin.Servers(t.client).Status(ctx, t.client.Servers[0])
	addresses := t.client.Servers
	if len(status.GetServers()) > len(addresses) {
		addresses = status.GetServers()
	}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		if conn, err := t.client.Connect(address); err == nil {
			g.servers = append(g.servers, &serverGauge{conn: conn, total: map[string]uint64{}})
		}
	}
	return g
}

func (g *gauges) close() {
	for _, s := range g.servers {
		_ = s.conn.Close() // nothing is under way
	}
}

func (g *gauges) watch(ctx context.Context, s load.Schedule) {
	if !retry.Sleep(ctx, time.Until(s.From())) {
		return
	}
	g.first = g.readMeters(ctx)
	g.sample(ctx, endWithin)
	for due := s.From().Add(time.Second); due.Before(s.End()) && retry.Sleep(ctx, time.Until(due)); due = due.Add(time.Second) {
		sawBucket := g.sample(ctx, sampleWithin)
		if sawBucket {
			g.trend.add(float64(due.Sub(s.From()))/float64(s.Duration), g.bucketBytes.Load(), g.liveFiles.Load())
		}
	}
	retry.Sleep(ctx, time.Until(s.End()))
	g.last = g.readMeters(ctx)
	g.sample(ctx, endWithin)
}

func (g *gauges) readMeters(ctx context.Context) (m meters) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		m.loadCPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	m.frontendCPU = g.frontends.cpu()
	if g.target.own {
		m.storeCPU = g.target.cluster.Store().CPU()
		m.relayCPU = g.target.cluster.RelayCPU()
	}
	if g.target.store != nil {
		ctx, cancel := context.WithTimeout(ctx, endWithin)
		defer cancel()
		if stats, err := g.target.store.Stats(ctx); err == nil {
			m.store = &stats
		}
	}
	return m
}

// sample skips whatever does not answer in time. Its counts show up in a later one.
func (g *gauges) sample(ctx context.Context, within time.Duration) (sawBucket bool) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var asking sync.WaitGroup
	for _, s := range g.servers {
		asking.Go(func() { s.sample(ctx) })
	}
	asking.Go(func() {
		if root, err := g.client.Stat(ctx, g.root); err == nil {
			g.liveFiles.Store(root.GetFiles())
		}
	})
	if g.target.store != nil {
		if usage, err := g.target.store.Usage(ctx, ""); err == nil {
			g.bucketBytes.Store(uint64(usage.Bytes))
			sawBucket = true
		}
	}
	asking.Wait()
	var rss uint64
	for _, s := range g.servers {
		rss = max(rss, s.previous["rss_bytes"])
	}
	g.rss.Store(rss)
	g.peakRSS, g.peakBucketBytes = max(g.peakRSS, rss), max(g.peakBucketBytes, g.bucketBytes.Load())
	return sawBucket
}

func (s *serverGauge) sample(ctx context.Context) {
	s.conn.ResetConnectBackoff()
	status, err := api.NewAdminClient(s.conn).Status(ctx, &api.StatusRequest{})
	if err != nil {
		return
	}
	now := status.GetCounters()
	if now["cpu_us"] < s.previous["cpu_us"] {
		clear(s.previous) // it has been restarted
	}
	if s.previous != nil {
		for name, value := range now {
			s.total[name] += value - min(value, s.previous[name])
		}
	}
	s.previous = now
}

// counted is how far a counter rose on all servers together.
func (g *gauges) counted(name string) (sum float64) {
	for _, s := range g.servers {
		sum += float64(s.total[name])
	}
	return sum
}

// sameStore reports whether one run of the store was read at both ends. A restart begins its counts again.
func (g *gauges) sameStore() bool {
	return g.first.store != nil && g.last.store != nil && g.first.store.Since.Equal(g.last.store.Since)
}

// traffic is what the store counted of one verb, in all and for metadata alone.
func (g *gauges) traffic(verb objstore.Verb) (requests, metadataRequests, metadataBytes float64) {
	for class, after := range g.last.store.ByClass {
		before := g.first.store.ByClass[class][verb]
		n := float64(after[verb].Requests - before.Requests)
		requests += n
		if class != bodyClass {
			metadataRequests += n
			metadataBytes += float64(after[verb].Bytes - before.Bytes)
		}
	}
	return requests, metadataRequests, metadataBytes
}
