// Package peer is the traffic between servers: writes go to the committer, and
// fresh packs come back from it, well before the store would show them.
//
// None of it is needed for safety. Packs are checked against hashes that the
// register vouches for, and a write that is lost on the way is sent again.
package peer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

const (
	treeHeader = "coppice-tree"
	// askTimeout is how long a peer has to answer from its memory.
	askTimeout  = 300 * time.Millisecond
	redialPause = 20 * time.Millisecond
	// fedPause is the time between two questions of AwaitFed to one member.
	fedPause = 20 * time.Millisecond
)

// Config describes Peers.
type Config struct {
	Self       string
	Tree       block.Layout
	Register   register.Register
	Members    func() []string // whom to ask for a pack
	Dial       register.Dial
	ServerList *ServerList
	Steadiness *Steadiness
	Serving    func() bool        // whether clients should come here
	Hear       func(commitlog.ID) // It is told of a confirmed head before any outcome of that version.
}

// Peers is one server's connections to the others.
type Peers struct {
	cfg     Config
	forward atomic.Pointer[forwarder] // nil while no committer is connected

	mu    sync.Mutex
	conns map[string]register.Conn // for Ask; nil once closed
}

// New returns Peers that can Ask at once, and Forward once they are Run.
func New(cfg Config) *Peers { return &Peers{cfg: cfg, conns: map[string]register.Conn{}} }

func (p *Peers) named(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, treeHeader, string(p.cfg.Tree))
}

// Run keeps one stream open for writes, and two for packs, which it hands to the store.
func (p *Peers) Run(ctx context.Context, store *blockstore.Store) {
	var wg sync.WaitGroup
	wg.Go(func() { p.keepAttending(ctx) })
	wg.Go(func() { p.follow(ctx, p.leader, p.runForwarder) })
	wg.Go(func() {
		p.follow(ctx, p.feeder, func(ctx context.Context, from PeerClient) error {
			return receive(ctx, from, &FeedRequest{Commits: true}, store.Receive)
		})
	})
	wg.Go(func() {
		p.follow(ctx, p.feeder, func(ctx context.Context, from PeerClient) error {
			return receive(ctx, from, catchUpRequest(store), store.Receive)
		})
	})
	wg.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		conn.Close()
	}
	p.conns = nil
}

// leader returns the leader's address, or "" if there is none or it is this server.
func (p *Peers) leader() string {
	if view, _ := p.cfg.Register.Watch(); view.Leader != p.cfg.Self {
		return view.Leader
	}
	return ""
}

func (p *Peers) feeder() string {
	if leader := p.leader(); leader != "" {
		return feeder(p.cfg.Self, leader, p.cfg.Members(), *p.cfg.ServerList.Servers())
	}
	return ""
}

// awaitOther returns once choose no longer gives address, or ctx ends.
func (p *Peers) awaitOther(ctx context.Context, choose func() string, address string) {
	for ctx.Err() == nil {
		_, viewChanged := p.cfg.Register.Watch()
		serverListChanged := p.cfg.ServerList.Changes()
		if choose() != address {
			return
		}
		select {
		case <-viewChanged:
		case <-serverListChanged:
		case <-ctx.Done():
		}
	}
}

// follow runs a stream to whichever server choose gives, starting it again when it
// breaks. Each has a connection of its own, so that writes never queue behind a pack.
func (p *Peers) follow(ctx context.Context, choose func() string, stream func(context.Context, PeerClient) error) {
	for ctx.Err() == nil {
		address := choose()
		tenure, end := context.WithCancel(ctx)
		go func() {
			defer end()
			p.awaitOther(tenure, choose, address)
		}()
		for address != "" && tenure.Err() == nil {
			if conn, err := p.cfg.Dial(address); err == nil {
				_ = stream(p.named(tenure), NewPeerClient(conn)) // whatever broke it, the cure is the same
				conn.Close()
			}
			retry.Sleep(tenure, redialPause)
		}
		<-tenure.Done()
	}
}

// catchUpRequest asks for the packs of checkpoints, and also for those that were missed since the last feed ended.
// Without one of those, every server beneath this one would ask the committer for thousands of blocks, one by one.
func catchUpRequest(store *blockstore.Store) *FeedRequest {
	req := &FeedRequest{CatchUp: true}
	for _, f := range store.Lately() {
		req.Have = append(req.Have, f.ID.Append(nil))
	}
	return req
}

