package register

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/coppicefs/coppice/internal/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Read implements Register.
func (n *Node) Read(ctx context.Context) ([]byte, error) {
	state, err := n.reads.join(ctx)
	return valueOf(state), err
}

// rounds runs one read at a time, for all who arrived before it began.
type rounds struct {
	read func() (*pb.State, error)

	mu      sync.Mutex
	next    *batch // those who wait for a round to begin
	running bool
}

type batch struct {
	done  chan struct{}
	state *pb.State
	err   error
}

func (r *rounds) join(ctx context.Context) (*pb.State, error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &batch{done: make(chan struct{})}
	}
	b := r.next
	if !r.running {
		r.running = true
		go r.run()
	}
	r.mu.Unlock()
	select {
	case <-b.done:
		return b.state, b.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

func (r *rounds) run() {
	for b := r.take(); b != nil; b = r.take() {
		b.state, b.err = r.read()
		close(b.done)
	}
}

func (r *rounds) take() *batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.next
	r.next, r.running = nil, b != nil
	return b
}

// round is one use of Raft's ReadIndex: the leader notes its commit index,
// hears from a quorum that it still leads, and tells the member that asked.
type round struct {
	number uint64
	answer chan *pb.State // nil between rounds; gets nil if the round fails
	group  *group         // where it was last asked
	term   uint64         // and in which term
	asked  int            // and at what age
	age    int            // in ticks
}

func (n *Node) readRound() (*pb.State, error) {
	answer := make(chan *pb.State, 1)
	n.update(func() {
		if planted.On(planted.ReadWhenDeposed) && n.lastLeader == n.address && n.known != nil {
			answer <- n.known
			return
		}
		n.round = round{number: n.round.number + 1, answer: answer}
	})
	if state := <-answer; state != nil {
		return state, nil
	}
	return nil, ErrUnavailable
}

// pushRound asks the round's question, and asks again if it may have been lost.
func (n *Node) pushRound() {
	r, g := &n.round, n.group
	if r.answer != nil && g.open() && (r.group != g || r.term != g.term() || r.age >= r.asked+retryTicks) {
		r.group, r.term, r.asked = g, g.term(), r.age
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.number))
	}
}

// finishRound answers the round if it can, and fails it if there is no leader to hear it.
func (n *Node) finishRound() {
	r, g := &n.round, n.group
	switch {
	case r.answer == nil:
		return
	case g.open() && g.read.round == r.number && g.read.index <= g.applied:
		r.answer <- g.state
	case n.leader == "" || r.age > readTicks:
		r.answer <- nil
	default:
		return
	}
	r.answer = nil
}

// noteReads keeps the first answer to the newest round. Repeats name a later
// index, which a lagging member might chase for ever.
func (g *group) noteReads(answers []raft.ReadState) {
	for _, a := range answers {
		if round := binary.BigEndian.Uint64(a.RequestCtx); round > g.read.round {
			g.read = readIndex{round, a.Index}
		}
	}
}
