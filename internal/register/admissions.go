package register

// A memo shows that a disk is as its machine left it. It cannot show that the member has not gone on elsewhere since.
// The other members can. To go on without its memo, a member must be admitted: by a ballot that names it, or by the holders
// of its final record. Whoever takes part in that notes it on its disk first, and each group hands the notes on.
//
// Invariants:
//   - A node that is not proven counts only towards a ballot that admits it.
//   - Every quorum that has the member in it also has another node that knows of its admission, unless that has lost its disk.
//   - A note may name a later ballot than it should, and never an earlier one.

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// maxAdmissions keeps a record within its slot. An older admission counts for anybody.
const maxAdmissions = maxMembers + 1

func admissionKey(address string) uint32 { return crc32.Checksum([]byte(address), castagnoli) }

// admitting returns the note that a ballot admits some members.
func admitting(ballot uint64, addresses ...string) *pb.Admissions {
	a := &pb.Admissions{Members: map[uint32]uint64{}}
	for _, address := range addresses {
		a.Members[admissionKey(address)] = ballot
	}
	return a
}

// orAnybody stands in for the admissions that an earlier release leaves out of a message about a ballot.
func orAnybody(a *pb.Admissions, ballot uint64) *pb.Admissions {
	return cmp.Or(a, &pb.Admissions{Anybody: ballot})
}

func admissionsOf(record *pb.Record) *pb.Admissions {
	return orAnybody(record.GetAdmissions(), record.GetPromised())
}

// lastAdmitted returns the last ballot that may have admitted a member, or 0.
func lastAdmitted(a *pb.Admissions, address string) uint64 {
	return max(a.GetAnybody(), a.GetMembers()[admissionKey(address)])
}

// merged returns all that either of two notes says.
func merged(a, b *pb.Admissions) *pb.Admissions {
	sum := &pb.Admissions{Members: map[uint32]uint64{}, Anybody: max(a.GetAnybody(), b.GetAnybody())}
	maps.Copy(sum.GetMembers(), a.GetMembers())
	for key, ballot := range b.GetMembers() {
		sum.Members[key] = max(sum.GetMembers()[key], ballot)
	}
	if excess := len(sum.GetMembers()) - maxAdmissions; excess > 0 {
		sum.Anybody = max(sum.GetAnybody(), slices.Sorted(maps.Values(sum.GetMembers()))[excess-1])
	}
	maps.DeleteFunc(sum.GetMembers(), func(_ uint32, ballot uint64) bool { return ballot <= sum.GetAnybody() })
	return sum
}

// note adds to the admissions in the record. The caller holds n.mu, and goes on to save that.
func (n *Node) note(a *pb.Admissions) {
	r := n.record
	n.record = &pb.Record{Identity: r.GetIdentity(), Promised: r.GetPromised(), Tip: r.GetTip(), Admissions: merged(admissionsOf(r), a)}
}

// admissions returns those of a ballot that is put to the nodes on the roll.
func (r roll) admissions(ballot uint64) *pb.Admissions {
	return admitting(ballot, r.where(func(_ string, report *pb.Report) bool { return !report.GetProven() }).addresses()...)
}

// witnesses returns the nodes that know of no admission of a member since its last group, but not members with empty disks.
// Its last promise is no measure: an incarnation elsewhere, with an empty disk, could have given that again.
func (r roll) witnesses(address string) roll {
	last, members := r[address].GetRecord().GetTip(), r.newest().GetMembers()
	return r.where(func(witness string, report *pb.Report) bool {
		wiped := report.GetRecord().GetTip() == nil && slices.Contains(members, witness)
		return !wiped && lastAdmitted(admissionsOf(report.GetRecord()), address) <= last.GetBallot()
	})
}

// bearsOut reports whether a member's witnesses include a quorum of the newest members, and of their successors if they have any.
// One must have been in the newest group, which has told it of the admissions under earlier members.
func (r roll) bearsOut(address string) bool {
	witnesses, newest := r.witnesses(address), r.newest()
	haveQuorum := func(members []string) bool {
		return len(members)-len(without(members, witnesses.addresses()...)) >= quorum(members)
	}
	return witnesses[address] != nil && witnesses.newest().GetBallot() == newest.GetBallot() &&
		haveQuorum(newest.GetMembers()) && (!frozen(newest.GetState()) || haveQuorum(newest.GetState().GetSuccessors()))
}

// awaitsRecall reports whether a node is about to be proven by its memo. A ballot that admitted it would void that.
func (r roll) awaitsRecall() bool {
	return len(r.where(func(address string, report *pb.Report) bool { return report.GetRecalling() && r.bearsOut(address) })) > 0
}
