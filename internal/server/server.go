// Package server wires one node together, and answers clients.
//
// Every server reads from its own replica, and hands writes to the committer:
// its own if it leads the register, and otherwise the leader's.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/sockets"
	"github.com/coppicefs/coppice/internal/base/tasks"
	"github.com/coppicefs/coppice/internal/base/uplink"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/announce"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/replica"
	"github.com/coppicefs/coppice/internal/engine/rollback"
	"github.com/coppicefs/coppice/internal/engine/stopmarker"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/maintenance/mend"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server/crowd"
	"github.com/coppicefs/coppice/internal/server/handover"
	"github.com/coppicefs/coppice/internal/server/metrics"
	"github.com/coppicefs/coppice/internal/server/peer"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/diskcache"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/spill"
)

// Register is the root register, as a member or from outside.
type Register interface {
	register.Register
	Status(context.Context) register.Status
}

// Config describes a Server. It is given all that it touches outside itself.
type Config struct {
	Address  string   // by which others reach it
	Console  string   // the URL of its web console, if it has one
	Peers    []string // members of the register, until the register says otherwise
	Register Register
	Dial     register.Dial
	Store    objstore.Store // unwrapped: the server adds retries and hedging
	Signer   objstore.Signer
	Location commitlog.Location // of Store, which the root must agree with
	// StoreTime reads the store's clock, as objstore.S3.Time does. It may be nil.
	StoreTime func(context.Context) (time.Time, error)
	// MachineTimes is the function of that name, on a real machine. It may be nil.
	MachineTimes func() (ran, stolen time.Duration)
	// Probe, ProbeSize, SigningKnown, HeadForeign and LastLeap are those of objstore.S3. They may be nil.
	SigningKnown <-chan struct{}
	ProbeSize    func(context.Context, int) error
	LastLeap     func() time.Time
	Probe        func(context.Context) (objstore.Traits, error)
	HeadForeign  func(context.Context, *api.Reference) (objstore.Object, error)
	// Owns reports whether an object lies in Store, where the collector may delete it.
	Owns func(bucket, key string) bool
	// OpenSource opens any bucket of the store, for an import to list. It may be nil.
	OpenSource func(context.Context, *api.ImportRequest) (objstore.Source, error)
	// Keys turn tokens and TLS on. Without them the server is open to whoever can reach it.
	Keys        *access.Keys
	TokenLimits access.Limits

	// History and Trash are the retention of a new tree, and the least of one that exists. Zero asks for nothing.
	History, Trash time.Duration
	CacheBytes     int64
	FreshBytes     int64            // see blockstore.Config; zero for the default
	MissingAfter   time.Duration    // likewise
	HandoverBytes  int64            // bounds the copies of fresh chunks; zero for the default, negative for none
	HandoverFor    time.Duration    // This is how long such a copy is held; zero for the default.
	BucketReserve  int64            // bytes to keep in the bucket, and to give up when it is full
	DiskCache      *diskcache.Cache // may be nil
	SpillDir       string           // Fresh packs are kept here while the store may hide them. It may be empty.
	Commit         commit.Options
	Collect        gc.Options
	Logger         *slog.Logger
}

// Defaults for Config.
const (
	DefaultHistory  = api.DefaultHistory
	DefaultTrash    = api.DefaultTrash
	DefaultCache    = 1 << 30
	DefaultHandover = 1 << 30
)

// freshBytes bounds the packs that a server holds, whatever its cache, while the store may still hide them.
const freshBytes = 1 << 30

// Server is one node.
type Server struct {
	api.UnimplementedTreeServer
	api.UnimplementedAdminServer

	cfg        Config
	meter      *objstore.Metered
	link       uplink.Link
	tree       atomic.Pointer[core] // nil until the register has a root
	members    atomic.Pointer[[]string]
	serverList *peer.ServerList
	steadiness peer.Steadiness
	storeTrip  atomic.Pointer[storeTrip]
	draining   context.Context // ends when a planned stop begins
	drain      context.CancelFunc
	reads      atomic.Uint64
	polls      atomic.Uint64
	crowd      crowd.Crowd
	storms     crowd.Storms
	knocks     atomic.Int64 // So many are on their way to the committer.
	pool       *tasks.Pool  // It does the work of sessions.
	users      users
	poller     sockets.Poller
	pacer      pacer
	handover   *handover.Service
	visibility visibility
	clock      clock
	fitness    atomic.Pointer[fitness]
	unanswered atomic.Pointer[time.Time] // The checks of the store have failed since then. It is nil if the last did not.
	full       atomic.Bool               // The bucket is full.
	upgraded   atomic.Bool               // The root is known to name this binary's format.
	voters     atomic.Uint64
	probed     atomic.Pointer[probeResult] // It is nil until a probe has come to an end.
	tokenGate  atomic.Pointer[access.Gate] // It is nil without keys.
	latency    struct{ write, read metrics.Latency }

	failedSaves     failedSaves
	uploadFoundFull atomic.Pointer[time.Time] // This is when a client last said that the store had no room for a chunk.
	uploadRefused   chan struct{}             // A client has said so since the last probe began.
}

