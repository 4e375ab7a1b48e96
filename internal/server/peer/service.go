package peer

import (
	"context"
	"slices"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/sendqueue"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// Service answers other servers.
type Service struct {
	UnimplementedPeerServer
	ServerList *ServerList
	// Parts returns this server's block store and committer, or an error before it has them.
	Parts func() (*blockstore.Store, *commit.Committer, error)
	// ReadClock and InspectStore answer Time and Inspect.
	ReadClock    func() *ClockReading
	InspectStore func(context.Context, *InspectRequest) (*Inspection, error)
}

// Time implements PeerServer.
func (s Service) Time(context.Context, *TimeRequest) (*ClockReading, error) {
	return s.ReadClock(), nil
}

// Inspect implements PeerServer.
func (s Service) Inspect(ctx context.Context, req *InspectRequest) (*Inspection, error) {
	return s.InspectStore(ctx, req)
}

func (s Service) parts(ctx context.Context) (*blockstore.Store, *commit.Committer, error) {
	d, c, err := s.Parts()
	if err == nil && !slices.Contains(metadata.ValueFromIncomingContext(ctx, treeHeader), string(d.Layout)) {
		err = api.Errorf(api.Code_DENIED, "", "this server has another tree")
	}
	return d, c, err
}

// Forward implements PeerServer.
func (s Service) Forward(stream Peer_ForwardServer) error {
	_, committer, err := s.parts(stream.Context())
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	out := sendqueue.New(func(r *api.Response) int { return proto.Size(r) })
	out.Put()
	go func() {
		for {
			frame, err := stream.Recv()
			if err != nil {
				end(err)
				return
			}
			for _, req := range frame.GetRequests() {
				answer := func(outcome *api.Outcome) {
					out.Put(&api.Response{Id: req.GetId(), Response: &api.Response_Outcome{Outcome: outcome}})
				}
				// The sender has checked it, but it may run another release, and the committer trusts what it is given.
				if err := check(req); err != nil {
					answer(&api.Outcome{Error: err})
				} else {
					committer.Submit(req, answer)
				}
			}
		}
	}()
	return out.Drain(ctx, func(frame []*api.Response) error { return stream.Send(&api.Responses{Responses: frame}) })
}

func check(req *commit.Request) *api.Error {
	if req.ForLeases() {
		return nil // It is for the table of read leases, which takes any.
	}
	return commit.Check(req.GetWrite())
}

// Feed implements PeerServer.
func (s Service) Feed(req *FeedRequest, stream Peer_FeedServer) error {
	d, _, err := s.parts(stream.Context())
	if err != nil {
		return err
	}
	return d.Feed(stream.Context(), func(f blockstore.Fresh) error {
		if (f.ID.Kind == block.Commit) != req.GetCommits() {
			return nil
		}
		return stream.Send(&Pack{Id: f.ID.Append(nil), Data: f.Pack, BaseBlocks: f.BaseBlocks})
	})
}

// Attend implements PeerServer.
func (s Service) Attend(ctx context.Context, report *Attendance) (*Servers, error) {
	if _, _, err := s.parts(ctx); err != nil {
		return nil, err
	}
	s.ServerList.hear(report)
	return &Servers{Addresses: *s.ServerList.Servers()}, nil
}

// Ask implements PeerServer.
func (s Service) Ask(ctx context.Context, req *Want) (*Pack, error) {
	d, _, err := s.parts(ctx)
	if err != nil {
		return nil, err
	}
	// What does not decode names nothing that we have.
	want := blockstore.Want{Pack: block.DecodePackID(codec.NewReader(string(req.GetPack())))}
	if len(req.GetRef()) > 0 {
		want.Ref = new(block.Ref)
		want.Ref.Decode(codec.NewReader(string(req.GetRef())))
	}
	return &Pack{Data: d.Offer(want)}, nil
}
