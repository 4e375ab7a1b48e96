package peer

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/parallel"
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
	Steadiness *Steadiness
	// Parts returns this server's block store and committer, or an error before it has them.
	Parts func() (*blockstore.Store, *commit.Committer, error)
	// ReadClock and InspectStore answer Time and Inspect.
	ReadClock    func() *ClockReading
	InspectStore func(context.Context, *InspectRequest) (*Inspection, error)
	Touch        func(context.Context) error // It answers TouchStore.
}

// Time implements PeerServer.
func (s Service) Time(context.Context, *TimeRequest) (*ClockReading, error) {
	return s.ReadClock(), nil
}

// Inspect implements PeerServer.
func (s Service) Inspect(ctx context.Context, req *InspectRequest) (*Inspection, error) {
	return s.InspectStore(ctx, req)
}

// TouchStore implements PeerServer.
func (s Service) TouchStore(ctx context.Context, _ *TouchRequest) (*Touched, error) {
	if _, _, err := s.parts(ctx); err != nil {
		return nil, err
	}
	return new(Touched), s.Touch(ctx)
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
	out := sendqueue.New(answer.size)
	out.Put()
	go func() {
		for {
			frame, err := stream.Recv()
			if err != nil {
				end(err)
				return
			}
			parts := slices.Collect(slices.Chunk(frame.GetRequests(), requestsPerCore))
			parallel.Each(len(parts), maxDecoders, func(_, i int) {
				if err := submit(committer, parts[i], out); err != nil {
					end(err)
				}
			})
		}
	}()
	return out.Drain(ctx, func(frame []answer) error {
		answers := encodeAnswers(frame)
		answers.Head = committer.Confirmed().Encode()
		return stream.Send(answers)
	})
}

// A frame is decoded on a core for each requestsPerCore of its requests, up to maxDecoders.
const requestsPerCore, maxDecoders = 64, 8

// answer is the outcome of a forwarded request.
type answer struct {
	id      uint64
	outcome *api.Outcome
}

// size returns about how many bytes a takes in a frame.
func (a answer) size() int {
	if a.outcome.GetError() != nil || a.outcome.GetNotice() != nil {
		return proto.Size(a.outcome)
	}
	return 48 + len(a.outcome.ProtoReflect().GetUnknown())
}

func encodeAnswers(frame []answer) *Answers {
	size := 0
	for _, a := range frame {
		size += a.size()
	}
	data, room := make([]byte, 0, size), make([]Answer, len(frame))
	encoded := &Answers{Answers: make([]*Answer, len(frame))}
	for i, a := range frame {
		start := len(data)
		data, _ = proto.MarshalOptions{}.MarshalAppend(data, a.outcome) // It cannot fail.
		room[i].Id, room[i].Outcome = a.id, data[start:]
		encoded.Answers[i] = &room[i]
	}
	return encoded
}

func submit(committer *commit.Committer, requests [][]byte, out *sendqueue.Queue[answer]) error {
	var decoder requestDecoder
	for _, encoded := range requests {
		req, err := decoder.decode(encoded)
		if err != nil {
			return err
		}
		id := req.GetId()
		done := func(outcome *api.Outcome) { out.Put(answer{id, outcome}) }
		// The sender has checked it, but it may run another release, and the committer trusts what it is given.
		if err := check(req); err != nil {
			done(&api.Outcome{Error: err})
		} else {
			committer.Submit(req, done)
		}
	}
	return nil
}

func check(req *commit.Request) *api.Error {
	if req.ForLeases() {
		return nil // It has no write to check.
	}
	return commit.Check(req.GetWrite())
}

// Feed implements PeerServer.
func (s Service) Feed(req *FeedRequest, stream Peer_FeedServer) error {
	d, _, err := s.parts(stream.Context())
	if err != nil {
		return err
	}
	var ago time.Duration
	if req.GetCatchUp() {
		ago = FeedGap
	}
	have := map[block.PackID]bool{}
	for _, id := range req.GetHave() {
		have[block.DecodePackID(codec.NewReader(string(id)))] = true
	}
	return d.FeedFrom(stream.Context(), ago, func(f blockstore.Fresh) error {
		if (f.ID.Kind == block.Commit) != req.GetCommits() || have[f.ID] {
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
	return &Servers{Addresses: *s.ServerList.Servers(), Unsteady: s.ServerList.Unsteady()}, nil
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
