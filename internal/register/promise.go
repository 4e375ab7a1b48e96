package register

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// This file is a node's side of forming a group; reconfigure.go is the coordinator's.

func (n *Node) describe() *pb.Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	report := &pb.Report{
		Address:     n.address,
		Record:      n.record,
		Incarnation: n.incarnation,
		Trusted:     n.trust != doubted || (planted.On(planted.VoteFromOldDisk) && n.record.GetTip() != nil),
		Vouched:     n.trust == vouched,
		MatchedMemo: n.memo.matched,
		Proven:      n.trust == proven,
		Recalling:   n.recalling(),
		Serving:     n.group != nil,
		Saved:       n.saving.durable >= n.joinedAt,
		Saving:      n.saving.durable < n.saving.revision,
		Stalled:     !n.saving.began.IsZero() && time.Since(n.saving.began) > stalledAfter,
		Leader:      n.group.leader(),
		Forming:     n.forming,
		Deadlocked:  n.group != nil && n.group.leaderless > deadlockTicks,
		Resigned:    n.resignedFor > 0,
		Unheard:     n.group.unheard(),
		Speed:       n.speed.describe(),
		Format:      n.formats.Newest,
	}
	if n.saving.err != nil {
		report.DiskError = n.saving.err.Error()
	}
	return report
}

// found takes the first record of a new register, if this node is blank.
func (n *Node) found(ctx context.Context, record *pb.Record) error {
	tip := record.GetTip()
	err := errors.Join(checkIdentity(record.GetIdentity()), checkStart(tip.GetMembers(), tip.GetState()))
	if err != nil {
		return err
	}
	var revision uint64
	n.update(func() {
		if n.record.GetIdentity() == "" {
			n.save(record.GetIdentity(), 0, &pb.Tip{Members: tip.GetMembers(), State: tip.GetState()})
		}
		revision, err = n.saving.revision, n.checkOwner(record.GetIdentity())
	})
	if err != nil {
		return err
	}
	return n.awaitSaved(ctx, revision)
}

// checkOwner refuses a register other than this node's. A blank node has none.
func (n *Node) checkOwner(identity string) error {
	if own := n.record.GetIdentity(); own != "" && own != identity {
		return fmt.Errorf("%w: %s belongs to register %s", ErrExists, n.address, own)
	}
	return nil
}

// promise leaves the present group, and returns once the ballot is on disk.
func (n *Node) promise(ctx context.Context, ballot *pb.Ballot) error {
	err := checkIdentity(ballot.GetIdentity())
	var revision uint64
	n.update(func() {
		if err = errors.Join(err, n.checkOwner(ballot.GetIdentity())); err != nil {
			return
		}
		if n.retired {
			err = errClosed
			return
		}
		if ballot.GetNumber() <= n.record.GetPromised() {
			err = fmt.Errorf("ballot %d is already promised", n.record.GetPromised())
			return
		}
		if n.group != nil && n.leader == ballot.GetCoordinator() {
			n.expected, n.expectedFor = n.leader, electionTicks
		}
		n.leave()
		clear(n.deposits)
		n.note(orAnybody(ballot.GetAdmissions(), ballot.GetNumber()))
		revision = n.save(ballot.GetIdentity(), ballot.GetNumber(), n.record.GetTip())
	})
	if err != nil {
		return err
	}
	return n.awaitSaved(ctx, revision)
}

// join starts to serve in a group. The configuration's state is all there is to catch
// up on, and the first acknowledgement waits until it is on disk.
func (n *Node) join(configuration *pb.Configuration) error {
	err := checkStart(configuration.GetMembers(), configuration.GetState())
	if err != nil {
		return err
	}
	seat := slices.Index(configuration.GetMembers(), n.address)
	if seat < 0 || seat >= len(configuration.GetIncarnations()) || configuration.GetIncarnations()[seat] != n.incarnation {
		return errors.New("the configuration does not name this incarnation")
	}
	n.update(func() {
		// Joining twice would be Raft from an empty disk.
		joined := n.record.GetTip().GetBallot() >= configuration.GetBallot()
		if joined || n.record.GetPromised() != configuration.GetBallot() || n.retired || n.alive.Err() != nil {
			err = fmt.Errorf("ballot %d has been overtaken", configuration.GetBallot())
			return
		}
		n.logger.Info("register: joined a group", "ballot", configuration.GetBallot(), "members", configuration.GetMembers())
		n.group, n.trust = newGroup(configuration, n.address), proven
		if lineage := cmp.Or(configuration.GetLineage(), configuration.GetId()); lineage != n.lineage {
			n.lineage = lineage
			n.changed.fire()
		}
		n.note(orAnybody(configuration.GetAdmissions(), configuration.GetBallot()))
		n.joinedAt = n.save(n.record.GetIdentity(), configuration.GetBallot(), n.group.tip())
		n.expected, n.expectedFor = configuration.GetFirst(), electionTicks
		n.relink(configuration.GetMembers())
		if configuration.GetFirst() == n.address {
			n.group.stand()
		}
	})
	return err
}
