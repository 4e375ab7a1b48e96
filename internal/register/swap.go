package register

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Swap implements Register. A follower passes the swap to the leader. Nothing
// is ever sent twice, which is why nothing is applied twice.
func (n *Node) Swap(ctx context.Context, old, next []byte) error {
	return n.SwapCarrying(ctx, old, next, Cargo{})
}

// SwapCarrying implements Register.
func (n *Node) SwapCarrying(ctx context.Context, old, next []byte, cargo Cargo) error {
	command, err := cargo.command(old, next)
	if err != nil {
		return err
	}
	if view, _ := n.Watch(); view.Leading {
		return n.propose(ctx, command)
	}
	return n.peers.askLeader(ctx, n, func(ctx context.Context, leader pb.RegisterClient) (*pb.Result, error) {
		return leader.Propose(ctx, command)
	})
}

// propose puts a command in the log, if this node leads, and awaits its outcome.
func (n *Node) propose(ctx context.Context, command *pb.Command) error {
	command.Id = rand.Uint64() | 1 // an entry without data would pass for a leader's first
	data, outcome := encode(command), make(chan error, 1)
	err := n.await(ctx, func() bool {
		switch {
		case n.leader != n.address || ctx.Err() != nil:
			outcome <- ErrUnavailable
		case n.draining || !n.group.open() || frozen(n.record.GetTip().GetState()):
			return false
		case n.group.raft.Propose(data) != nil:
			outcome <- ErrUnavailable
		default:
			n.proposals[command.GetId()] = outcome
			n.applyEffects()
		}
		return true
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
}

func (n *Node) answer(id uint64, outcome error) {
	if waiting, ok := n.proposals[id]; ok {
		waiting <- outcome
		delete(n.proposals, id)
	}
}

// drain holds new commands back and gives those in the log a moment to commit,
// so that ending a term on purpose leaves no outcome unknown.
func (n *Node) drain(ctx context.Context) (resume func()) {
	n.update(func() { n.draining = true })
	ctx, cancel := n.clock.within(ctx, electionTicks)
	defer cancel()
	_ = n.await(ctx, func() bool { return len(n.proposals) == 0 })
	return func() { n.update(func() { n.draining = false }) }
}

// watcher is a Node or a Remote.
type watcher interface {
	Watch() (View, <-chan struct{})
}

// askLeader sends one request to the leader that w knows of. It gives up when
// that changes, because a leader that is paused would never answer.
func (p *peers) askLeader(ctx context.Context, w watcher, call func(context.Context, pb.RegisterClient) (*pb.Result, error)) error {
	view, _ := w.Watch()
	if view.Leader == "" || ctx.Err() != nil {
		return errors.Join(ErrUnavailable, ctx.Err())
	}
	calling, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for now, changed := w.Watch(); now.Leader == view.Leader; now, changed = w.Watch() {
			select {
			case <-changed:
			case <-calling.Done():
				return
			}
		}
		p.clock.sleep(calling, heartbeatTicks) // one that resigned has answered, and that is on its way
	}()
	result, err := call(calling, p.client(view.Leader))
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %s: %w", ErrUnknown, view.Leader, err), ctx.Err())
	}
	return errorOf(result)
}

var outcomeErrors = map[pb.Result_Outcome]error{
	pb.Result_CONFLICT:    ErrConflict,
	pb.Result_UNAVAILABLE: ErrUnavailable,
	pb.Result_INVALID:     ErrInvalid,
}

func resultOf(err error) *pb.Result {
	if err == nil {
		return &pb.Result{Outcome: pb.Result_DONE}
	}
	result := &pb.Result{Outcome: pb.Result_UNKNOWN, Detail: err.Error()}
	for outcome, kind := range outcomeErrors {
		if errors.Is(err, kind) {
			result.Outcome = outcome
		}
	}
	return result
}

func errorOf(result *pb.Result) error {
	if result.GetOutcome() == pb.Result_DONE {
		return nil
	}
	kind, ok := outcomeErrors[result.GetOutcome()]
	if !ok {
		kind = ErrUnknown
	}
	if result.GetDetail() == "" || result.GetDetail() == kind.Error() {
		return kind
	}
	return leaderError{kind, result.GetDetail()}
}

// leaderError is an error in the leader's own words.
type leaderError struct {
	kind   error
	detail string
}

func (e leaderError) Error() string { return e.detail }
func (e leaderError) Unwrap() error { return e.kind }