// core is the parts of a server that must know which tree it serves.
type core struct {
	id        block.Layout
	since     time.Time // This server has had the tree, in one era, since then.
	log       commitlog.Log
	store     objstore.Store // It makes one attempt.
	replica   *replica.Replica
	committer *commit.Committer
	collector *gc.Collector
	mender    *mend.Mender
	peers     *peer.Peers
	marker    *stopmarker.Watcher
	location  commitlog.Location
	rollback  *rollback.Guard
	cushion   *cushion
	counter   *storedCounter

	checkUpgraded func(context.Context) error

	lockWaiters   rowWaiters
	touched       touchedPaths
	keptTails     keptTails
	asides        asides
	releaseChecks releaseChecks
	history       atomic.Pointer[knownHistory]
	gaps          atomic.Pointer[knownGaps]
	announced     atomic.Pointer[announce.View]
	identity      atomic.Pointer[string]
	restored      atomic.Bool // This is api.Hello.restored, once there is an identity.
}

// New returns a Server that answers UNAVAILABLE until it is Run.
func New(cfg Config) *Server {
	cfg.CacheBytes = cmp.Or(cfg.CacheBytes, DefaultCache)
	cfg.HandoverFor = cmp.Or(cfg.HandoverFor, handover.KeepFor)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	s := &Server{cfg: cfg, meter: objstore.Meter(cfg.Store), serverList: peer.NewServerList(cfg.Peers)}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.pool = tasks.NewPool(max(1, runtime.GOMAXPROCS(0)*3/4)) // The other cores are for the register and the log.
	s.crowd.Cores = usefulCores()
	s.poller.Blocking, s.poller.Gap = s.pool.Blocking, s.pacer.pollGap
	s.members.Store(&cfg.Peers)
	s.uploadRefused = make(chan struct{}, 1)
	s.handover = handover.New(cmp.Or(cfg.HandoverBytes, DefaultHandover), cfg.Keys, s.meter)
	s.link.LastAnswer = s.lastAnswer
	s.clock.own = cfg.now
	s.fitness.Store(newFitness(errUnchecked))
	return s
}

// Attach adds the server's services to a gRPC server.
func (s *Server) Attach(g grpc.ServiceRegistrar) {
	api.RegisterTreeServer(g, s)
	api.RegisterAdminServer(g, s)
	api.RegisterCopiesServer(g, s.handover)
	api.RegisterFsckServer(g, fsckService{server: s, turn: make(chan struct{}, 1)})
	api.RegisterAccessServer(g, tokens{server: s})
	api.RegisterLeasesServer(g, leaseService{server: s})
	api.RegisterExpiryServer(g, expiryService{server: s})
	api.RegisterImporterServer(g, importer{server: s})
	api.RegisterMembersServer(g, members{server: s})
	peer.RegisterPeerServer(g, peer.Service{
		ServerList: s.serverList, Parts: s.peerParts, ReadClock: s.readClock, InspectStore: s.inspectStore,
		Steadiness: &s.steadiness, Touch: s.touchStore,
	})
}

func (s *Server) peerParts() (*blockstore.Store, *commit.Committer, error) {
	t := s.tree.Load()
	if t == nil {
		return nil, nil, errStarting
	}
	return t.log.BlockStore, t.committer, nil
}

var errStarting = api.Errorf(api.Code_UNAVAILABLE, "", "this server has not loaded the tree yet")

// ready returns the tree once there is a version to answer from.
func (s *Server) ready() (*core, error) {
	if err := s.stopped(); err != nil {
		return nil, err
	}
	t := s.tree.Load()
	if t == nil || t.replica.Current() == nil {
		return nil, errStarting
	}
	return t, nil
}

