package register

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// election is what a group adds to Raft's own timers, all counted in ticks.
type election struct {
	silence    []int  // since each member was last heard
	debts      []debt // what each member owes this one, if it leads
	leaderless int    // since there last was a leader
	frozenFor  int    // since the state froze
	standIn    int    // until this member stands for election early; zero if it will not
	resigned   bool   // this node resigned a moment ago
}

// debt is how long a member has had entries to acknowledge, and has acknowledged none.
type debt struct {
	match uint64 // This is the last entry that it has acknowledged.
	age   int
}

func (g *group) tick() {
	for i := range g.silence {
		g.silence[i]++
	}
	g.silence[g.seat-1] = 0
	if frozen(g.state) {
		g.frozenFor++
	}
	if lead := g.raft.BasicStatus().Lead; lead != raft.None && g.silence[lead-1] >= silentTicks {
		g.lost(lead)
	}
	g.leaderless++
	if g.leader() != "" {
		g.leaderless, g.standIn = 0, 0
	}
	if g.standIn > 0 {
		if g.standIn--; g.standIn == 0 {
			g.stand()
		}
	}
	g.ageDebts()
	g.raft.Tick()
}

func (g *group) ageDebts() {
	last, _ := g.log.LastIndex()
	progress := g.raft.Status().Progress // Only a leader has any.
	for i := range g.debts {
		p, leading := progress[uint64(i+1)]
		g.debts[i].age++
		if !leading || p.Match == last || p.Match != g.debts[i].match {
			g.debts[i] = debt{match: p.Match}
		}
	}
}

// unheard returns the members that are of no help to a leader: they have yet to
// acknowledge anything to it, or have stopped, as one does whose link or disk hangs.
func (g *group) unheard() (members []string) {
	if !g.leading() {
		return nil
	}
	progress := g.raft.Status().Progress
	for i, address := range g.configuration.GetMembers() {
		if progress[uint64(i+1)].Match == 0 || g.silence[i] > deadlockTicks || g.debts[i].age > promiseTicks {
			members = append(members, address)
		}
	}
	return members
}

// owing returns the members that have not acknowledged an entry to this leader, and those of them that are overdue.
func (g *group) owing(index uint64) (members, overdue []string) {
	progress := g.raft.Status().Progress
	for i, address := range g.configuration.GetMembers() {
		if progress[uint64(i+1)].Match >= index {
			continue
		}
		members = append(members, address)
		if g.debts[i].age > promiseTicks {
			overdue = append(overdue, address)
		}
	}
	return members, overdue
}

// stand starts an election. It begins with a pre-vote, so it cannot unseat a
// leader that a quorum still hears.
func (g *group) stand() { _ = g.raft.Campaign() }

// lost takes the news that a member has fallen silent, or that its connection
// broke, which for a killed process comes long before any timeout. If it led,
// the survivors stand one after another, so as not to split the vote.
func (g *group) lost(seat uint64) {
	if seat != g.raft.BasicStatus().Lead || seat == g.seat {
		return
	}
	survivors := without(g.configuration.GetMembers(), g.address(seat))
	g.standIn = 1 + staggerTicks*slices.Index(survivors, g.address(g.seat))
	_ = g.raft.ForgetLeader()
}

// yields reports whether this member should leave an election to the others.
// It stops yielding if they fail, for its log may be the only one that can win.
func (g *group) yields() bool { return g.resigned && g.leaderless < 2*electionTicks }

// followers returns the members that a leader has heard from lately.
func (g *group) followers() []string {
	var heard []string
	for i, address := range g.configuration.GetMembers() {
		if g.silence[i] < electionTicks {
			heard = append(heard, address)
		}
	}
	return without(heard, g.address(g.seat))
}

// handOver asks Raft to make another member the leader.
func (g *group) handOver(address string) {
	g.raft.TransferLeader(uint64(slices.Index(g.configuration.GetMembers(), address) + 1))
}

// leader returns the leader's address, or "". Like the methods below, it
// accepts the nil group of a node that is in none.
func (g *group) leader() string {
	if g == nil {
		return ""
	}
	return g.address(g.raft.BasicStatus().Lead)
}

func (g *group) leading() bool {
	return g != nil && g.raft.BasicStatus().RaftState == raft.StateLeader
}

func (g *group) term() uint64 {
	if g == nil {
		return 0
	}
	return g.raft.BasicStatus().GetTerm()
}

// open reports whether the group can take requests: its leader has committed
// an entry of its own term, and the value has not been handed on.
func (g *group) open() bool {
	return g.leader() != "" && g.appliedTerm == g.term() && !frozen(g.state)
}

// content reports whether this member sees no reason for a new group. Only the
// leader hears from everyone, so it is the one to look after the missing.
func (g *group) content() bool {
	if g.leading() {
		return !frozen(g.state) && slices.Max(g.silence) <= 2*heartbeatTicks
	}
	return g.leader() != ""
}
