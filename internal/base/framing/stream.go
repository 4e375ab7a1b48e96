// Package framing carries one gRPC stream over a connection of its own, without HTTP/2.
//
// A worker's session sends one small message and waits for one. Under HTTP/2
// each passes through two more goroutines on either side, which with thousands
// of connections costs more than everything else that a request needs. Here
// the messages, the port, TLS and the interceptors are the same, and only the
// framing differs: a type byte and a length before each. It is a shortcut, not
// a second contract: every server also offers the stream as plain gRPC.
package framing

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/base/sockets"
)

// preface is what each side sends first. HTTP/2 never starts with its first byte.
const preface = "\xc0ppice bare stream 1\r\n\r\n\r\n"

// The types of frame.
const (
	credential byte = 'a' // the client's first: its "authorization"
	message    byte = 'm'
	ending     byte = 's' // the server's last: a status
)

const (
	headerSize    = 5
	bufferSize    = 4 << 10
	maxCredential = 4 << 10
)

// Stream is a grpc.ClientStream and a grpc.ServerStream. As with those, one goroutine may send while another receives.
type Stream struct {
	ctx   context.Context
	conn  net.Conn
	in    *bufio.Reader
	out   []byte
	limit int
	check func([]byte, any) error // may be nil
	hold  func(bytes int64) error // See Server.Hold.
	held  int64                   // The last message is held until the next is asked for.

	socket *sockets.Conn // It is beneath conn, or nil.
}

func holdFreely(int64) error { return nil }

func newStream(ctx context.Context, conn net.Conn, limit int) *Stream {
	return &Stream{ctx: ctx, conn: conn, in: bufio.NewReaderSize(conn, bufferSize), limit: limit, hold: holdFreely}
}

// SendMsg sends a protobuf message. It waits while the other side does not read.
func (s *Stream) SendMsg(m any) error { return s.send(message, m) }

func (s *Stream) send(kind byte, m any) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(append(s.out[:0], kind, 0, 0, 0, 0), m.(proto.Message))
	if err != nil {
		return err
	}
	if cap(frame) <= bufferSize {
		s.out = frame
	}
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-headerSize))
	_, err = s.conn.Write(frame)
	return err
}

// RecvMsg receives a protobuf message, or returns the status that ended the stream.
func (s *Stream) RecvMsg(m any) error {
	kind, body, err := s.receive(s.limit)
	switch {
	case err != nil:
		return err
	case kind == message:
		if s.check != nil {
			if err := s.check(body, m); err != nil {
				return status.Error(codes.ResourceExhausted, err.Error())
			}
		}
		return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, m.(proto.Message)) // See api.Decode.
	case kind == ending:
		var st spb.Status
		if proto.Unmarshal(body, &st) == nil && st.GetCode() != int32(codes.OK) {
			return status.ErrorProto(&st)
		}
		return io.EOF
	}
	return status.Errorf(codes.InvalidArgument, "a frame of unknown type %d", kind)
}

// receive returns a frame, whose body is good until the next call.
func (s *Stream) receive(limit int) (kind byte, body []byte, err error) {
	if s.held > 0 {
		_ = s.hold(-s.held) // Giving back never fails.
		s.held = 0
	}
	header, err := s.peekHeader()
	if err != nil {
		return 0, nil, broken(err)
	}
	kind, size := header[0], int64(binary.BigEndian.Uint32(header[1:]))
	if size > int64(limit) {
		return 0, nil, status.Errorf(codes.ResourceExhausted, "a message of %d bytes is over the limit of %d", size, limit)
	}
	_, _ = s.in.Discard(headerSize) // they are buffered
	if size <= bufferSize {
		body, err = s.in.Peek(int(size))
		_, _ = s.in.Discard(len(body))
		return kind, body, broken(err)
	}
	if err := s.hold(size); err != nil {
		return 0, nil, err
	}
	s.held = size
	body, err = io.ReadAll(io.LimitReader(s.in, size))
	if err == nil && int64(len(body)) < size {
		err = io.ErrUnexpectedEOF
	}
	return kind, body, broken(err)
}

// peekHeader waits for the next frame, unless the socket has been adopted.
func (s *Stream) peekHeader() ([]byte, error) {
	if s.socket != nil {
		s.socket.NoWait = true
		defer func() { s.socket.NoWait = false }()
	}
	return s.in.Peek(headerSize)
}

type socketKey struct{}

// Socket returns the socket of the framed stream that a server handles with this context, or nil.
// Once that is adopted, RecvMsg fails with sockets.ErrNoInput if no message has begun to arrive.
func Socket(ctx context.Context) *sockets.Conn {
	socket, _ := ctx.Value(socketKey{}).(*sockets.Conn)
	return socket
}

func broken(err error) error {
	if err == nil || errors.Is(err, sockets.ErrNoInput) || errors.Is(err, io.EOF) {
		return err
	}
	return status.Error(codes.Unavailable, err.Error())
}

// Context returns the context that the stream ends with.
func (s *Stream) Context() context.Context { return s.ctx }

// The rest of gRPC's interfaces concerns metadata and half-closing, which a framed stream does without.

func (*Stream) Header() (metadata.MD, error) { return nil, nil }
func (*Stream) Trailer() metadata.MD         { return nil }
func (*Stream) SetHeader(metadata.MD) error  { return errors.ErrUnsupported }
func (*Stream) SendHeader(metadata.MD) error { return errors.ErrUnsupported }
func (*Stream) SetTrailer(metadata.MD)       {}
func (*Stream) CloseSend() error             { return errors.ErrUnsupported }
