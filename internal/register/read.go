package register

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/coppicefs/coppice/internal/base/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Read implements Register.
func (n *Node) Read(ctx context.Context) ([]byte, error) {
	state, err := n.reads.join(ctx)
	return valueOf(state), err
}

// sharedReads runs one read at a time, for all who arrived before it began.
type sharedReads struct {
	read func() (*pb.State, error)

	mu      sync.Mutex
	next    *batch // those who wait for the next read to begin
	running bool
}

type batch struct {
	done  chan struct{}
	state *pb.State
	err   error
}

func (r *sharedReads) join(ctx context.Context) (*pb.State, error) {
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

func (r *sharedReads) run() {
	for b := r.take(); b != nil; b = r.take() {
		b.state, b.err = r.read()
		close(b.done)
	}
}

func (r *sharedReads) take() *batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.next
	r.next, r.running = nil, b != nil
	return b
}

// readIndex is one use of Raft's ReadIndex: the leader notes its commit index,
// hears from a quorum that it still leads, and tells the member that asked.
type readIndex struct {
	number uint64
	answer chan *pb.State // nil between requests; gets nil if the request fails
	group  *group         // where it was last asked
	term   uint64         // and in which term
	asked  int            // and at what age
	age    int            // in ticks
}

func (n *Node) readOnce() (*pb.State, error) {
	answer := make(chan *pb.State, 1)
	n.update(func() {
		if planted.On(planted.ReadWhenDeposed) && n.lastLeader == n.address && n.known != nil {
			answer <- n.known
			return
		}
		n.readIndex = readIndex{number: n.readIndex.number + 1, answer: answer}
	})
	if state := <-answer; state != nil {
		return state, nil
	}
	return nil, ErrUnavailable
}

// pushReadIndex sends the pending request, and sends it again if it may have been lost.
func (n *Node) pushReadIndex() {
	r, g := &n.readIndex, n.group
	if r.answer != nil && g.open() && (r.group != g || r.term != g.term() || r.age >= r.asked+retryTicks) {
		r.group, r.term, r.asked = g, g.term(), r.age
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.number))
	}
}

// finishReadIndex answers the request if it can, and fails it if there is no leader to hear it.
func (n *Node) finishReadIndex() {
	r, g := &n.readIndex, n.group
	switch {
	case r.answer == nil:
		return
	case g.open() && g.read.number == r.number && g.read.index <= g.applied:
		r.answer <- g.state
	case n.leader == "" || r.age > readTicks:
		r.answer <- nil
	default:
		return
	}
	r.answer = nil
}

// noteReads keeps the first answer to the newest request. Repeats name a later
// index, which a lagging member might chase for ever.
func (g *group) noteReads(answers []raft.ReadState) {
	for _, a := range answers {
		if number := binary.BigEndian.Uint64(a.RequestCtx); number > g.read.number {
			g.read = readAnswer{number, a.Index}
		}
	}
}
