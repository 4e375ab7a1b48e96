package register

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft tells a deposed leader so with an empty acknowledgement. If that took
// the place of the new leader's own, which nothing repeats, its first entry
// would need every other member.
func TestAnswerToADeposedLeaderDisplacesNoAcknowledgement(t *testing.T) {
	n := openAlone(t, someRecord())
	must(n.join(someConfiguration()))
	hear := func(kind raftpb.MessageType, from, term, index uint64) {
		n.receive(someConfiguration().GetId(), &raftpb.Message{Type: &kind, From: &from, To: new(uint64(1)), Term: &term, Index: &index})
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