// Run serves the register's tree until ctx ends, or until the root names another store than this server's.
func (s *Server) Run(ctx context.Context) error {
	root, err := s.awaitRoot(ctx)
	if err != nil || ctx.Err() != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	urgent, bulk := objstore.HedgeBoth(s.meter, &s.link)
	defer urgent.Close()
	defer bulk.Close()
	t := s.assemble(ctx, root, upgradedOnly{objstore.Retry(urgent), s}, upgradedOnly{objstore.Retry(bulk), s})
	t.cushion = &cushion{server: s, tree: t, once: bulk}
	t.counter = &storedCounter{cushion: t.cushion, due: make(chan *family)}
	s.tree.Store(t)
	s.cfg.Logger.Info("serving", "tree", root.Tree, "address", s.cfg.Address)
	if root.OldFormat != 0 {
		s.cfg.Logger.Warn("an older release wrote this tree, so it can only be read until 'coppice upgrade'")
	}

	var wg sync.WaitGroup
	wg.Go(func() { t.replica.Run(ctx) })
	wg.Go(func() { s.checkStore(ctx, t, objstore.Retry(urgent)) })
	wg.Go(func() { s.writeUntilStopped(ctx, t, bulk) })
	wg.Go(func() { t.peers.Run(ctx, t.log.BlockStore) })
	wg.Go(func() { t.log.BlockStore.FillDisk(ctx) })
	if s.cfg.SpillDir != "" {
		wg.Go(func() { spill.Run(ctx, s.cfg.SpillDir, t.log.BlockStore, s.visibility.hides.Load) })
	}
	wg.Go(func() { s.probeStore(ctx) })
	wg.Go(func() { s.trackMembers(ctx) })
	wg.Go(func() { s.handover.Run(ctx, s.cfg.HandoverFor) })
	wg.Go(func() { s.watchHiding(ctx, t) })
	wg.Go(func() { s.trackFreshVersions(ctx, t) })
	wg.Go(func() { s.pacer.run(ctx) })
	wg.Go(func() { s.crowd.Watch(ctx, s.pool.Delay) })
	wg.Go(func() { s.runStorms(ctx, t) })
	wg.Go(func() { s.watchSteadiness(ctx, t) })
	wg.Go(func() { s.watchStorePath(ctx, t) })
	err = s.awaitRelocation(ctx)
	stop()
	wg.Wait()
	return err
}

// writeUntilStopped commits and collects until a recovery leaves its marker, or the register turns out to have gone back
// in time. The server then stays up, only to say so.
func (s *Server) writeUntilStopped(ctx context.Context, t *core, once objstore.Store) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() {
		if !s.awaitUpgrade(ctx) {
			return
		}
		wg.Go(func() { s.commitWhileFit(ctx, t.committer) })
		wg.Go(func() { t.collector.Run(ctx) })
		wg.Go(func() { t.mender.Run(ctx) })
		wg.Go(func() { s.keepRefilling(ctx, t) })
		wg.Go(func() { s.lengthenRetention(ctx, t) })
		wg.Go(func() { s.keepSpace(ctx, t, once) })
		wg.Go(func() { t.cushion.keep(ctx) })
		wg.Go(func() { t.counter.run(ctx) })
	})
	wg.Go(func() {
		t.rollback.Run(ctx)
		cancel()
	})
	t.marker.Run(ctx)
	if err := s.stopped(); err != nil {
		s.cfg.Logger.Error("refusing all requests from now on", "error", err)
		s.drain()
	}
}

// lastAnswer returns when the store last answered this server. The looks for the stop marker go on whatever else is stuck.
func (s *Server) lastAnswer() time.Time {
	last := s.meter.LastSuccess()
	if t := s.tree.Load(); t != nil && t.marker.LastAnswer().After(last) {
		return t.marker.LastAnswer()
	}
	return last
}

// stopped returns why this server has given its register up for good, if it has.
func (s *Server) stopped() error {
	t := s.tree.Load()
	switch {
	case t == nil:
		return nil
	case t.marker.Stopped():
		return stopmarker.ErrStopped
	}
	return t.rollback.Stopped()
}

