package leases_test

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// world is two real committers and some mounts' real caches, in simulated time.
type world struct {
	*testing.T
	cluster *committest.Cluster
	nodes   [2]*committest.Node
	leader  atomic.Int32
	root    *api.Ref
	mounts  []*mount
}

var nodeNames = [...]string{"a", "b"}

func simulate(t *testing.T, faults fakestore.Faults, test func(*world)) {
	simulateWith(t, faults, commit.Options{}, test)
}

func simulateWith(t *testing.T, faults fakestore.Faults, options commit.Options, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, cluster: committest.New(t, fakestore.NewInProcess(faults, 1))}
		w.nodes[0] = w.cluster.Lead(nodeNames[0], options)
		w.nodes[1] = w.cluster.Start(nodeNames[1], options)
		version := w.nodes[0].Do("mkdir /a/b/c -p; mkdir /x; put /f")
		top, _ := w.nodes[0].Reader().Identify(w.nodes[0].Latest().Root, "/")
		w.root = &api.Ref{Id: top.ID[:], Path: "/", Version: version}
		defer committest.Pass(time.Minute) // Every message arrives.
		defer func() { w.eachMount(func(m *mount) { m.Close() }) }()
		test(w)
	})
}

func (w *world) eachMount(do func(*mount)) {
	var all sync.WaitGroup
	for _, m := range w.mounts {
		all.Go(func() { do(m) })
	}
	all.Wait()
}

func (w *world) committer() *committest.Node { return w.nodes[w.leader.Load()] }

func (w *world) failOver() {
	w.leader.Store(1 - w.leader.Load())
	w.cluster.Register.Lead(nodeNames[w.leader.Load()])
}

