package register

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

// service is a node as gRPC sees it.
type service struct {
	pb.UnimplementedRegisterServer
	node *Node
}

// refusal keeps clear of codes.Unavailable, which callers take for a bad connection.
func refusal(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.FailedPrecondition, err.Error())
}

func (s service) Read(ctx context.Context, _ *pb.Empty) (*pb.View, error) {
	state, err := s.node.read(ctx)
	if err != nil {
		return nil, refusal(err)
	}
	view, _ := s.view()
	view.State = stateWith(state, nil)
	return view, nil
}

func (s service) Canvass(stream pb.Register_CanvassServer) error {
	for s.node.alive.Err() == nil {
		question, err := stream.Recv()
		if err != nil {
			return err
		}
		s.node.mu.Lock()
		standing := s.node.standing()
		s.node.mu.Unlock()
		standing.Question = question.GetNumber()
		if err := stream.Send(standing); err != nil {
			return err
		}
	}
	return refusal(errClosed)
}

func (s service) ReadCarried(ctx context.Context, _ *pb.Empty) (*pb.State, error) {
	state, err := s.node.read(ctx)
	return state, refusal(err)
}

func (s service) Propose(ctx context.Context, swap *pb.Command) (*pb.Result, error) {
	cargo := Cargo{Drop: int(swap.GetDrop()), Add: swap.GetAdd(), Checked: swap.GetChecked()}
	command, err := cargo.command(swap.GetOld(), swap.GetNext())
	if err != nil {
		return resultOf(err), nil
	}
	return resultOf(s.node.propose(ctx, command)), nil
}

func (s service) Watch(_ *pb.Empty, stream pb.Register_WatchServer) error {
	for {
		view, changed := s.view()
		if err := stream.Send(view); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(s.node.clock.ticks(retryTicks)):
		case <-stream.Context().Done():
			return nil
		case <-s.node.alive.Done():
			return refusal(errClosed)
		}
	}
}

func (s service) view() (*pb.View, <-chan struct{}) {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.view(n.known), n.changed.next()
}

func (s service) Change(ctx context.Context, request *pb.ChangeRequest) (*pb.Result, error) {
	return resultOf(s.node.change(ctx, request)), nil
}

func (s service) Describe(context.Context, *pb.Empty) (*pb.Report, error) {
	s.node.mu.Lock()
	retired := s.node.retired
	s.node.mu.Unlock()
	if retired || s.node.alive.Err() != nil {
		return nil, refusal(errClosed)
	}
	report := s.node.describe()
	report.Record = recordWith(report.GetRecord(), nil)
	return report, nil
}

func (s service) Ping(context.Context, *pb.Empty) (*pb.Speed, error) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	return s.node.speed.describe(), nil
}

func (s service) Found(ctx context.Context, record *pb.Record) (*pb.Empty, error) {
	return &pb.Empty{}, refusal(s.node.found(ctx, record))
}

func (s service) Promise(ctx context.Context, ballot *pb.Ballot) (*pb.Report, error) {
	if err := s.node.promise(ctx, ballot); err != nil {
		return nil, refusal(err)
	}
	return s.node.describe(), nil
}

func (s service) Install(_ context.Context, configuration *pb.Configuration) (*pb.Empty, error) {
	return &pb.Empty{}, refusal(s.node.join(configuration))
}

func (s service) Deposit(_ context.Context, final *pb.FinalRecord) (*pb.Empty, error) {
	return &pb.Empty{}, refusal(s.node.hold(final))
}

func (s service) Reclaim(ctx context.Context, request *pb.ReclaimRequest) (*pb.FinalRecord, error) {
	final, err := s.node.release(ctx, request)
	return final, refusal(err)
}

func (s service) Void(_ context.Context, request *pb.VoidRequest) (*pb.Empty, error) {
	s.node.void(request)
	return &pb.Empty{}, nil
}

func (s service) Vouch(ctx context.Context, request *pb.VouchRequest) (*pb.Result, error) {
	return resultOf(s.node.vouch(ctx, request.GetStopped())), nil
}

func (s service) Deliver(stream pb.Register_DeliverServer) error {
	// Only returning interrupts Recv, and a server's graceful stop waits for that.
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		s.node.listen(stream.Recv)
	}()
	select {
	case <-ended:
		return stream.SendAndClose(&pb.Empty{})
	case <-s.node.alive.Done():
		return refusal(errClosed)
	}
}
