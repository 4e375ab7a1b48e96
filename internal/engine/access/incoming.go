package access

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// Incoming stands in for a client's message while that is decoded, so that the decoder can
// charge the connection's token first. A message can take fifty times its bytes once it is decoded.
type Incoming struct {
	proto.Message
	ctx     context.Context // It is that of the call.
	refusal error           // If it is set, the message has not been decoded, whatever the decoder returns.

	held atomic.Int64 // These bytes of the decoded message are given back when the server is done with it.
	wire atomic.Int64 // So are these, which gRPC received.
}

// Charge is told the size of the message on the wire, and how much more it will take once decoded.
// If it fails, the message must not be decoded.
func (in *Incoming) Charge(wire, decoded int) error {
	if grpc.ServerTransportStreamFromContext(in.ctx) != nil { // A framed stream gives back what it received by itself.
		const prefix = 5
		in.wire.Add(int64(prefix + wire))
	}
	if decoded == 0 {
		return nil
	}
	in.refusal = Hold(localAddress(in.ctx), int64(decoded))
	if in.refusal == nil {
		in.held.Add(int64(decoded))
	}
	return in.refusal
}

// receive has decode fill in m by way of in.
func (in *Incoming) receive(m any, decode func(any) error) error {
	in.Message = m.(proto.Message)
	err := decode(in)
	in.Message = nil
	return cmp.Or(in.refusal, err)
}

func (in *Incoming) release() {
	held := in.held.Swap(0)
	if held > 0 {
		_ = Hold(localAddress(in.ctx), -held) // Giving back never fails.
	}
	wire := in.wire.Swap(0)
	if wire > 0 {
		connectionAt(localAddress(in.ctx)).taken(wire)
	}
}

// Registrar makes the requests of the unary methods that are registered through it Incoming.
// No interceptor can do that, since gRPC decodes those requests first.
type Registrar struct{ grpc.ServiceRegistrar }

// RegisterService implements grpc.ServiceRegistrar.
func (r Registrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	charged := *service
	charged.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		charged.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
			in := &Incoming{ctx: ctx}
			defer in.release()
			return method.Handler(server, ctx, func(m any) error { return in.receive(m, decode) }, next)
		}
	}
	r.ServiceRegistrar.RegisterService(&charged, implementation)
}
