package register

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// linkQueue bounds the messages waiting for one member. Raft repeats what is dropped.
const linkQueue = 256

// link is the stream of Raft messages to one member. It outlasts groups, so
// that its end tells the receiver that something is wrong with the sender.
type link struct {
	queue chan *pb.Envelope
	close context.CancelFunc
}

// relink keeps a link to each other member, and to nobody else.
func (n *Node) relink(members []string) {
	n.canvass.keep(members)
	for address, l := range n.links {
		if !slices.Contains(members, address) {
			l.close()
			delete(n.links, address)
		}
	}
	for _, address := range without(members, n.address) {
		if n.links[address] == nil {
			ctx, cancel := context.WithCancel(n.alive)
			l := &link{queue: make(chan *pb.Envelope, linkQueue), close: cancel}
			n.links[address] = l
			n.spawn(func(context.Context) { l.run(ctx, n.peers.client(address), n.clock) })
		}
	}
}

func (n *Node) send(messages ...*raftpb.Message) {
	for _, m := range messages {
		if l := n.links[n.group.address(m.GetTo())]; l != nil {
			select {
			case l.queue <- &pb.Envelope{Group: n.group.configuration.GetId(), Message: encode(m), Format: n.formats.Newest}:
			default:
			}
		}
	}
}

func (l *link) run(ctx context.Context, to pb.RegisterClient, c clock) {
	var unsent *pb.Envelope
	for failures := 0; ctx.Err() == nil; {
		var sent bool
		if unsent, sent = l.stream(ctx, to, unsent); sent {
			failures = 0
		}
		// An idle stream is found dead only by sending on it, and so is the
		// connection beneath. That message may be a vote: try it again at once.
		if failures++; failures > 2 {
			unsent = nil
			for len(l.queue) > 0 {
				<-l.queue
			}
			c.sleep(ctx, heartbeatTicks)
		}
	}
}

// stream sends messages, beginning with next if there is one, until that fails.
// It returns the message left over, and whether any was sent.
func (l *link) stream(ctx context.Context, to pb.RegisterClient, next *pb.Envelope) (unsent *pb.Envelope, sent bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := to.Deliver(ctx)
	if err != nil {
		return next, false
	}
	for {
		if next != nil {
			if stream.Send(next) != nil {
				return next, sent
			}
			sent = true
		}
		select {
		case next = <-l.queue:
		case <-ctx.Done():
			return nil, sent
		}
	}
}

// listen takes messages from one link until it ends, and then tells the group.
func (n *Node) listen(receive func() (*pb.Envelope, error)) {
	var group, sender uint64
	for {
		envelope, err := receive()
		m := new(raftpb.Message)
		if err != nil || proto.Unmarshal(envelope.GetMessage(), m) != nil {
			break
		}
		group, sender = envelope.GetGroup(), m.GetFrom()
		n.receive(group, envelope.GetFormat(), m)
	}
	n.update(func() {
		if n.inGroup(group) {
			n.tick(1)
			n.group.lost(sender)
		}
	})
}

func (n *Node) inGroup(id uint64) bool { return n.group != nil && n.group.configuration.GetId() == id }

// receive hands a message to the group. Raft panics at one that makes no sense;
// that costs this node its place in the group, but does not end the process.
func (n *Node) receive(group uint64, format uint32, m *raftpb.Message) {
	defer func() {
		if cause := recover(); cause != nil {
			n.logger.Error("register: leaving the group after an impossible message", "cause", cause)
			n.update(n.leave)
		}
	}()
	n.update(func() {
		if !n.inGroup(group) || !n.mayLead(format) && slices.Contains(leadersMessages, m.GetType()) {
			return
		}
		if m.GetType() == raftpb.MsgHeartbeat && n.group.address(m.GetFrom()) == n.leader {
			n.tick(heartbeatTicks + 1)
		}
		n.group.receive(m)
	})
}
