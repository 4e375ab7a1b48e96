package register

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// safeMembers is the fewest that have a quorum without one of them, and can outvote its old disk.
const safeMembers = 3

// Add makes the running, blank node at address a member. To replace a member,
// add the new one and remove the old; at the same address, just start it.
func (n *Node) Add(ctx context.Context, address string) error {
	return n.peers.change(ctx, n, &pb.ChangeRequest{Address: address})
}

// Remove ends the membership of the node at address, which need not be running.
// It leaves fewer than three members only by force.
func (n *Node) Remove(ctx context.Context, address string, force bool) error {
	return n.peers.change(ctx, n, &pb.ChangeRequest{Address: address, Remove: true, Force: force})
}

// change asks the leader, and asks again if the outcome is unknown, as it is
// when the leader removes itself. A change that is already made is a success.
func (p *peers) change(ctx context.Context, w watcher, request *pb.ChangeRequest) error {
	ask := func() error {
		return p.askLeader(ctx, w, func(ctx context.Context, leader pb.RegisterClient) (*pb.Result, error) {
			return leader.Change(ctx, request)
		})
	}
	err := ask()
	for tries := 0; errors.Is(err, ErrUnknown) && tries < promiseTicks/retryTicks && p.clock.sleep(ctx, retryTicks); tries++ {
		if ask() == nil {
			return nil
		}
	}
	return err
}

// change commits the list of successors, which freezes the value, and forms their group.
func (n *Node) change(ctx context.Context, request *pb.ChangeRequest) error {
	if err := n.takeTurn(ctx); err != nil {
		return err
	}
	defer func() { <-n.turn }()
	var record *pb.Record
	err := n.await(ctx, func() bool {
		record = n.record
		return n.leader != n.address || (n.group.open() && !frozen(record.GetTip().GetState()))
	})
	// The read proves that these are still the members.
	if _, stale := n.read(ctx); err != nil || stale != nil || !n.isLeading() {
		return ErrUnavailable
	}
	members := record.GetTip().GetMembers()
	successors := union(members, []string{request.GetAddress()})
	if request.GetRemove() {
		successors = without(members, request.GetAddress())
	}
	if err := checkMembers(successors); err != nil || slices.Equal(successors, members) {
		return err
	}
	if request.GetRemove() && len(successors) < safeMembers && !request.GetForce() {
		return fmt.Errorf("%w: that leaves %d members, and fewer than %d cannot outlast the loss of one machine or disk; add another first, or use force",
			ErrInvalid, len(successors), safeMembers)
	}
	everyone := union(members, successors)
	r := n.peers.callRoll(ctx, record.GetIdentity(), everyone)
	diskError := r[request.GetAddress()].GetDiskError()
	r = r.able(everyone)
	if err := r.checkNames(without(successors, members...)...); err != nil {
		return err
	}
	switch {
	case !request.GetRemove() && diskError != "":
		return fmt.Errorf("%w: %s cannot write its disk (%s)", ErrInvalid, request.GetAddress(), diskError)
	case !request.GetRemove() && r[request.GetAddress()] == nil:
		return fmt.Errorf("%w: %s does not answer, or belongs to another register", ErrInvalid, request.GetAddress())
	case r[n.address] == nil || !r.covers(members) || !r.covers(successors):
		return fmt.Errorf("%w: too few of %v are running", ErrUnavailable, successors)
	}
	// A newcomer is in no group, so it is a promise that tries its disk.
	for _, address := range without(successors, members...) {
		ballot := &pb.Ballot{Identity: record.GetIdentity(), Number: r.nextBallot(), Coordinator: n.address, Admissions: new(pb.Admissions)}
		r[address] = n.collect(ctx, ballot, []string{address}, nil, func(roll) bool { return false })[address]
		if r[address] == nil {
			return fmt.Errorf("%w: %s has not confirmed that it can write its disk", ErrUnavailable, address)
		}
	}
	if err := n.tryDisks(ctx, r, successors); err != nil {
		return err
	}
	if err := n.propose(ctx, &pb.Command{Successors: successors}); err != nil {
		return err
	}
	// The change is certain now, and must not be cut short with its caller.
	if err := n.reconfigure(n.alive, r); err != nil {
		n.logger.Info("register: the new members have no group yet", "error", err)
	}
	return nil
}

// tryDisks puts an empty entry in the log, and returns nil once enough of the successors have saved it.
// A member whose disk hangs answers a roll call like any other, but could not help to form their group.
func (n *Node) tryDisks(ctx context.Context, r roll, successors []string) error {
	var g *group
	var term, index uint64
	n.update(func() {
		if n.group.leading() && n.group.raft.Propose(nil) == nil {
			n.applyEffects()
			g, term, index = n.group, n.group.term(), n.record.GetTip().GetIndex()
		}
	})
	outcome := ErrUnavailable
	err := n.await(ctx, func() bool {
		if n.group != g || !g.leading() || g.term() != term {
			return true
		}
		owing, overdue := g.owing(index)
		if r.able(without(successors, owing...)).covers(successors) {
			outcome = nil
			return true
		}
		if !r.able(without(successors, overdue...)).covers(successors) {
			outcome = fmt.Errorf("%w: too few of %v would be left, since %v do not confirm writes", ErrUnavailable, successors, overdue)
			return true
		}
		return false
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return outcome
}

// Resign hands leadership to another member, and keeps this node from taking it
// back for a few seconds. If every other member is away, or has itself just
// resigned, it returns ErrUnavailable and the node goes on leading.
func (n *Node) Resign(ctx context.Context) error { return n.resign(ctx, "") }

// resign is Resign in favour of one member, or of any if wanted is empty.
func (n *Node) resign(ctx context.Context, wanted string) error {
	if err := n.takeTurn(ctx); err != nil {
		return err
	}
	defer func() { <-n.turn }()
	var followers []string
	n.update(func() { n.resignedFor = resignedTicks })
	err := n.await(ctx, func() bool {
		if n.group.leading() {
			followers = n.group.followers()
		}
		return n.group.leading() || n.leader != n.address
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if !n.isLeading() {
		return nil
	}
	heirs := n.peers.describe(ctx, followers).serving().where(func(address string, report *pb.Report) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return !report.GetResigned() && n.mayLead(report.GetFormat()) && (wanted == "" || address == wanted)
	})
	if len(heirs) == 0 {
		return fmt.Errorf("%w: no other member can lead", ErrUnavailable)
	}
	heir := slices.MaxFunc(heirs.addresses(), func(a, b string) int {
		return compareTips(heirs[a].GetRecord().GetTip(), heirs[b].GetRecord().GetTip())
	})
	defer n.drain(ctx)()
	n.update(func() {
		if n.group.leading() {
			n.group.handOver(heir)
		}
	})
	ctx, cancel := n.clock.within(ctx, 2*electionTicks)
	defer cancel()
	if err := n.await(ctx, func() bool { return n.leader != n.address && n.leader != "" }); err != nil {
		return fmt.Errorf("%w: %s has not taken over: %w", ErrUnknown, heir, err)
	}
	return nil
}
