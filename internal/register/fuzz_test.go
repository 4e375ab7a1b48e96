package register

import (
	"context"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

var three = []string{"a", "b", "c"}

// fixedDisk holds a record and takes no other.
type fixedDisk []byte

func (d fixedDisk) Load() ([]byte, [][]byte, error) { return d, nil, nil }
func (fixedDisk) Save([]byte, ...[]byte) error      { return nil }
func (fixedDisk) Close() error                      { return nil }

// openAlone opens node "a", in incarnation 1, where it can reach nobody.
func openAlone(t *testing.T, record []byte) *Node {
	n, err := Open(Config{Disk: fixedDisk(record), Address: "a", Dial: func(string) (Conn, error) { return nil, errClosed }})
	must(err)
	n.incarnation = 1
	t.Cleanup(func() { must(n.Close()) })
	return n
}

func someRecord() []byte {
	return encode(&pb.Record{Identity: "i", Promised: 1, Tip: &pb.Tip{Members: three, State: &pb.State{}}})
}

func someConfiguration() *pb.Configuration {
	return &pb.Configuration{Id: 9, Ballot: 1, Members: three, Incarnations: []uint64{1, 2, 3}, State: &pb.State{}, First: "a"}
}

func FuzzRecord(f *testing.F) {
	f.Add(someRecord())
	f.Fuzz(func(t *testing.T, data []byte) {
		r := roll{"a": openAlone(t, data).describe()}
		if r.status().Waiting == "" {
			t.Fatal("a node that has only read its disk takes itself to be at work")
		}
	})
}

// FuzzRequests gives a node each kind of request that another may send.
func FuzzRequests(f *testing.F) {
	f.Add(someRecord())
	f.Add(encode(someConfiguration()))
	f.Add(encode(&pb.Ballot{Identity: "i", Number: 2}))
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	f.Fuzz(func(t *testing.T, data []byte) {
		blank, member := service{node: openAlone(t, nil)}, service{node: openAlone(t, someRecord())}
		call(ctx, data, blank.Found)
		call(ctx, data, member.Install)
		call(ctx, data, member.Propose)
		call(ctx, data, member.Change)
		call(ctx, data, member.Promise)
		for _, s := range []service{blank, member} {
			if _, err := decodeRecord(encode(s.node.describe().GetRecord())); err != nil {
				t.Fatalf("the node would save a record that it cannot load: %v", err)
			}
		}
	})
}

func call[M any, P interface {
	*M
	proto.Message
}, R any](ctx context.Context, data []byte, method func(context.Context, P) (R, error)) {
	if request := P(new(M)); proto.Unmarshal(data, request) == nil {
		_, _ = method(ctx, request)
	}
}

// FuzzAnswers gives a coordinator a report, and a Remote a view.
func FuzzAnswers(f *testing.F) {
	f.Add(encode(&pb.Report{Trusted: true, Record: &pb.Record{Tip: &pb.Tip{Members: three, State: &pb.State{}}}}))
	f.Add(encode(&pb.View{Identity: "i", State: &pb.State{}, Ballot: 1, Members: three, Leader: "a"}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if report := new(pb.Report); proto.Unmarshal(data, report) == nil {
			r := roll{"a": report, "b": report}
			if r.status(); r.suffices() && r.stranded() {
				r.configuration(&pb.Ballot{Number: r.nextBallot()}, r.newest())
			}
		}
		if view := new(pb.View); proto.Unmarshal(data, view) == nil {
			r := NewRemote(RemoteConfig{Peers: three, Dial: func(string) (Conn, error) { return nil, errClosed }})
			r.hear("a", view)
			must(r.Close())
		}
	})
}

func FuzzRaftMessage(f *testing.F) {
	from, to, term := new(uint64(2)), new(uint64(1)), new(uint64(2))
	f.Add(encode(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: from, To: to, Term: term, Commit: new(uint64(99))}))
	f.Add(encode(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: from, To: to, Term: term, Index: to, LogTerm: to, Commit: term,
		Entries: []*raftpb.Entry{{Term: term, Index: term, Data: encode(&pb.Command{Id: 1, Next: []byte("1")})}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		n, m := openAlone(t, someRecord()), new(raftpb.Message)
		must(n.join(someConfiguration()))
		if proto.Unmarshal(data, m) == nil {
			n.receive(someConfiguration().GetId(), 0, m)
			n.update(func() {})
		}
	})
}
