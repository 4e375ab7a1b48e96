package register

import (
	"fmt"
	"maps"
	"slices"

	"github.com/coppicefs/coppice/internal/base/planted"
	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// roll is the reports of the nodes that answered, by address. Its methods are
// the rules for forming a group, and do no I/O.
type roll map[string]*pb.Report

// newest returns the tip of the newest log, or nil if every disk is empty.
func (r roll) newest() *pb.Tip {
	var newest *pb.Tip
	for _, report := range r {
		if tip := report.GetRecord().GetTip(); newest == nil || compareTips(tip, newest) > 0 {
			newest = tip
		}
	}
	return newest
}

// suffices reports whether the newest log here holds all that was ever
// committed. If that log names successors, they may have carried on from it,
// so they must be covered too.
func (r roll) suffices() bool {
	tip := r.newest()
	return tip != nil && r.covers(tip.GetMembers()) &&
		(!frozen(tip.GetState()) || r.covers(tip.GetState().GetSuccessors()))
}

// covers reports whether the roll holds a quorum of the members, and shares
// with every quorum a node that has forgotten nothing.
//
// A trusted incarnation has forgotten nothing. Of the other members, one may have: the
// one with an empty disk if there is such, or else any of those that restarted.
// So two of three suffice if neither restarted, and otherwise it takes all three.
func (r roll) covers(members []string) bool {
	var trusted, restarted, empty int
	for _, address := range members {
		switch report := r[address]; {
		case report == nil:
		case report.GetTrusted():
			trusted++
		case report.GetRecord().GetTip() != nil:
			restarted++
		default:
			empty++
		}
	}
	sure := trusted + restarted
	if restarted > 0 && empty == 0 && len(members) > 1 { // a lone member has only its disk to go by
		sure--
	}
	return trusted+restarted+empty >= quorum(members) && sure > len(members)-quorum(members)
}

// carriesOnFrom reports whether every quorum of the group that served at an earlier roll call has a member
// that was serving then, and is here in the same incarnation.
func (r roll) carriesOnFrom(earlier roll) bool {
	stayed := earlier.serving().where(func(address string, report *pb.Report) bool {
		return report.GetIncarnation() == r[address].GetIncarnation()
	})
	members := r.newest().GetMembers()
	return r.newest().GetBallot() == earlier.newest().GetBallot() && len(stayed) > len(members)-quorum(members)
}

// restsOnDisks reports whether some quorum has no member here for which more speaks than its disk, or an operator.
// A register that is still being made has nothing to lose.
func (r roll) restsOnDisks() bool {
	tip := r.newest()
	sure := r.where(func(_ string, report *pb.Report) bool {
		remembered := report.GetMatchedMemo() && report.GetRecord().GetTip().GetBallot() == tip.GetBallot()
		return remembered || (report.GetTrusted() && !report.GetVouched())
	})
	misses := func(members []string) bool { return len(without(members, sure.addresses()...)) >= quorum(members) }
	return tip.GetState().GetSwaps() > 0 && (misses(tip.GetMembers()) || misses(tip.GetState().GetSuccessors()))
}

func quorum(members []string) int { return len(members)/2 + 1 }

// involved returns the members of a log and their successors.
func involved(tip *pb.Tip) []string {
	return union(tip.GetMembers(), tip.GetState().GetSuccessors())
}

// where returns the part of the roll that meets a condition.
func (r roll) where(keep func(address string, report *pb.Report) bool) roll {
	part := make(roll)
	for address, report := range r {
		if keep(address, report) {
			part[address] = report
		}
	}
	return part
}

// able returns the nodes, among the given ones, that can keep a promise.
func (r roll) able(addresses []string) roll {
	return r.where(func(address string, report *pb.Report) bool {
		return report.GetDiskError() == "" && slices.Contains(addresses, address)
	})
}

// serving returns the nodes that are in the newest group.
func (r roll) serving() roll {
	ballot := r.newest().GetBallot()
	return r.where(func(_ string, report *pb.Report) bool {
		return report.GetServing() && report.GetRecord().GetTip().GetBallot() == ballot
	})
}

// sound returns the nodes that are in the newest group, and whose disks are not known to hang.
func (r roll) sound() roll {
	return r.serving().where(func(_ string, report *pb.Report) bool { return !report.GetStalled() })
}

// checkNames refuses a node that was reached by another name than its own. It would find
// no seat in a group that names it so, and yet count towards the size of a quorum.
func (r roll) checkNames(addresses ...string) error {
	for _, address := range addresses {
		if report := r[address]; report != nil && report.GetAddress() != address {
			return fmt.Errorf("%w: the server at %s calls itself %s, and a member must be named as it advertises itself", ErrInvalid, address, report.GetAddress())
		}
	}
	return nil
}

// any reports whether some report meets a condition.
func (r roll) any(meets func(*pb.Report) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r)), meets)
}

// addresses returns who answered, in order.
func (r roll) addresses() []string { return slices.Sorted(maps.Keys(r)) }

// nextBallot returns a number above every promise here.
func (r roll) nextBallot() uint64 {
	var highest uint64
	for _, report := range r {
		highest = max(highest, report.GetRecord().GetPromised())
	}
	return highest + 1
}

// stranded reports whether only a new group can give the register a leader:
// none is known, none can be elected, and nobody is seeing to it. A quorum that
// serves may still be unable to elect, if the link between its members is cut.
func (r roll) stranded() bool {
	serving := r.serving()
	electing := serving.where(func(_ string, report *pb.Report) bool { return !report.GetDeadlocked() })
	return len(electing) < quorum(r.newest().GetMembers()) &&
		!serving.any(func(report *pb.Report) bool { return report.GetLeader() != "" }) &&
		!r.any((*pb.Report).GetForming)
}

// configuration defines the group that follows from a roll of promises.
//
// decided is the coordinator's own tip if it knows that to be frozen for good.
// Successors that are merely in the newest log might not be in the log that the
// next coordinator finds, so the old members get a group in which to commit them.
func (r roll) configuration(ballot *pb.Ballot, decided *pb.Tip) *pb.Configuration {
	tip := r.newest()
	c := &pb.Configuration{Ballot: ballot.GetNumber(), Members: tip.GetMembers(), State: tip.GetState()}
	if decided != nil && decided.GetBallot() == tip.GetBallot() {
		c.Members = tip.GetState().GetSuccessors()
		c.State = stateWith(tip.GetState(), tip.GetState().GetParcels())
		c.State.Successors = nil
	}
	if planted.On(planted.InstallBare) {
		c.State = stateWith(c.GetState(), make([][]byte, len(c.GetState().GetParcels())))
	}
	for _, report := range r {
		c.Admissions = merged(c.GetAdmissions(), admissionsOf(report.GetRecord()))
	}
	for _, address := range c.GetMembers() {
		c.Incarnations = append(c.Incarnations, r[address].GetIncarnation())
		if r[address] != nil && (c.First == "" || address == ballot.GetCoordinator()) {
			c.First = address
		}
	}
	return c
}
