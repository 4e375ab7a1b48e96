package register

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// A node that has restarted is not trusted, because its disk may be old. With one member of
// three gone, that would make every restart an outage. This file has two ways round it, and memo.go a third.
//
// A node that stops on purpose leaves its final record in the memory of other members, its
// holders. Its next incarnation reclaims the record, has then forgotten nothing, and is trusted.
// That is sound only if the node has done nothing since it left the record, so:
//
//   - There are enough holders to make a quorum with the node. No group can then be formed
//     unless the node reclaims its record, or a holder promises a ballot.
//   - All that serve with the node are holders, so that whichever is left can void the record, and let the node's memo count.
//   - A holder takes a record only while it serves in the same group, and drops it when it promises.
//   - A holder gives a record to one incarnation only, and that needs it from every holder. It notes that as an admission.
//   - The node chooses its holders once. A second choice could be reclaimed a second time.
//
// After a power cut there is neither such a record nor a memo, and only an operator can vouch for the disk. That would let
// the node serve without its record or its holders, and a later incarnation reclaim a record that is out of date. So:
//
//   - The node notes its holders on its disk before it leaves them anything.
//   - It accepts the operator's word only once one of them has voided the record, or the operator says that one has stopped.

// retireTries bounds the calls of each kind that a stopping node makes to a member. One that is
// slow uses up the caller's time first, and one that is not running does not keep the node for long.
const retireTries = 10

// deposit is another member's final record.
type deposit struct {
	final     *pb.FinalRecord
	claimedBy uint64 // The incarnation that has been given it; 0 if none has.
	notedIn   uint64 // The revision that has the note of that.
}

// Retire ends this incarnation's part in the register, so that the next can rejoin even
// while another member is down. If it fails, the stop that follows counts as a crash.
func (n *Node) Retire(ctx context.Context) error {
	final, revision, err := n.chooseHolders(ctx)
	for tries := 1; errors.Is(err, ErrUnavailable) && tries < retireTries && n.clock.sleep(ctx, retryTicks); tries++ {
		final, revision, err = n.chooseHolders(ctx)
	}
	if err != nil {
		n.update(n.withdraw)
		return err
	}
	if err := n.awaitSaved(ctx, revision); err != nil {
		return fmt.Errorf("register: noting who holds the final record: %w", err)
	}
	var deposits errgroup.Group
	for _, address := range final.GetHolders() {
		deposits.Go(func() error { return n.deposit(ctx, address, final) })
	}
	return deposits.Wait()
}

// withdraw ends this incarnation's part for good. The caller holds n.mu.
func (n *Node) withdraw() {
	n.retired = true
	clear(n.deposits) // Its own final record could not note that it has given one out.
	n.leave()
}

// chooseHolders withdraws the node if enough members of its group answer, and returns the revision
// of the record that names them. If it fails, the node carries on, and after ErrUnavailable it is worth asking again.
func (n *Node) chooseHolders(ctx context.Context) (final *pb.FinalRecord, revision uint64, err error) {
	n.mu.Lock()
	tip := n.record.GetTip()
	takesPart := n.trust != doubted && !n.retired
	n.mu.Unlock()
	if !takesPart {
		return nil, 0, errors.New("register: this node is in no group")
	}
	needed := quorum(tip.GetMembers()) - 1
	inGroup := func(r roll) []string {
		return r.where(func(_ string, report *pb.Report) bool {
			return report.GetServing() && !report.GetStalled() && report.GetRecord().GetTip().GetBallot() == tip.GetBallot()
		}).addresses()
	}
	others := inGroup(n.peers.gather(ctx, without(tip.GetMembers(), n.address), n.peers.describeOne,
		func(r roll) bool { return len(inGroup(r)) >= needed }))
	n.update(func() {
		if len(others) < needed || n.group == nil || n.record.GetTip().GetBallot() != tip.GetBallot() {
			err = fmt.Errorf("%w: too few members serve with this one to hold its record", ErrUnavailable)
			return
		}
		n.withdraw()
		last := proto.CloneOf(n.record.GetTip())
		last.Holders = others
		revision = n.save(n.record.GetIdentity(), n.record.GetPromised(), last)
		final = &pb.FinalRecord{Id: rand.Text(), Address: n.address, Record: n.record, Holders: last.GetHolders()}
	})
	return final, revision, err
}

