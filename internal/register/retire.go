package register

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// A node that has restarted is not trusted, because its disk may be old. With one member of
// three gone, that would make every restart an outage. This file has the two ways round it.
//
// A node that stops on purpose leaves its final record in the memory of other members, its
// holders. Its next incarnation reclaims the record, has then forgotten nothing, and is trusted.
// That is sound only if the node has done nothing since it left the record, so:
//
//   - There are enough holders to make a quorum with the node. No group can then be formed
//     unless the node reclaims its record, or a holder promises a ballot.
//   - A holder takes a record only while it serves in the same group, and drops it when it promises.
//   - A holder gives a record to one incarnation only, and that needs it from every holder.
//   - The node chooses its holders once. A second choice could be reclaimed a second time.
//
// After a crash there is no such record, and only an operator can vouch for the disk.

// deposit is another member's final record.
type deposit struct {
	final     *pb.FinalRecord
	claimedBy uint64 // The incarnation that has been given it; 0 if none has.
}

// Retire ends this incarnation's part in the register, so that the next can rejoin even
// while another member is down. If it fails, the stop that follows counts as a crash.
func (n *Node) Retire(ctx context.Context) error {
	serving := n.callRoll(ctx).serving()
	final := &pb.FinalRecord{Id: rand.Text(), Address: n.address}
	n.update(func() {
		if n.group != nil {
			final.Record = n.record
		}
		n.retired = true
		n.leave()
	})
	if final.GetRecord() == nil {
		return errors.New("register: this node is in no group")
	}

	others := without(serving.addresses(), n.address)
	needed := quorum(final.GetRecord().GetTip().GetMembers()) - 1
	if len(others) < needed {
		return fmt.Errorf("%w: too few members are running to hold this one's record", ErrUnavailable)
	}
	final.Holders = others[:needed]
	var deposits errgroup.Group
	for _, address := range final.GetHolders() {
		deposits.Go(func() error {
			_, err := n.peers.client(address).Deposit(ctx, final)
			return err
		})
	}
	return deposits.Wait()
}

// hold keeps the final record of another member of this node's group.
func (n *Node) hold(final *pb.FinalRecord) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	theirs := final.GetRecord()
	if n.group == nil || theirs.GetIdentity() != n.record.GetIdentity() || theirs.GetPromised() != n.record.GetPromised() {
		return errors.New("the record is of another group")
	}
	if !slices.Contains(n.record.GetTip().GetMembers(), final.GetAddress()) {
		return fmt.Errorf("%s is not a member", final.GetAddress())
	}
	if _, repeated := n.deposits[final.GetAddress()]; !repeated {
		n.deposits[final.GetAddress()] = deposit{final: final}
	}
	return nil
}

// release returns the record that the caller left here, or an empty one.
func (n *Node) release(request *pb.ReclaimRequest) *pb.FinalRecord {
	n.mu.Lock()
	defer n.mu.Unlock()
	d, found := n.deposits[request.GetAddress()]
	if !found || (d.claimedBy != 0 && d.claimedBy != request.GetIncarnation()) {
		return new(pb.FinalRecord)
	}
	d.claimedBy = request.GetIncarnation()
	n.deposits[request.GetAddress()] = d
	return d.final
}

// reclaim asks for the record that the last incarnation may have left, until everyone has answered or it is not needed.
func (n *Node) reclaim(ctx context.Context) {
	answers := make(map[string]*pb.FinalRecord)
	for {
		n.mu.Lock()
		trusted := n.trusted
		unasked := without(union(n.seeds, involved(n.record.GetTip())), n.address)
		n.mu.Unlock()
		unasked = slices.DeleteFunc(unasked, func(address string) bool { return answers[address] != nil })
		if trusted || len(unasked) == 0 {
			return
		}
		for _, address := range unasked {
			answers[address] = n.askForRecord(ctx, address)
			if final := answers[address]; heldByAll(final, answers) {
				n.adopt(final.GetRecord())
				return
			}
		}
		if !n.clock.sleep(ctx, retryTicks) {
			return
		}
	}
}

// askForRecord returns nil if the node does not answer.
func (n *Node) askForRecord(ctx context.Context, address string) (final *pb.FinalRecord) {
	_ = n.peers.briefly(ctx, address, func(ctx context.Context, c pb.RegisterClient) (err error) {
		final, err = c.Reclaim(ctx, &pb.ReclaimRequest{Address: n.address, Incarnation: n.incarnation})
		return err
	})
	return final
}

// heldByAll reports whether each holder of a record has answered with it.
func heldByAll(final *pb.FinalRecord, answers map[string]*pb.FinalRecord) bool {
	differs := func(holder string) bool { return answers[holder].GetId() != final.GetId() }
	return final.GetRecord() != nil && !slices.ContainsFunc(final.GetHolders(), differs)
}

// adopt makes up for whatever this node's disk has lost.
func (n *Node) adopt(record *pb.Record) {
	n.update(func() {
		if n.trusted || n.checkOwner(record.GetIdentity()) != nil {
			return
		}
		tip := slices.MaxFunc([]*pb.Tip{record.GetTip(), n.record.GetTip()}, compareTips)
		n.save(record.GetIdentity(), max(record.GetPromised(), n.record.GetPromised()), tip)
		n.trusted = true
		n.logger.Info("register: reclaimed the record that this node left when it stopped")
	})
}

// Vouch tells the running node at an address that its disk has lost nothing, so that it counts
// as if it had never restarted. If that is false, acknowledged writes can be lost. It lasts
// until the node stops, and waits for a node that is still starting.
func Vouch(ctx context.Context, dial Dial, address string) error {
	p := newPeers(dial, newClock(0))
	defer p.close()
	for {
		result, err := p.client(address).Vouch(ctx, &pb.Empty{})
		if err == nil {
			return errorOf(result)
		}
		if status.Code(err) != codes.Unavailable || !p.clock.sleep(ctx, retryTicks) {
			return fmt.Errorf("%s: %w", address, errors.Join(err, ctx.Err()))
		}
	}
}

func (n *Node) vouch() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.record.GetTip() == nil {
		return fmt.Errorf("%w: the disk of %s is empty", ErrInvalid, n.address)
	}
	if !n.trusted {
		n.logger.Warn("register: an operator has vouched for this node's disk")
	}
	n.trusted = true
	return nil
}
