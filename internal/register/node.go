package register

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Config describes one node.
type Config struct {
	Dir     string        // where the node keeps its record
	Disk    Disk          // used in place of Dir, if set
	Memory  Memory        // where it keeps its memo; nil for nowhere
	Address string        // where all nodes, this one too, reach it; also its name as a member
	Peers   []string      // other nodes to ask, besides the members that the record names
	Dial    Dial          // connects to a node
	Logger  *slog.Logger  // nil for silence
	Tick    time.Duration // the unit of every timeout; zero for 20 ms
	Formats Formats
}

// Node is one member of a register, or a blank node waiting to become one.
type Node struct {
	address     string
	seeds       []string
	incarnation uint64
	formats     Formats
	clock       clock
	logger      *slog.Logger
	disk        Disk
	memo        memo
	peers       *peers
	canvass     *canvass

	alive   context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	closing func() error
	dirty   chan struct{} // wakes the goroutine that saves the record
	turn    chan struct{} // held while forming a group or resigning
	queued  atomic.Int32  // So many wait for the turn.

	mu       sync.Mutex
	record   *pb.Record // ahead of the disk while saving.durable lags
	saving   saving
	group    *group // nil while this incarnation serves in none
	joinedAt uint64 // the revision of the record at which it joined that group
	lineage  uint64 // This is that of the last group that it joined.
	trust    trust
	retired  bool // It has left its final record, and takes no further part.
	forming  bool
	deposits map[string]deposit // The final records of other members, by address.
	links    map[string]*link

	proposals map[uint64]chan error // commands in the log, by id
	draining  bool                  // new commands are held back
	reading   reading

	expected    string // who should lead the group that is being formed
	expectedFor int    // ticks for which to go on believing that
	resignedFor int    // ticks for which to leave leadership to others

	speed  speed
	ticker ticker

	known      *pb.State // the newest state known to be committed
	leader     string
	lastLeader string
	changed    signal // the view changed
	progress   signal // anything changed
}

var _ Register = (*Node)(nil)

// trust is why an incarnation is taken to have forgotten nothing. Each starts as doubted, and joining a group makes any proven.
type trust int

const (
	doubted   trust = iota // Its disk may be old.
	vouched                // An operator has said that it is not.
	reclaimed              // It has the final record of the last incarnation.
	proven                 // It has joined a group, or the other members have borne out its memo.
)

// Open reads the node's disk. The node takes part once it is attached to a
// server at its address, and Run is called.
func Open(cfg Config) (*Node, error) {
	if cfg.Dial == nil || checkMembers([]string{cfg.Address}) != nil || (cfg.Dir == "" && cfg.Disk == nil) {
		return nil, fmt.Errorf("%w: a node needs an address, a directory and a way to dial", ErrInvalid)
	}
	n := &Node{
		address:     cfg.Address,
		seeds:       union(cfg.Peers, []string{cfg.Address}),
		incarnation: rand.Uint64() | 1, // zero stands for an absent member
		formats:     cfg.Formats,
		clock:       newClock(cfg.Tick),
		logger:      cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		disk:        cfg.Disk,
		memo:        memo{memory: cfg.Memory},
		dirty:       make(chan struct{}, 1),
		turn:        make(chan struct{}, 1),
		links:       make(map[string]*link),
		deposits:    make(map[string]deposit),
		proposals:   make(map[uint64]chan error),
		speed:       speed{roundTrips: make(map[string]samples)},
	}
	if err := n.load(cfg.Dir); err != nil {
		return nil, err
	}
	n.ticker = ticker{timer: time.NewTimer(n.clock.ticks(1)), last: time.Now(), planned: 1}
	n.peers = newPeers(cfg.Dial, n.clock)
	n.alive, n.stop = context.WithCancel(context.Background())
	n.canvass = newCanvass(n.alive, n.peers, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.advanceReads()
	})
	n.closing = sync.OnceValue(n.shutDown)
	return n, nil
}

