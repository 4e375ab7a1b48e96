package register

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// RemoteConfig describes how to reach a register from outside.
type RemoteConfig struct {
	Peers []string      // some of the members; the rest are learned from them
	Dial  Dial          // connects to a node
	Tick  time.Duration // as in Config
}

// Remote is a register as used by a server that is not a member. It watches
// every member at once, so it knows of a new leader as soon as that leader
// does. It stays with the first register that it hears from.
type Remote struct {
	seeds   []string
	peers   *peers
	canvass *canvass
	reads   sharedReads // These are relayed by a member.
	alive   context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	mu        sync.Mutex
	identity  string
	ballot    uint64                        // of the newest group heard of
	watching  map[string]context.CancelFunc // its members, and the seeds
	lineage   uint64                        // This is that of the group that answered the last read.
	unchecked bool                          // So is this.
	views     map[string]*pb.View           // from the nodes that are being heard
	untried   map[string]bool               // Those of the watched that have neither answered nor failed to.
	known     *pb.State
	leader    string
	changed   signal
	question  uint64 // This is the last that was asked.
	answered  signal
}

var _ Register = (*Remote)(nil)

// NewRemote starts to watch a register. It does not wait for an answer.
func NewRemote(cfg RemoteConfig) *Remote {
	r := &Remote{
		seeds:    union(cfg.Peers),
		peers:    newPeers(cfg.Dial, newClock(cfg.Tick)),
		watching: make(map[string]context.CancelFunc),
		untried:  make(map[string]bool),
		views:    make(map[string]*pb.View),
	}
	r.alive, r.stop = context.WithCancel(context.Background())
	r.canvass = newCanvass(r.alive, r.peers, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.answered.fire()
	})
	r.reads.read = r.readOnce
	r.mu.Lock()
	defer r.mu.Unlock()
	r.follow(nil)
	return r
}

// Close stops watching and closes the connections.
func (r *Remote) Close() error {
	r.mu.Lock()
	r.stop()
	r.mu.Unlock()
	r.tasks.Wait()
	r.canvass.close()
	r.peers.close()
	return nil
}

// Watch implements Register.
func (r *Remote) Watch() (View, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return View{Value: valueOf(r.known), Leader: r.leader, Lineage: r.lineage, Unchecked: r.unchecked}, r.changed.next()
}

// Read implements Register.
func (r *Remote) Read(ctx context.Context) ([]byte, error) {
	if state := r.readDirectly(ctx); state != nil {
		return valueOf(state), nil
	}
	state, err := r.reads.join(ctx)
	return valueOf(state), err
}

// readDirectly canvasses the members. It returns nil if one of them had better relay the read.
func (r *Remote) readDirectly(ctx context.Context) *pb.State {
	r.mu.Lock()
	defer r.mu.Unlock()
	leader, members := r.leader, r.views[r.leader].GetMembers()
	heard := slices.DeleteFunc(slices.Clone(members), func(address string) bool { return r.views[address] == nil })
	if len(heard) < quorum(members) || !r.sameLineage(r.views[leader]) {
		return nil
	}
	r.question++
	question := r.question
	r.canvass.ask(question, members...)
	ctx, cancel := r.peers.clock.within(ctx, retryTicks)
	defer cancel()
	for ctx.Err() == nil && r.leader == leader && !r.canvass.declined(question, leader) {
		answered, changed := r.answered.next(), r.changed.next()
		r.mu.Unlock()
		select {
		case <-answered:
		case <-changed:
		case <-ctx.Done():
		}
		r.mu.Lock()
		if view, _ := r.canvass.proof(question, nil); view != nil && r.sameLineage(view) {
			r.learnState(view.GetState())
			return view.GetState()
		}
	}
	return nil
}

// sameLineage reports whether noteLineage would learn nothing from a view. Direct reads end in any
// order, so they must not change the lineage: an old one might come back. The caller holds r.mu.
func (r *Remote) sameLineage(view *pb.View) bool {
	return view.GetIdentity() == r.identity && view.GetLineage() == r.lineage && view.GetUnchecked() == r.unchecked
}

// Swap implements Register.
func (r *Remote) Swap(ctx context.Context, old, next []byte) error {
	return r.SwapCarrying(ctx, old, next, Cargo{})
}

// SwapCarrying implements Register.
func (r *Remote) SwapCarrying(ctx context.Context, old, next []byte, cargo Cargo) error {
	command, err := cargo.command(old, next)
	if err != nil {
		return err
	}
	r.findLeader(ctx)
	return r.peers.askLeader(ctx, r, func(ctx context.Context, leader pb.RegisterClient) (*pb.Result, error) {
		return leader.Propose(ctx, command)
	})
}

// Add is as for a Node.
func (r *Remote) Add(ctx context.Context, address string) error {
	r.findLeader(ctx)
	return r.peers.change(ctx, r, &pb.ChangeRequest{Address: address})
}

// Remove is as for a Node.
func (r *Remote) Remove(ctx context.Context, address string, force bool) error {
	r.findLeader(ctx)
	return r.peers.change(ctx, r, &pb.ChangeRequest{Address: address, Remove: true, Force: force})
}

