package access_test

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A stat of many paths first makes a private copy of every node on them. Clones share their
// nodes, so a small tree has any number of long paths. It measures the heap, so it runs alone.
func TestAStatBeneathClonesStaysWithinItsTokensMemory(t *testing.T) {
	known.Bug(t)
	const limit = 32 << 20
	limited := func(_ int, cfg *server.NodeConfig) { cfg.TokenLimits = access.Limits{Memory: limit} }
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), limited)}}
	l.admin = l.cluster.Client()
	l.prepare("mkdir /p")
	h := l.holder("rw:/p")

	deep := strings.Repeat("/d", 1000)
	l.ok(l.do(h.Client, "mkdir /p/original%s -p", deep))
	stat, clones := new(api.Stat), []*api.Op{}
	for i := range 2500 {
		clones = append(clones, optest.Parse(fmt.Sprintf("cp /p/original /p/%d", i)))
		stat.Paths = append(stat.Paths, fmt.Sprint("/p/", i, deep))
	}
	l.ok(failure(h.Apply(l.Context(), clones...)))

	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	before, answered, peak := live(), make(chan struct{}), make(chan int64)
	go func() {
		var most int64
		for {
			select {
			case <-answered:
				peak <- most
				return
			case <-time.After(5 * time.Millisecond):
				most = max(most, live())
			}
		}
	}()
	answer := l.ask(h, &api.Request{Request: &api.Request_Stat{Stat: stat}})
	close(answered)
	t.Log("the stat of 5 MB is answered:", answer.GetError().GetCode())
	if grown := <-peak - before; grown > 6*limit {
		t.Errorf("one request of a token with a limit of %d MiB made the server hold %d MiB", limit>>20, grown>>20)
	}
}
