package register

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Status is the register as it looks to one who has just asked every member.
type Status struct {
	Identity string   `json:"identity"` // empty if no node that answered has one
	Leader   string   `json:"leader"`
	Members  []Member `json:"members"`
	Waiting  string   `json:"waiting,omitempty"` // what is amiss, in plain words; empty if nothing is
}

// Member is one line of a Status.
type Member struct {
	Address   string `json:"address"`
	Reachable bool   `json:"reachable"`
	Votes     bool   `json:"votes"` // it serves in the newest group, its disk keeps up, and it and the leader hear each other
	Leads     bool   `json:"leads"`
	// These are medians of late, or 0 if they are not known.
	RoundTrip time.Duration `json:"round_trip"` // A quorum takes so long to answer it.
	Sync      time.Duration `json:"sync"`       // A write to its disk takes so long.
	// GaveWay is why it gave up the lead, if it has lately done so for being slow.
	GaveWay string `json:"gave_way,omitempty"`
}

// Status asks every member how it is. It needs no quorum.
func (n *Node) Status(ctx context.Context) Status {
	r := n.callRoll(ctx)
	s := r.status()
	if tip := r.newest(); tip != nil && !slices.Contains(involved(tip), n.address) {
		standing := " is not a member, and waits to be added; "
		if r[n.address].GetRecord().GetTip() != nil {
			standing = " is not a member any more, and can be stopped; "
		}
		s.Waiting = strings.TrimSuffix(n.address+standing+s.Waiting, "; ")
	}
	return s
}

func (r roll) status() Status {
	var s Status
	serving := r.serving()
	for _, address := range r.newest().GetMembers() {
		if identity := r[address].GetRecord().GetIdentity(); identity != "" {
			s.Identity = identity
		}
		// A deposed leader may not know it yet. The newer has the newer log.
		if serving[address].GetLeader() == address &&
			compareTips(r[address].GetRecord().GetTip(), r[s.Leader].GetRecord().GetTip()) >= 0 {
			s.Leader = address
		}
	}
	measured := speeds{}
	for address, report := range r {
		measured[address] = report.GetSpeed()
	}
	var troubles []string
	for _, address := range r.newest().GetMembers() {
		m := Member{
			Address: address, Reachable: r[address] != nil, Leads: address == s.Leader,
			RoundTrip: measured.toQuorum(address, r.newest().GetMembers()),
			Sync:      time.Duration(measured[address].GetSyncUs()) * time.Microsecond,
			GaveWay:   measured[address].GetGaveWay(),
		}
		switch {
		case !m.Reachable:
			troubles = append(troubles, address+" does not answer")
		case r[address].GetDiskError() != "":
			troubles = append(troubles, fmt.Sprintf("%s cannot write its disk (%s)", address, r[address].GetDiskError()))
		case !serving[address].GetSaved():
			troubles = append(troubles, address+" has yet to rejoin")
		case s.Leader != "" && r[address].GetDeadlocked():
			troubles = append(troubles, fmt.Sprintf("%s does not hear the leader, %s", address, s.Leader))
		case slices.Contains(r[s.Leader].GetUnheard(), address):
			troubles = append(troubles, fmt.Sprintf("%s does not confirm writes: its disk may hang, or its link to %s", address, s.Leader))
		case r[address].GetStalled():
			troubles = append(troubles, address+" is waiting for its disk, which may hang")
		default:
			m.Votes = true
		}
		s.Members = append(s.Members, m)
	}
	if s.Leader == "" || frozen(r.newest().GetState()) {
		troubles = append([]string{r.obstacle()}, troubles...)
	}
	s.Waiting = strings.Join(troubles, "; ")
	return s
}

// obstacle says why the register is not serving.
func (r roll) obstacle() string {
	tip := r.newest()
	able := r.able(involved(tip))
	missing := strings.Join(without(involved(tip), able.addresses()...), ", ")
	switch {
	case len(r) == 0:
		return "no node answers"
	case tip == nil:
		return "waiting for init, or for a member of an existing register: every node that answers is blank"
	case frozen(tip.GetState()) && able.suffices():
		return "changing members to " + strings.Join(tip.GetState().GetSuccessors(), ", ")
	case able.suffices():
		return "choosing a leader"
	case missing == "":
		return "too many disks are empty to be sure of the newest value: bring one back, or recover from the bucket"
	case len(able) < quorum(tip.GetMembers()):
		return "no quorum: waiting for " + missing
	}
	waiting := "waiting for " + missing + ", which may hold the only copy of the newest value"
	if restarted := able.doubted(); len(restarted) > 0 {
		return waiting + "; if it is gone for good, and no other disk was restored or lost writes, run 'coppice member vouch " + strings.Join(restarted, " ") + "'"
	}
	return waiting
}

// doubted returns the restarted nodes, if the roll would suffice with an operator's word for their disks.
func (r roll) doubted() []string {
	var restarted []string
	supposed := maps.Clone(r)
	for _, address := range r.addresses() {
		if report := r[address]; !report.GetTrusted() && report.GetRecord().GetTip() != nil {
			restarted = append(restarted, address)
			supposed[address] = &pb.Report{Record: report.GetRecord(), Trusted: true}
		}
	}
	if !supposed.suffices() {
		return nil
	}
	return restarted
}
