package access_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// newMeasuredLab is one server that soon lets go of what it has committed. A test of its heap must run alone.
func newMeasuredLab(t *testing.T, limit int64) lab {
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.TokenLimits = access.Limits{Memory: limit}
		cfg.CacheBytes = 8 << 20
		cfg.FreshBytes = 1 << 20
		cfg.Commit.Cadence = time.Millisecond
		cfg.Commit.CheckpointEvery = 300 * time.Millisecond
	})}}
	l.admin = l.cluster.Client()
	l.prepare("mkdir /p")
	return l
}

func heapInUse() int64 {
	runtime.GC()
	runtime.GC() // This one empties the pools.
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// putMany makes files with these contents in a new directory, all in one commit.
func (l lab) putMany(dir string, files int, data []byte) {
	ops := optest.Ops("mkdir -p %s", dir)
	for i := range files {
		ops = append(ops, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprint(dir, "/", i), Content: &api.Put_Data{Data: data}}}})
	}
	l.ok(failure(l.admin.Apply(l.Context(), ops...)))
}

// moveOn returns once the server has left all the versions so far behind its checkpoint.
func (l lab) moveOn() {
	for range 2 { // The second checkpoint begins only once the server has reloaded from the first.
		version := l.prepare("put /clock -replace")
		l.cluster.Await(0, func(s *api.ServerStatus) bool { return s.GetCheckpointed() >= version })
	}
	for range 64 { // A server keeps so many of its newest versions.
		l.prepare("put /clock -replace")
	}
}

// deafTree is a connection that takes little unless it is read, since its client is in this process too.
func (l lab) deafTree(h holder) api.TreeClient {
	return api.NewTreeClient(l.connect(h.Bearer(), grpc.WithStaticStreamWindowSize(64<<10)))
}

// Each watcher decodes the old commits for itself, and has them until it has sent their events.
func TestWatchersThatAreBehindStayWithinTheirTokensMemory(t *testing.T) {
	const limit, commits, files = 32 << 20, 8, 4000
	l := newMeasuredLab(t, limit)
	h, start := l.holder("r:/p"), l.version()
	for i := range commits {
		l.putMany(fmt.Sprint("/p/", i), files, nil)
	}
	l.moveOn()
	ctx, cancel := context.WithCancel(l.Context())
	defer cancel()
	tree, before := l.deafTree(h), heapInUse()

	for i := range 30 {
		call, err := tree.Watch(ctx, &api.WatchRequest{Path: "/p", After: start})
		for page := 0; page < 2 && err == nil; page++ {
			_, err = call.Recv()
		}
		if err != nil && (i == 0 || api.CodeOf(err) != api.Code_OVERLOADED) {
			t.Fatalf("watcher %d: %v", i+1, err)
		}
		if grown := heapInUse() - before; grown > 3*limit {
			t.Fatalf("with %d watchers, a token with a limit of %d MiB makes the server hold %d MiB", i+1, limit>>20, grown>>20)
		}
	}
	cancel()
	l.until("all is freed", func() bool { return l.usage(h.name()).GetMemoryBytes() == 0 })

	// Watchers that do read get every event, though there is no room for all of them at once.
	var watchers sync.WaitGroup
	for range 8 {
		watchers.Go(func() { wantEvents(l, h, start, commits*(files+1)) })
	}
	watchers.Wait()
}

func wantEvents(l lab, h holder, after uint64, want int) {
	seen := map[string]bool{}
	for event, err := range h.Watch(l.Context(), "/p", after) {
		if err != nil || seen[event.GetPath()] {
			l.Errorf("after %d events came {%v} (%v)", len(seen), event, err)
			return
		}
		seen[event.GetPath()] = true
		if len(seen) == want {
			return
		}
	}
}

// A write of 200 KB has 80,000 events, and thousands of watchers would each make them at the same moment.
func TestTheEventsOfALargeCommitAreCharged(t *testing.T) {
	const limit, chains, depth = 32 << 20, 2000, 40
	l := newMeasuredLab(t, limit)
	h, start := l.holder("r:/p"), l.version()
	var ops []*api.Op
	for i := range chains {
		ops = append(ops, optest.Parse(fmt.Sprint("mkdir -p /p/", i, strings.Repeat("/a", depth-1))))
	}
	l.ok(failure(l.admin.Apply(l.Context(), ops...)))

	const taken = 25 << 20 // That leaves room for the commit, and for the events once they are encoded.
	hog := l.stallFramed(h.Bearer(), taken)
	l.until("the message is charged", func() bool { return l.usage(h.name()).GetMemoryBytes() >= taken-1<<16 })
	call, err := l.deafTree(h).Watch(l.Context(), &api.WatchRequest{Path: "/p", After: start})
	l.ok(err)
	l.ok(failure(call.Recv()))
	if _, err := call.Recv(); api.CodeOf(err) != api.Code_OVERLOADED {
		t.Errorf("with no room for the events, the watch got %v", err)
	}

	hog.Close()
	wantEvents(l, h, start, chains*depth) // They take over an eighth of the limit, and still come.
}

// A server lets go of its tail at each checkpoint. Watches last for weeks, and begin at any time.
func TestAWatchKeepsNoTailAlive(t *testing.T) {
	t.Run("one that is read", func(t *testing.T) {
		wantNoTailKept(t, "/elsewhere", func(ctx context.Context, l lab, tree api.TreeClient, _ uint64) {
			call, err := tree.Watch(ctx, &api.WatchRequest{Path: "/p/quiet"})
			l.ok(err)
			l.ok(failure(call.Recv()))
		})
	})
	t.Run("one that is stalled", func(t *testing.T) {
		wantNoTailKept(t, "/elsewhere", func(ctx context.Context, l lab, tree api.TreeClient, start uint64) {
			call, err := tree.Watch(ctx, &api.WatchRequest{Path: "/p", After: start})
			l.ok(err)
			l.ok(failure(call.Recv()))
		})
	})
}

// wantNoTailKept opens a call beside each of several tails. Each has two changes of /p with long paths, and then 7 MB of files in busy.
// Start is the version before those. In the end it measures how much the server frees when the calls end.
func wantNoTailKept(t *testing.T, busy string, open func(ctx context.Context, l lab, tree api.TreeClient, start uint64)) {
	const rounds, tail = 3, 7 << 20
	l := newMeasuredLab(t, 0)
	h := l.holder("r:/p")
	ctx, cancel := context.WithCancel(l.Context())
	defer cancel()
	tree := l.deafTree(h)
	for round := range rounds {
		start := l.version()
		for _, name := range []string{"a", "b"} {
			l.putMany(fmt.Sprint("/p/", round, strings.Repeat(name, 250)), 1000, nil)
		}
		for _, name := range []string{"/a", "/b"} {
			l.putMany(fmt.Sprint(busy, "/", round, name), 64, make([]byte, tail/2/64))
		}
		open(ctx, l, tree, start)
		l.moveOn()
	}

	charged, before := l.usage(h.name()).GetMemoryBytes(), heapInUse()
	cancel()
	l.until("the calls have ended", func() bool {
		usage := l.usage(h.name())
		return usage.GetCalls()+usage.GetWatchers() == 0 && usage.GetMemoryBytes() == 0
	})
	if held := before - heapInUse(); held > charged+rounds*tail/3 {
		t.Errorf("%d calls held %d MiB, and were charged for %d MiB", rounds, held>>20, charged>>20)
	}
}
