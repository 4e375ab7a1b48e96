//go:build unix

package lease_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/lease"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkMove moves a directory that 4,000 caches hold, each on a connection of its own. The cores that it reports
// are those that the caches and three servers take together while nothing happens.
func BenchmarkMove(b *testing.B) {
	cluster := servertest.StartOn(b, fakestore.Hostile(), 3, servertest.RealTick)
	writer := cluster.Client()
	do := func(op string) {
		if _, err := writer.Apply(b.Context(), optest.Parse(op)); err != nil {
			b.Fatal(err)
		}
	}
	do("mkdir /a")
	top, err := writer.Stat(b.Context(), "/")
	if err != nil {
		b.Fatal(err)
	}
	root := &api.Ref{Id: top.GetId(), Path: "/", Version: top.Version}
	caches := make([]*lease.Cache, 4000)
	for i := range caches {
		caches[i] = lease.Start(cluster.Client().Internal().Conn, lease.Options{})
		b.Cleanup(caches[i].Close)
	}
	warm := func() {
		var all sync.WaitGroup
		for _, cache := range caches {
			all.Go(func() {
				for answer := (lease.Answer{}); !answer.Leased; time.Sleep(200 * time.Millisecond) {
					answer, _ = cache.Lookup(b.Context(), root, "a")
				}
			})
		}
		all.Wait()
	}
	warm()
	const idle = 5 * time.Second
	before := cpuTime()
	time.Sleep(idle)
	cores := float64(cpuTime()-before) / float64(idle)
	for b.Loop() {
		do("mv /a /z")
		b.StopTimer()
		do("mv /z /a")
		warm()
		b.StartTimer()
	}
	b.ReportMetric(cores, "idle-cores")
}