func receive(ctx context.Context, from PeerClient, req *FeedRequest, keep func(blockstore.Fresh)) error {
	stream, err := from.Feed(ctx, req)
	for err == nil {
		var pack *Pack
		if pack, err = stream.Recv(); err == nil {
			in := codec.NewReader(codec.Freeze(pack.GetId()))
			if id := block.DecodePackID(in); in.Close() == nil {
				keep(blockstore.Fresh{ID: id, Pack: pack.GetData(), BaseBlocks: pack.GetBaseBlocks()})
			}
		}
	}
	return err
}

// Ask implements blockstore.Peers.
func (p *Peers) Ask(ctx context.Context, want blockstore.Want, everyone bool) []byte {
	addresses := p.cfg.Members()
	if leader := p.leader(); !everyone && leader != "" {
		addresses = []string{leader}
	}
	req := &Want{Pack: want.Pack.Append(nil)}
	if want.Ref != nil {
		req.Ref = want.Ref.Append(nil)
	}
	ctx, cancel := context.WithTimeout(p.named(ctx), askTimeout)
	defer cancel()
	answers := make(chan []byte, len(addresses))
	for _, address := range addresses {
		go func() { answers <- p.ask(ctx, address, req) }()
	}
	for range addresses {
		if data := <-answers; len(data) > 0 {
			return data
		}
	}
	return nil
}

func (p *Peers) ask(ctx context.Context, address string, req *Want) []byte {
	conn := p.conn(address)
	if conn == nil {
		return nil
	}
	pack, _ := NewPeerClient(conn).Ask(ctx, req) // a peer that fails has nothing for us
	return pack.GetData()
}

// AwaitFed returns once another member has a block in memory, or ctx ends. It does not wait
// for a member that fails to answer, nor while another server leads, and so feeds them.
func (p *Peers) AwaitFed(ctx context.Context, ref *block.Ref) {
	ctx, fed := context.WithCancel(p.named(ctx))
	defer fed()
	req := &Want{Pack: ref.Pack.Append(nil), Ref: ref.Append(nil)}
	var wg sync.WaitGroup
	for _, address := range p.cfg.Members() {
		conn := p.conn(address)
		if conn == nil {
			continue
		}
		wg.Go(func() {
			for p.leader() == "" {
				bounded, cancel := context.WithTimeout(ctx, askTimeout)
				offered, err := NewPeerClient(conn).Ask(bounded, req)
				cancel()
				if len(offered.GetData()) > 0 {
					fed()
				}
				if err != nil || !retry.Sleep(ctx, fedPause) {
					return
				}
			}
		})
	}
	wg.Wait()
}

// ClockLeads returns how far the clock of each other member that answers is ahead of local.
// An answer is compared with local when it arrives, so a delay can only make a lead too small.
func (p *Peers) ClockLeads(ctx context.Context, local func() time.Time) map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var (
		mu sync.Mutex
		wg sync.WaitGroup
	)
	leadsMs := map[string]int64{} // by the member's own name for itself, so that none counts twice
	for _, address := range p.cfg.Members() {
		conn := p.conn(address)
		if conn == nil {
			continue
		}
		wg.Go(func() {
			reading, err := NewPeerClient(conn).Time(ctx, new(TimeRequest))
			if err != nil || ctx.Err() != nil || reading.GetAddress() == p.cfg.Self {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			leadsMs[reading.GetAddress()] = reading.GetUnixMs() - local().UnixMilli()
		})
	}
	wg.Wait()
	return leadsMs
}

// LacksStore reports whether another server says that it cannot use the store.
func (p *Peers) LacksStore(ctx context.Context, address string) bool {
	conn := p.conn(address)
	if conn == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reading, _ := NewPeerClient(conn).Time(ctx, new(TimeRequest))
	return reading.GetLacksStore()
}

// TouchStore returns once the store has answered a few small requests of another server.
func (p *Peers) TouchStore(ctx context.Context, address string) error {
	conn := p.conn(address)
	if conn == nil {
		return fmt.Errorf("there is no connection to %s", address)
	}
	_, err := NewPeerClient(conn).TouchStore(p.named(ctx), new(TouchRequest))
	return err
}

func (p *Peers) conn(address string) grpc.ClientConnInterface {
	p.mu.Lock()
	defer p.mu.Unlock()
	if address == "" || address == p.cfg.Self || p.conns == nil {
		return nil
	}
	if p.conns[address] == nil {
		conn, err := p.cfg.Dial(address)
		if err != nil {
			return nil
		}
		p.conns[address] = conn
	}
	return p.conns[address]
}