// Status is as for a Node.
func (r *Remote) Status(ctx context.Context) Status {
	r.mu.Lock()
	identity, addresses := r.identity, slices.Sorted(maps.Keys(r.watching))
	r.mu.Unlock()
	return r.peers.callRoll(ctx, identity, addresses).status()
}

// findLeader spares a new Remote a refusal: the answer to a read names the leader.
func (r *Remote) findLeader(ctx context.Context) {
	if view, _ := r.Watch(); view.Leader == "" {
		_, _ = r.reads.join(ctx)
	}
}

func (r *Remote) readOnce() (*pb.State, error) {
	failure := ErrUnavailable
	for _, address := range r.readOrder() {
		view, err := r.peers.read(r.alive, address)
		if err != nil {
			failure = fmt.Errorf("%w: %s: %w", ErrUnavailable, address, err)
		} else if r.hear(address, view) && view.GetState() != nil {
			r.noteLineage(view)
			return view.GetState(), nil
		}
	}
	return nil, failure
}

// noteLineage takes the lineage of a group that has answered a read. Ballots cannot say which is the newest: they go back with the disks.
func (r *Remote) noteLineage(view *pb.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unchecked = view.GetUnchecked()
	if view.GetLineage() != r.lineage {
		r.lineage = view.GetLineage()
		r.changed.fire()
	}
}

// readOrder puts the leader first, which saves a hop, and leaves out the silent
// unless no leader has been heard of yet. A node whose first answer is still due is not silent.
func (r *Remote) readOrder() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	order := slices.Sorted(maps.Keys(r.views))
	if r.known == nil || len(order) == 0 {
		return append(order, without(slices.Sorted(maps.Keys(r.watching)), order...)...)
	}
	if i := slices.Index(order, r.leader); i > 0 {
		order[0], order[i] = order[i], order[0]
	}
	return append(order, without(slices.Sorted(maps.Keys(r.untried)), order...)...)
}

// follow watches the members and the seeds, and nobody else. The caller holds r.mu.
func (r *Remote) follow(members []string) {
	wanted := union(members, r.seeds)
	r.canvass.keep(wanted)
	for address, cancel := range r.watching {
		if !slices.Contains(wanted, address) {
			cancel()
			delete(r.watching, address)
			delete(r.untried, address)
		}
	}
	for _, address := range wanted {
		if r.watching[address] == nil && r.alive.Err() == nil {
			ctx, cancel := context.WithCancel(r.alive)
			r.watching[address] = cancel
			r.untried[address] = true
			r.tasks.Go(func() { r.keepWatching(ctx, address) })
		}
	}
}

func (r *Remote) keepWatching(ctx context.Context, address string) {
	for again := true; again; again = r.peers.clock.sleep(ctx, heartbeatTicks) {
		// Unlike a stream, a call that times out gets a dead connection replaced.
		if len(r.peers.describe(ctx, []string{address})) > 0 {
			r.watch(ctx, address)
		}
		r.hear(address, nil)
	}
}

// watch listens to one node until its stream breaks or falls silent.
func (r *Remote) watch(ctx context.Context, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := r.peers.clock.ticks(electionTicks + retryTicks)
	silence := time.AfterFunc(timeout, cancel)
	defer silence.Stop()
	stream, err := r.peers.client(address).Watch(ctx, &pb.Empty{})
	for err == nil {
		var view *pb.View
		if view, err = stream.Recv(); err == nil {
			silence.Reset(timeout)
			r.hear(address, view)
		}
	}
}

// hear takes a node's view, or nil for its silence. It reports whether the view is of this register.
func (r *Remote) hear(address string, view *pb.View) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.identity == "" && view.GetState() != nil {
		r.identity = view.GetIdentity()
	}
	delete(r.untried, address)
	ours := r.identity != "" && view.GetIdentity() == r.identity
	if delete(r.views, address); ours {
		r.learn(address, view)
	}
	if leader := r.newestLeader(); leader != r.leader {
		r.leader = leader
		r.changed.fire()
	}
	return ours
}

func (r *Remote) learn(address string, view *pb.View) {
	if view.GetBallot() > r.ballot && checkMembers(view.GetMembers()) == nil {
		r.ballot = view.GetBallot()
		r.follow(view.GetMembers())
	}
	if r.watching[address] != nil {
		r.views[address] = view
	}
	r.learnState(view.GetState())
}

func (r *Remote) learnState(s *pb.State) {
	if s != nil && (r.known == nil || s.GetSwaps() > r.known.GetSwaps()) {
		r.known = s
		r.changed.fire()
	}
}

// newestLeader believes the node that names a leader in the latest term.
func (r *Remote) newestLeader() string {
	var newest *pb.View
	for _, view := range r.views {
		later := cmp.Or(cmp.Compare(view.GetBallot(), newest.GetBallot()), cmp.Compare(view.GetTerm(), newest.GetTerm())) > 0
		if view.GetLeader() != "" && (newest == nil || later) {
			newest = view
		}
	}
	return newest.GetLeader()
}
