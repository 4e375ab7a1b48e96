package register

// A member of an older release may be unable to read the value. It can still hold it, and vote. But as leader it would
// commit nothing, and Raft would keep it. So the others neither elect nor follow it, which to Raft is a lossy network.

import "go.etcd.io/raft/v3/raftpb"

// Formats tells which members can read a value. Under the zero Formats, all can.
type Formats struct {
	Newest uint32 // This node's server reads up to this one, and tells the others so.
	// Reads reports whether a member that has told of a format can read a value. One that has told of none has 0.
	Reads func(format uint32, value []byte) bool
}

// leadersMessages are those by which a member seeks or uses the lead.
var leadersMessages = []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}

// mayLead reports whether a member that has told of a format can read the newest value here. The caller holds n.mu.
func (n *Node) mayLead(format uint32) bool {
	return n.formats.Reads == nil || format >= n.formats.Newest || n.formats.Reads(format, n.record.GetTip().GetState().GetValue())
}