func (s *Server) assemble(ctx context.Context, root commitlog.Root, urgent, bulk objstore.Store) *core {
	cfg, id, t := s.cfg, root.Tree, &core{id: root.Tree, since: time.Now(), location: root.Store}
	t.marker = stopmarker.NewWatcher(cfg.Store, id.StopMarker(root.Epoch.Era()))
	if cfg.LastLeap != nil {
		t.marker.LastLeap = cfg.LastLeap
	}
	t.rollback = rollback.NewGuard(cfg.Store, cfg.Register, func() bool { return t.replica.Current() != nil })
	t.rollback.AllowPublish = t.marker.AllowPublish
	t.store = s.meter
	t.checkUpgraded = s.checkUpgraded
	cfg.Commit.Now = s.clock.Now
	t.peers = peer.New(peer.Config{
		Self: cfg.Address, Tree: id, Register: cfg.Register, Members: s.memberList, Dial: cfg.Dial, ServerList: s.serverList,
		Hear:    func(head commitlog.ID) { t.replica.Hear(head) },
		Serving: func() bool { return !s.turnsClientsAway() && t.replica.Current() != nil },

		Steadiness: &s.steadiness,
	})
	t.log.BlockStore = blockstore.New(ctx, blockstore.Config{
		Layout: id, Store: urgent, Bulk: storedFirst{t.marker.GuardDeletes(bulk), s, t},
		Carried: func(id block.PackID) []byte { return commitlog.FindParcel(cfg.Register.Parcels(), id) },
		Link:    &s.link, Peers: t.peers, Disk: cfg.DiskCache,
		CacheBytes: cfg.CacheBytes / 2, RecentBytes: cfg.CacheBytes / 2, FreshBytes: cmp.Or(cfg.FreshBytes, freshBytes),
		MissingAfter: cfg.MissingAfter,
	})
	t.replica = replica.New(t.log, t.marker.GuardReads(t.rollback.ForReads()), cfg.Logger)
	t.replica.Now = s.clock.Now
	if cfg.Commit.MaxTailBytes > 0 {
		t.replica.LimitVersions(cfg.Commit.MaxTailBytes)
	}
	t.replica.IndexRequestGap, t.replica.LeastIndexGap = s.serverList.Gap, s.pacer.gatherFor
	if !slices.Contains(cfg.Peers, cfg.Address) { // Members are fed by the leader, and others by a server that may die unnoticed.
		t.replica.FeedTimeout = peer.FeedGap
	}
	t.committer = commit.New(commit.Config{
		Options: cfg.Commit, Log: t.log, Register: t.rollback.ForWrites(), Replica: t.replica, Resign: s.resign, Logger: cfg.Logger,
		Store: cfg.Location, AllowPublish: t.marker.AllowPublish, Founding: s.cfg.foundingRetention().Rows(), AwaitFed: t.peers.AwaitFed,
	})
	t.collector = s.newCollector(t)
	t.mender = s.newMender(t)
	return t
}

func (s *Server) resign(ctx context.Context) error {
	if node, ok := s.cfg.Register.(*register.Node); ok {
		if view, _ := node.Watch(); view.Leading {
			return node.Resign(ctx)
		}
	}
	return nil
}

func (s *Server) memberList() []string { return *s.members.Load() }

// allServers returns the members, running or not, and the other servers that are.
func (s *Server) allServers() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.memberList(), *s.serverList.Servers()))))
}

func (s *Server) trackMembers(ctx context.Context) {
	const every = 2 * time.Second
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, every)
		var members []string
		var voters uint64
		for _, m := range s.cfg.Register.Status(round).Members {
			if members = append(members, m.Address); m.Votes {
				voters++
			}
		}
		s.voters.Store(voters)
		if slices.Sort(members); len(members) > 0 {
			s.members.Store(&members)
		}
		<-round.Done()
		cancel()
	}
}

// Drain prepares for a planned stop: another server takes over committing, and
// clients are asked to go elsewhere. It returns when they have, or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.drain()
	if t := s.tree.Load(); t != nil {
		t.peers.Attend(ctx)
	}
	if err := s.resign(ctx); err != nil {
		s.cfg.Logger.Warn("stopping while still the leader", "error", err)
	}
	for s.crowd.Sessions.Load() > 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if t := s.tree.Load(); t != nil {
		ctx, cancel := context.WithTimeout(ctx, commitlog.SecondCopyDue)
		defer cancel()
		_ = s.awaitAllStored(ctx, t)
		_ = t.committer.AwaitCopies(ctx, math.MaxUint64) // The next committer stores any that are left.
	}
}
