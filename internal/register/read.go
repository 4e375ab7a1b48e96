package register

import (
	"context"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/internal/base/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// This file is a member's side of a read. canvass.go says why it is linearizable.

// Read implements Register.
func (n *Node) Read(ctx context.Context) ([]byte, error) {
	state, err := n.read(ctx)
	return valueOf(state), err
}

// pendingRead waits for a proof, and then for this member to have applied as much. So the
// member's view and parcels are never older than what it has read.
type pendingRead struct {
	question uint64         // This is the first to be asked after the read began.
	age      int            // It is in ticks.
	proof    *pb.View       // It is the first to come. A lagging member might chase later ones for ever.
	answer   chan *pb.State // It gets nil if the read fails.
}

// reading is a member's reads under way, and the last question that it asked for them.
type reading struct {
	pending []*pendingRead

	question uint64
	group    *group
	term     uint64
	age      int // It is in ticks.

	relayed bool // The last proof was a read by another member, so the next may have to be too.
}

func (r *reading) tick(ticks int) {
	r.age += ticks
	for _, read := range r.pending {
		read.age += ticks
	}
}

func (n *Node) read(ctx context.Context) (*pb.State, error) {
	answer := make(chan *pb.State, 1)
	n.mu.Lock()
	if planted.On(planted.ReadWhenDeposed) && n.lastLeader == n.address && n.known != nil {
		answer <- n.known
	} else {
		n.reading.pending = append(n.reading.pending, &pendingRead{question: n.reading.question + 1, answer: answer})
		n.advanceReads()
	}
	n.mu.Unlock()
	select {
	case state := <-answer:
		if state == nil {
			return nil, ErrUnavailable
		}
		return state, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// advanceReads answers the reads that it can, fails those that have no leader to wait for, and asks for the rest. The caller holds n.mu.
func (n *Node) advanceReads() {
	r := &n.reading
	if len(r.pending) == 0 {
		return
	}
	open := n.group.open()
	if open {
		n.proveReads()
	}
	r.pending = slices.DeleteFunc(r.pending, func(read *pendingRead) bool {
		switch {
		case open && read.proof != nil && read.proof.GetState().GetSwaps() <= n.group.state.GetSwaps():
			read.answer <- n.group.state
		case n.leader == "" || read.age > readTicks:
			read.answer <- nil
		default:
			return false
		}
		return true
	})
	if open && len(r.pending) > 0 {
		n.askForReads()
	}
}

// proveReads gives each read a proof, if the answers so far make one for this member's group, which is open.
func (n *Node) proveReads() {
	ours := func(view *pb.View) bool {
		return view.GetBallot() == n.group.configuration.GetBallot() && view.GetLineage() == n.lineage
	}
	own := n.standing()
	for _, read := range n.reading.pending {
		if ours(read.proof) {
			continue
		}
		read.proof = nil
		view, relayed := n.canvass.proof(read.question, own)
		if ours(view) {
			read.proof, n.reading.relayed = view, relayed
		}
	}
}

// askForReads asks a question if a read has had none, or if the answers to the last may never suffice.
func (n *Node) askForReads() {
	r, g := &n.reading, n.group
	if r.pending[len(r.pending)-1].question <= r.question && r.group == g && r.term == g.term() && r.age < retryTicks {
		return
	}
	r.question++
	r.group, r.term, r.age = g, g.term(), 0
	members := g.configuration.GetMembers()
	if g.leading() {
		n.canvass.ask(r.question, without(members, n.address)...)
		return
	}
	if quorum(members) == 2 {
		n.canvass.ask(r.question, g.leader())
	} else {
		n.canvass.ask(r.question, without(members, n.address)...)
	}
	// This member may be cut off from all but the leader.
	if r.relayed || r.pending[0].age >= retryTicks {
		n.canvass.relay(r.question, g.leader())
	}
}

// standing returns this node's answer to a question. The caller holds n.mu.
func (n *Node) standing() *pb.Standing {
	g := n.group
	if g == nil {
		return new(pb.Standing)
	}
	s := &pb.Standing{Group: g.configuration.GetId(), Seat: g.seat, Term: g.term()}
	if g.leading() && g.open() && g.applied == g.raft.BasicStatus().GetCommit() {
		s.View = n.view(g.state)
	}
	return s
}

// view returns what this node tells others, with a state. The caller holds n.mu.
func (n *Node) view(state *pb.State) *pb.View {
	return &pb.View{
		Identity:  n.record.GetIdentity(),
		State:     stateWith(state, nil),
		Leader:    n.leader,
		Ballot:    n.record.GetTip().GetBallot(),
		Term:      n.group.term(),
		Members:   n.record.GetTip().GetMembers(),
		Lineage:   n.lineage,
		Unchecked: n.unchecked(),
	}
}
