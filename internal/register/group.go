package register

import (
	"fmt"
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// keptEntries is how far a member may lag before it needs a snapshot. The log
// in memory is at most twice as long, plus what is not yet committed.
const keptEntries = 256

// maxLogBytes has the log compacted sooner, and then to fewer entries, if those carry large parcels.
const maxLogBytes = 32 * MaxAddedBytes

// group is this incarnation's part in one Raft instance. It does no I/O: messages and
// ticks go in, effects come out.
//
// Since no incarnation outlasts its memory, Raft's storage is memory too, and terms
// and votes are never written. The disk matters for one thing: what is
// committed must be on a quorum of disks when the next group is formed. So
// only acknowledgements wait for it, which to Raft is a slow network, and a
// slow disk holds up no heartbeat, election or read.
type group struct {
	configuration *pb.Configuration
	seat          uint64 // this member's Raft id: its place in the configuration, from 1
	raft          *raft.RawNode
	log           *raft.MemoryStorage

	state       *pb.State // after the last applied entry
	applied     uint64
	logBytes    int    // of the entries applied since the log was last compacted
	appliedTerm uint64 // zero until something has committed: the configuration's state may never

	election
}

// effects is the work that a group leaves to its node.
type effects struct {
	tip      *pb.Tip           // to be saved, if the log changed
	messages []*raftpb.Message // to be sent now
	acks     []*raftpb.Message // to be sent, perhaps to this very member, once the tip is saved
	outcomes map[uint64]error  // of the commands applied, by id
}

func newGroup(configuration *pb.Configuration, address string) *group {
	size := len(configuration.GetMembers())
	g := &group{
		configuration: configuration,
		seat:          uint64(slices.Index(configuration.GetMembers(), address) + 1),
		log:           raft.NewMemoryStorage(),
		state:         configuration.GetState(),
		applied:       1,
		election:      election{silence: make([]int, size), debts: make([]debt, size)},
	}
	one := new(uint64(1))
	must(g.log.ApplySnapshot(&raftpb.Snapshot{
		Data:     encode(g.state),
		Metadata: &raftpb.SnapshotMetadata{Index: one, Term: one, ConfState: g.voters()},
	}))
	must(g.log.SetHardState(&raftpb.HardState{Term: one, Commit: one}))
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        g.seat,
		Storage:                   g.log,
		Applied:                   g.applied,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		MaxSizePerMsg:             64 << 10,
		MaxInflightMsgs:           keptEntries,
		MaxInflightBytes:          2 * MaxParcelBytes,
		MaxUncommittedEntriesSize: 256<<10 + MaxAddedBytes,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	return g
}

// voters includes the absent, so that a quorum is always a majority of all members.
func (g *group) voters() *raftpb.ConfState {
	var seats []uint64
	for i := range g.configuration.GetMembers() {
		seats = append(seats, uint64(i+1))
	}
	return &raftpb.ConfState{Voters: seats}
}

// address returns the address of the member in a seat, or "" if there is none.
func (g *group) address(seat uint64) string {
	if members := g.configuration.GetMembers(); seat >= 1 && seat <= uint64(len(members)) {
		return members[seat-1]
	}
	return ""
}

// receive takes a message from another member.
func (g *group) receive(m *raftpb.Message) {
	if m.GetTo() != g.seat || m.GetFrom() == g.seat || g.address(m.GetFrom()) == "" {
		return
	}
	g.silence[m.GetFrom()-1] = 0
	g.step(m)
}

// step drops what Raft will not take, as the network might have.
func (g *group) step(m *raftpb.Message) { _ = g.raft.Step(m) }

// advance lets Raft go as far as it can without a disk or a network.
func (g *group) advance() effects {
	var e effects
	changed := false
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				changed = g.append(m) || changed
			case raftpb.MsgStorageApply:
				g.applyEntries(m.GetEntries(), &e)
			default:
				g.route(m, &e)
			}
			for _, response := range m.GetResponses() {
				g.route(response, &e)
			}
		}
	}
	if changed {
		e.tip = g.tip()
	}
	return e
}

func (g *group) route(m *raftpb.Message, e *effects) {
	switch {
	case m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() > 0:
		e.acks = append(e.acks, m)
	case m.GetTo() == g.seat:
		g.step(m)
	case m.GetType() == raftpb.MsgPreVote && g.yields():
	default:
		e.messages = append(e.messages, m)
	}
	if m.GetType() == raftpb.MsgSnap {
		// If it is lost, the next probe shows that and Raft sends another.
		g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
}

// append extends the log in memory, and reports whether it changed.
func (g *group) append(m *raftpb.Message) bool {
	snapshot := m.GetSnapshot()
	if snapshot != nil {
		must(g.log.ApplySnapshot(snapshot))
		g.state = new(pb.State)
		must(proto.Unmarshal(snapshot.GetData(), g.state))
		g.applied, g.appliedTerm = snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
	}
	must(g.log.Append(m.GetEntries()))
	return snapshot != nil || len(m.GetEntries()) > 0
}

func (g *group) applyEntries(entries []*raftpb.Entry, e *effects) {
	if e.outcomes == nil {
		e.outcomes = make(map[uint64]error)
	}
	for _, entry := range entries {
		if c := commandOf(entry); c != nil {
			g.state, e.outcomes[c.GetId()] = apply(g.state, c)
		}
		g.applied, g.appliedTerm = entry.GetIndex(), entry.GetTerm()
		g.logBytes += len(entry.GetData())
	}
	kept := uint64(keptEntries)
	if g.logBytes > maxLogBytes {
		kept = maxLogBytes / MaxAddedBytes / 2
	}
	if first, _ := g.log.FirstIndex(); g.applied >= first+2*kept {
		_, err := g.log.CreateSnapshot(g.applied, g.voters(), encode(g.state))
		must(err)
		must(g.log.Compact(g.applied - kept))
		g.logBytes = 0
	}
}

// tip sums up the log as if all of it were committed.
func (g *group) tip() *pb.Tip {
	last, _ := g.log.LastIndex()
	term, err := g.log.Term(last)
	must(err)
	state := g.state
	if last > g.applied {
		entries, err := g.log.Entries(g.applied+1, last+1, math.MaxUint64)
		must(err)
		for _, entry := range entries {
			if c := commandOf(entry); c != nil {
				state, _ = apply(state, c)
			}
		}
	}
	return &pb.Tip{Ballot: g.configuration.GetBallot(), Term: term, Index: last, Members: g.configuration.GetMembers(), State: state}
}

// committed returns the newest state known to be committed, or nil.
func (g *group) committed() *pb.State {
	if g == nil || g.appliedTerm == 0 {
		return nil
	}
	return g.state
}

// commandOf returns nil for the empty entry with which a leader opens its term.
func commandOf(entry *raftpb.Entry) *pb.Command {
	if len(entry.GetData()) == 0 {
		return nil
	}
	c := new(pb.Command)
	must(proto.Unmarshal(entry.GetData(), c))
	return c
}

func encode(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	must(err)
	return data
}

// must panics, as Raft itself does, on what only a bug can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("register: %w", err))
	}
}
