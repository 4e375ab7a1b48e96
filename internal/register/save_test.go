package register

import (
	"context"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// Raft tells a deposed leader so with an empty acknowledgement. If that took
// the place of the new leader's own, which nothing repeats, its first entry
// would need every other member.
func TestAnswerToADeposedLeaderDisplacesNoAcknowledgement(t *testing.T) {
	n := openAlone(t, someRecord())
	must(n.join(someConfiguration()))
	hear := func(kind raftpb.MessageType, from, term, index uint64) {
		n.receive(someConfiguration().GetId(), 0, &raftpb.Message{Type: &kind, From: &from, To: new(uint64(1)), Term: &term, Index: &index})
	}
	hear(raftpb.MsgPreVoteResp, 2, 2, 0)
	hear(raftpb.MsgVoteResp, 2, 2, 0)
	hear(raftpb.MsgHeartbeat, 3, 1, 0)
	hear(raftpb.MsgAppResp, 2, 2, 2)
	must(n.writeRecord())
	if view, _ := n.Watch(); view.Value == nil {
		t.Fatal("nothing is committed, though two of three have saved it")
	}
}

// The node is not running, so nothing reaches its disk until the test says so.
func TestAPromiseWaitsForTheDisk(t *testing.T) {
	n := openAlone(t, someRecord())
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	ballot := &pb.Ballot{Identity: n.record.GetIdentity(), Number: n.record.GetPromised() + 1}
	if err := n.promise(ended, ballot); err == nil || n.record.GetPromised() != ballot.GetNumber() {
		t.Errorf("before the write, ballot %d is promised and the answer is %v", n.record.GetPromised(), err)
	}
	must(n.writeRecord())
	if err := n.awaitSaved(t.Context(), n.saving.revision); err != nil {
		t.Errorf("after the write: %v", err)
	}
}

func TestTheLeaderDoesNotCountItselfUntilItsDiskHasTheEntry(t *testing.T) {
	n := openAlone(t, someRecord())
	must(n.join(someConfiguration()))
	hear := func(kind raftpb.MessageType, index uint64) {
		n.receive(someConfiguration().GetId(), 0, &raftpb.Message{Type: &kind, From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), Index: &index})
	}
	hear(raftpb.MsgPreVoteResp, 0)
	hear(raftpb.MsgVoteResp, 0)
	hear(raftpb.MsgAppResp, 2)
	if view, _ := n.Watch(); view.Value != nil {
		t.Error("an entry is committed, though only one of three has saved it")
	}
	must(n.writeRecord())
	if view, _ := n.Watch(); view.Value == nil {
		t.Error("nothing is committed, though two of three have saved it")
	}
}
