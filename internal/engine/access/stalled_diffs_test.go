package access_test

import (
	"context"
	"runtime"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A diff holds its list of what lies ahead for as long as its caller does not read. It measures the heap, so it runs alone.
func TestStalledDiffsStayWithinTheirTokensMemory(t *testing.T) {
	stall(t, 1, func(ctx context.Context, tree api.TreeClient, from, to *api.At) (grpc.ClientStream, error) {
		return tree.Diff(ctx, &api.DiffRequest{Path: "/p/g", From: from, To: to})
	})
}

// So does a recursive listing, once it has got going.
func TestStalledListingsStayWithinTheirTokensMemory(t *testing.T) {
	stall(t, 100, func(ctx context.Context, tree api.TreeClient, _, _ *api.At) (grpc.ClientStream, error) {
		return tree.List(ctx, &api.ListRequest{Path: "/p/g", Recursive: true})
	})
}

// stall opens many calls on two versions of a tree of clones, and reads only their first pages.
func stall(t *testing.T, pages int, open func(ctx context.Context, tree api.TreeClient, from, to *api.At) (grpc.ClientStream, error)) {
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
		call, err := open(ctx, tree, versions[0], versions[1])
		for page := 0; page < pages && err == nil; page++ {
			err = call.RecvMsg(new(emptypb.Empty))
		}
		if err != nil && (i < 2 || api.CodeOf(err) != api.Code_OVERLOADED) {
			t.Fatalf("call %d: %v", i+1, err)
		}
		if grown := heap() - before; grown > 4*limit {
			t.Fatalf("with %d calls that it does not read, a token with a limit of %d MiB makes the server hold %d MiB, and is charged for %d MiB",
				i+1, limit>>20, grown>>20, l.usage(h.name()).GetMemoryBytes()>>20)
		}
	}
	cancel()
	l.until("all is freed", func() bool { return l.usage(h.name()).GetMemoryBytes() == 0 })
}
