package access_test

import (
	"context"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A diff holds its list of what lies ahead for as long as its caller does not read, and is
// charged for a few pages. It measures the heap, so it runs alone.
func TestStalledDiffsStayWithinTheirTokensMemory(t *testing.T) {
	known.Bug(t)
	const limit = 32 << 20
	limited := func(_ int, cfg *server.NodeConfig) { cfg.TokenLimits = access.Limits{Memory: limit} }
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), limited)}}
	l.admin = l.cluster.Client()
	l.prepare("mkdir /p")
	h := l.holder("rwd:/p")
	var versions []*api.At
	for _, data := range []string{"x", "yy"} {
		_ = l.do(h.Client, "rm /p/g -r -force")
		l.ok(l.do(h.Client, "mkdir /p/g; put /p/g/f %s", data))
		for i := range 20 {
			l.ok(l.do(h.Client, "cp /p/g /p/g/%d", i)) // It has a million files in the end.
		}
		versions = append(versions, &api.At{Which: &api.At_Number{Number: l.version()}})
	}
	heap := func() int64 {
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	// The client is in this process too, so it is given a small window.
	tree := api.NewTreeClient(l.connect(h.Bearer(), grpc.WithStaticStreamWindowSize(64<<10)))
	ctx, cancel := context.WithCancel(l.Context())
	defer cancel()
	before := heap()

	for i := range 50 {
		if diff, err := tree.Diff(ctx, &api.DiffRequest{Path: "/p/g", From: versions[0], To: versions[1]}); err == nil {
			_, _ = diff.Recv() // It may be refused.
		}
		time.Sleep(100 * time.Millisecond)
		if grown := heap() - before; grown > 8*limit {
			t.Fatalf("with %d diffs that it does not read, a token with a limit of %d MiB makes the server hold %d MiB, and is charged for %d MiB",
				i+1, limit>>20, grown>>20, l.usage(h.name()).GetMemoryBytes()>>20)
		}
	}
}