// deposit leaves the final record with one holder, and tries again if the connection fails.
func (n *Node) deposit(ctx context.Context, address string, final *pb.FinalRecord) error {
	for tries := 1; ; tries++ {
		_, err := n.peers.client(address).Deposit(ctx, final)
		if status.Code(err) != codes.Unavailable || tries == retireTries || !n.clock.sleep(ctx, retryTicks) {
			return err
		}
	}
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
func (n *Node) release(ctx context.Context, request *pb.ReclaimRequest) (*pb.FinalRecord, error) {
	final, revision := new(pb.FinalRecord), uint64(0)
	n.update(func() {
		d := n.deposits[request.GetAddress()]
		if d.final.GetRecord() == nil || (d.claimedBy != 0 && d.claimedBy != request.GetIncarnation()) {
			return
		}
		if d.claimedBy == 0 { // If each repeat made a write of its own, none would outwait a slow disk.
			n.note(admitting(d.final.GetRecord().GetPromised()+1, request.GetAddress()))
			d.claimedBy, d.notedIn = request.GetIncarnation(), n.save(n.record.GetIdentity(), n.record.GetPromised(), n.record.GetTip())
			n.deposits[request.GetAddress()] = d
		}
		final, revision = d.final, d.notedIn
	})
	return final, n.awaitSaved(ctx, revision)
}

// void forgets the record that a member left in a group, and takes its place in case it is still on its way.
func (n *Node) void(request *pb.VoidRequest) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.record.GetPromised() == request.GetBallot() && slices.Contains(n.record.GetTip().GetMembers(), request.GetAddress()) {
		n.deposits[request.GetAddress()] = deposit{final: new(pb.FinalRecord)}
	}
}

// reclaim asks for the record that the last incarnation may have left, until everyone has answered or it is not needed.
func (n *Node) reclaim(ctx context.Context) {
	answers := make(map[string]*pb.FinalRecord)
	for {
		n.mu.Lock()
		needless := n.trust != doubted || n.recalling() // To reclaim the record would void the memo.
		unasked := without(union(n.seeds, involved(n.record.GetTip())), n.address)
		n.mu.Unlock()
		unasked = slices.DeleteFunc(unasked, func(address string) bool { return answers[address] != nil })
		if needless || len(unasked) == 0 {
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
		if n.trust != doubted || n.checkOwner(record.GetIdentity()) != nil {
			return
		}
		tip := slices.MaxFunc([]*pb.Tip{record.GetTip(), n.record.GetTip()}, compareTips)
		n.note(admissionsOf(record))
		n.save(record.GetIdentity(), max(record.GetPromised(), n.record.GetPromised()), tip)
		n.trust = reclaimed
		n.logger.Info("register: reclaimed the record that this node left when it stopped")
	})
}

// Vouch tells the running node at an address that its disk has lost nothing, so that it counts
// as if it had never restarted. If that is false, acknowledged writes can be lost. It lasts
// until the node stops, and waits for a node that is still starting.
//
// If the node stopped on purpose, and none of the holders of its final record answers, that is ErrUnavailable
// unless one is among stopped: the members whose processes the caller knows to have ended, and not merely to be out of reach.
func Vouch(ctx context.Context, dial Dial, address string, stopped ...string) error {
	p := newPeers(dial, newClock(0))
	defer p.close()
	for {
		result, err := p.client(address).Vouch(ctx, &pb.VouchRequest{Stopped: stopped})
		if err == nil {
			return errorOf(result)
		}
		if status.Code(err) != codes.Unavailable || !p.clock.sleep(ctx, retryTicks) {
			return fmt.Errorf("%s: %w", address, errors.Join(err, ctx.Err()))
		}
	}
}

func (n *Node) vouch(ctx context.Context, stopped []string) error {
	n.mu.Lock()
	tip, trusted := n.record.GetTip(), n.trust != doubted
	n.mu.Unlock()
	switch {
	case tip == nil:
		return fmt.Errorf("%w: the disk of %s is empty", ErrInvalid, n.address)
	case trusted:
		return nil
	case !n.voidFinalRecord(ctx, tip, stopped):
		return fmt.Errorf("%w: %s left its last state with %s, which does not answer and may still hold it",
			ErrUnavailable, n.address, strings.Join(tip.GetHolders(), " and "))
	}
	n.logger.Warn("register: an operator has vouched for this node's disk")
	n.update(func() { n.trust = max(n.trust, vouched) })
	return nil
}

// voidFinalRecord reports whether nobody can reclaim a record that this node left at tip. That needs
// it from every holder, so it is enough that one has lost it.
func (n *Node) voidFinalRecord(ctx context.Context, tip *pb.Tip, stopped []string) bool {
	for _, address := range tip.GetHolders() {
		if slices.Contains(stopped, address) {
			return true
		}
		if n.voidAt(ctx, address, tip) == nil {
			return true
		}
	}
	return len(tip.GetHolders()) == 0
}

// voidAt makes sure that one holder never again gives out the record that this node left at tip.
func (n *Node) voidAt(ctx context.Context, holder string, tip *pb.Tip) error {
	return n.peers.briefly(ctx, holder, func(ctx context.Context, c pb.RegisterClient) error {
		_, err := c.Void(ctx, &pb.VoidRequest{Address: n.address, Ballot: tip.GetBallot()})
		return err
	})
}