// send repeats a write until it has an outcome.
func (w *world) send(write *api.Write) *api.Outcome {
	write.Since = w.cluster.Register.Root().Head.Number
	for {
		if outcome := w.committer().Send(write).Outcome(); !outcome.GetError().GetCode().Transient() {
			return outcome
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// expectWait checks how long a write takes.
func (w *world) expectWait(least, most time.Duration, ops ...*api.Op) {
	w.Helper()
	start := time.Now()
	refusal := w.send(committest.WriteOf(ops...)).GetError()
	if took := time.Since(start); refusal != nil || took < least || took > most {
		w.Errorf("%v took %v and gave %v; wanted from %v to %v", ops, took, refusal, least, most)
	}
}

// mount is a cache and its line to the servers.
type mount struct {
	*lease.Cache
	world  *world
	client []byte

	stats, polls atomic.Int64
	cut          atomic.Bool                     // Its polls and their answers are lost.
	delay        atomic.Int64                    // Each message takes so long.
	server       atomic.Pointer[committest.Node] // If it is set, polls go there and not to the leader.
	stopped      atomic.Pointer[time.Time]       // If it is set, the clock stands there.
	behind       atomic.Int64                    // The clock has lost so much by standing still.
}

func (w *world) mount(options lease.Options) *mount {
	m := &mount{world: w, client: []byte(rand.Text()[:api.ClientSize])}
	m.delay.Store(int64(time.Millisecond))
	options.Now = func() time.Time {
		if at := m.stopped.Load(); at != nil {
			return *at
		}
		return time.Now().Add(-time.Duration(m.behind.Load()))
	}
	m.Cache = lease.Start(m, options)
	w.mounts = append(w.mounts, m)
	return m
}

// holder returns a mount that holds every directory of a path.
func (w *world) holder(path string) *mount {
	m := w.mount(lease.Options{})
	m.warm(path)
	return m
}

func (m *mount) warm(path string) {
	for range 100 {
		before := m.stats.Load()
		if answer, _ := m.walk(path); answer.Leased && m.stats.Load() == before {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	m.world.Errorf("%s was never granted", path)
}

// settle looks a path up until the answer comes from a subtree, and reports false if it never does.
func (m *mount) settle(path string) bool {
	for range 200 {
		if answer, _ := m.walk(path); answer.Still {
			return true
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false
}

// reader returns a mount that holds the subtree with a path, once that has become quiet.
func (w *world) reader(path string) *mount {
	committest.Pass(15 * time.Second)
	m := w.mount(lease.Options{})
	if !m.settle(path) {
		w.Fatalf("no subtree with %s was granted", path)
	}
	return m
}

func (m *mount) walk(path string) (answer lease.Answer, err error) {
	dir := m.world.root
	for name := range strings.SplitSeq(path[1:], "/") {
		answer, err = m.Lookup(m.world.Context(), dir, name)
		if err != nil || answer.Found.GetError() != nil {
			break
		}
		dir = refTo(answer)
	}
	return answer, err
}

// expectFresh checks that the mount finds at each path what a server does.
func (m *mount) expectFresh(paths ...string) {
	m.world.Helper()
	node := m.world.committer()
	for _, path := range paths {
		_, err := node.Reader().Identify(node.Latest().Root, path)
		answer, _ := m.walk(path)
		if (answer.Found.GetError() == nil) != (err == nil) {
			m.world.Errorf("at %s the mount found %v, and a server %v", path, answer, err)
		}
	}
}

func (m *mount) change(op string, displaced ...*api.Ref) error {
	return m.Change(m.world.Context(), func(ctx context.Context) error {
		write := committest.WriteOf(optest.Parse(op))
		write.ReadLease = conn.ReadLeaseOf(ctx)
		m.travel()
		return conn.Err(m.world.send(write).GetError())
	}, displaced...)
}

func (m *mount) travel()      { time.Sleep(time.Duration(m.delay.Load())) }
func (m *mount) WillPoll()    {}
func (m *mount) Seen() uint64 { return 0 }

func (m *mount) Poll(ctx context.Context, poll *api.Poll) (*api.Notice, error) {
	m.polls.Add(1)
	poll = proto.CloneOf(poll)
	poll.Client = m.client
	arrived := make(chan *api.Notice, 1)
	go func() {
		for again := true; again; again = ctx.Err() == nil {
			if notice := m.attempt(poll); notice != nil {
				arrived <- notice
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	select {
	case notice := <-arrived:
		return notice, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *mount) attempt(poll *api.Poll) *api.Notice {
	if m.cut.Load() {
		return nil
	}
	m.travel()
	node := m.server.Load()
	if node == nil {
		node = m.world.committer()
	}
	notice := node.SendRequest(&commit.Request{Poll: poll}).Outcome().GetNotice()
	m.travel()
	if m.cut.Load() {
		return nil
	}
	return notice
}

func (m *mount) Stat(ctx context.Context, stat *api.Stat) (*api.Stats, error) {
	m.stats.Add(1)
	m.travel()
	defer m.travel()
	node := m.world.committer()
	s, err := node.Replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	if err := leases.Check(node.Log.Catalog(ctx, s), stat.GetReadLease()); err != nil {
		return nil, err
	}
	dir, err := node.Replica.Locate(ctx, &s.Version, stat.GetBase())
	if err != nil {
		return nil, err
	}
	answer := &api.Found{Path: api.Beneath(dir, stat.GetPaths()[0])}
	found, err := node.Reader().Identify(s.Root, answer.GetPath())
	answer.Error = api.AsError(err)
	if err == nil {
		answer.Entry = found.Describe("")
	}
	stats := &api.Stats{Version: s.Number, Found: []*api.Found{answer}}
	riders := stat.GetDirectories()
	if stat.GetNearby() {
		for _, beneath := range []string{"", "/a", "/b", "/c", "/b/c"} {
			riders = append(riders, answer.GetPath()+beneath)
		}
	}
	for _, path := range riders {
		if found, err := node.Reader().Identify(s.Root, path); err == nil && found.IsDir() {
			stats.Directories = append(stats.Directories, &api.Found{Path: path, Entry: found.Describe("")})
		}
	}
	m.vouch(ctx, node, s, stat.GetSettled(), stats)
	return stats, nil
}

func chmod(path string, mode uint32) *api.Op {
	return &api.Op{Op: &api.Op_Update{Update: &api.Update{Path: path, Metadata: &api.Metadata{Mode: &mode}}}}
}

// refTo returns a reference to the entry that was found.
func refTo(a lease.Answer) *api.Ref {
	return &api.Ref{Id: a.Found.GetEntry().GetId(), Path: a.Found.GetPath(), Version: a.Version}
}