// Attach adds the node's service to a gRPC server.
func (n *Node) Attach(server grpc.ServiceRegistrar) {
	pb.RegisterRegisterServer(server, service{node: n})
}

// Run works until ctx ends or Close is called, and leaves the node closed.
func (n *Node) Run(ctx context.Context) error {
	n.update(func() {
		n.spawn(n.keepTime)
		n.spawn(n.keepSaving)
		n.spawn(n.keepReconfiguring)
		n.spawn(n.keepMeasuring)
		n.spawn(n.reclaim)
	})
	select {
	case <-ctx.Done():
	case <-n.alive.Done():
	}
	return n.Close()
}

// Close stops the node. It saves nothing: unless Retire came first, to the register it is a crash.
func (n *Node) Close() error { return n.closing() }

func (n *Node) shutDown() error {
	n.update(func() {
		n.stop()
		n.leave()
		n.expectedFor = 0
	})
	n.peers.close()
	n.canvass.close()
	n.tasks.Wait()
	n.memo.close()
	return n.disk.Close()
}

// spawn runs a task until the node closes. The caller holds n.mu.
func (n *Node) spawn(task func(context.Context)) {
	if n.alive.Err() == nil {
		n.tasks.Go(func() { task(n.alive) })
	}
}

// Watch implements Register. The view stays as it is while a leader takes in
// a member, and requests wait that moment out.
func (n *Node) Watch() (View, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return View{
		Value: valueOf(n.known), Leader: n.leader, Leading: n.leader == n.address,
		Members: len(n.record.GetTip().GetMembers()), Lineage: n.lineage, Unchecked: n.unchecked(),
	}, n.changed.next()
}

// unchecked is View.Unchecked. The caller holds n.mu.
func (n *Node) unchecked() bool { return n.record.GetTip().GetState().GetUnchecked() != 0 }

// update makes a change under the lock, and then does all that follows from it.
func (n *Node) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.applyEffects()
}

// applyEffects carries out the group's effects, none of which blocks.
func (n *Node) applyEffects() {
	for n.group != nil {
		n.releaseAcks()
		if !n.group.raft.HasReady() {
			break
		}
		e := n.group.advance()
		if e.tip != nil {
			n.save(n.record.GetIdentity(), n.record.GetPromised(), e.tip)
		}
		n.send(e.messages...)
		n.saving.hold(e.acks)
		for id, outcome := range e.outcomes {
			n.answer(id, outcome)
		}
	}
	if !n.group.leading() {
		for id := range n.proposals {
			n.answer(id, ErrUnknown)
		}
	}
	n.refreshView()
	n.advanceReads()
	n.progress.fire()
}

func (n *Node) refreshView() {
	if s := n.group.committed(); s != nil && (n.known == nil || s.GetSwaps() > n.known.GetSwaps()) {
		n.known = s
		n.changed.fire()
	}
	leader := n.group.leader()
	switch {
	case leader != "" && n.group.frozenFor > electionTicks:
		leader = "" // the successors are slow to come, and nobody should wait for them
	case leader != "":
		n.expectedFor = 0
	case n.expectedFor > 0:
		leader = n.expected
	}
	if leader != n.leader {
		n.logger.Info("register: leader changed", "leader", leader, "term", n.group.term())
		n.leader, n.lastLeader = leader, cmp.Or(leader, n.lastLeader)
		n.changed.fire()
	}
}

// leave ends this incarnation's service in its group, for good.
func (n *Node) leave() { n.group, n.saving.held = nil, nil }

var errClosed = errors.New("the node is closed")

// await returns once done, which runs under the lock, reports true.
func (n *Node) await(ctx context.Context, done func() bool) error {
	for {
		n.mu.Lock()
		if done() {
			n.mu.Unlock()
			return nil
		}
		progress := n.progress.next()
		n.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		case <-n.alive.Done():
			return errClosed
		}
	}
}

// signal wakes everyone who waits for the next change. Its owner's lock guards it.
type signal struct{ c chan struct{} }

func (s *signal) next() <-chan struct{} {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

func (s *signal) fire() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}
