package framing

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/internal/base/sockets"
)

// ErrPlainOnly means that the other side speaks only ordinary gRPC, as a proxy would.
var ErrPlainOnly = errors.New("the server does not take framed streams")

// ErrNoPreface means that a server without TLS has not answered in time, so that it was sent no credential.
var ErrNoPreface = status.Error(codes.Unavailable, "it is silent, as one from before format 6 always is without TLS")

// busy is what a server sends in place of its part of a TLS handshake. It is as long as the header of a TLS record.
const busy = "busy\n"

// ErrBusy means that the server has too many new connections.
var ErrBusy = status.Error(codes.Unavailable, "it has too many new connections just now")

// TurnAway makes the Open of a client that has begun a TLS handshake fail with ErrBusy, which it returns.
func TurnAway(raw net.Conn) error {
	_, _ = io.WriteString(raw, busy) // The client may be gone.
	return ErrBusy
}

// turnedAway reports whether a TLS handshake has failed because of TurnAway.
func turnedAway(err error) bool {
	record, ok := errors.AsType[tls.RecordHeaderError](err)
	return ok && string(record.RecordHeader[:]) == busy
}

// Open connects a stream, which ends with ctx. No message may be over limit bytes.
func Open(ctx context.Context, address string, creds credentials.TransportCredentials, authorization string, limit int) (*Stream, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, broken(err)
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn, info, err := creds.ClientHandshake(ctx, address, announcing(ctx, sockets.Direct(raw)))
	if turnedAway(err) {
		return nil, ErrBusy
	}
	if err != nil {
		return nil, broken(err)
	}
	// Without TLS the credential waits until the server has answered in plain text. A client that has merely
	// forgotten its CA must not put its secret on the wire.
	hello := binary.BigEndian.AppendUint32(append([]byte(preface), credential), uint32(len(authorization)))
	hello = append(hello, authorization...)
	var heldBack []byte
	if info.AuthType() != "tls" && authorization != "" {
		hello, heldBack = hello[:len(preface)], hello[len(preface):]
	}
	if _, err := conn.Write(hello); err != nil {
		return nil, broken(err)
	}
	s := newStream(ctx, conn, limit)
	if !s.expect(preface) {
		_ = raw.Close()
		if heldBack != nil && ctx.Err() != nil {
			return nil, ErrNoPreface
		}
		return nil, cmp.Or(broken(ctx.Err()), ErrPlainOnly)
	}
	if heldBack == nil {
		return s, nil
	}
	if _, err := conn.Write(heldBack); err != nil {
		return nil, broken(err)
	}
	return s, nil
}

type answeredKey struct{}

// WhenAnswered returns a context for Open, which calls answered once the server has sent its first bytes.
func WhenAnswered(ctx context.Context, answered func()) context.Context {
	return context.WithValue(ctx, answeredKey{}, answered)
}

func announcing(ctx context.Context, raw net.Conn) net.Conn {
	answered, _ := ctx.Value(answeredKey{}).(func())
	return &announcer{raw, answered}
}

type announcer struct {
	net.Conn
	answered func() // It is nil once it has been called.
}

func (a *announcer) Read(b []byte) (int, error) {
	n, err := a.Conn.Read(b)
	if n > 0 && a.answered != nil {
		a.answered()
		a.answered = nil
	}
	return n, err
}

// expect stops at the first byte that differs, as no more may come.
func (s *Stream) expect(text string) bool {
	for i := range len(text) {
		if b, err := s.in.ReadByte(); err != nil || b != text[i] {
			return false
		}
	}
	return true
}

// Server is the transport credentials of a gRPC server that also takes framed streams.
type Server struct {
	credentials.TransportCredentials
	Lifetime context.Context // ends every stream
	Limit    int
	Check    func(encoded []byte, m any) error // if set, it sees each message before that is decoded
	Handle   func(grpc.ServerStream) error
	// Hold, if set, is told of the bytes of messages that a framed stream makes the server hold, and its error ends the connection.
	// The stream gives them back, as a negative number.
	Hold func(local net.Addr, bytes int64) error
	// Buffer is Hold for a connection of gRPC, where whoever takes a message has to give its bytes back.
	// Some are never taken, so it is also told the most that the calls still under way can have.
	Buffer func(local net.Addr, arrived, ceiling int64) error
	// Knocked, if set, is given each knock that comes without TLS. For the others, see KnockIn.
	Knocked func(Knock)
}

// ServerHandshake serves a framed stream to its end, and leaves any other connection to gRPC.
func (b Server) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	defer context.AfterFunc(b.Lifetime, func() { _ = raw.Close() })()
	conn, info, err := b.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	var first [1]byte
	if _, err := io.ReadFull(conn, first[:]); err != nil {
		return nil, nil, err
	}
	if first[0] == knockByte && b.Knocked != nil {
		return nil, nil, b.serveKnock(conn)
	}
	local := raw.LocalAddr()
	if first[0] != preface[0] {
		report := func(int64, int64) error { return nil }
		if b.Buffer != nil {
			report = func(arrived, ceiling int64) error { return b.Buffer(local, arrived, ceiling) }
		}
		return newMetered(&peeked{conn, first[:]}, report), info, nil
	}
	hold := holdFreely
	if b.Hold != nil {
		hold = func(bytes int64) error { return b.Hold(local, bytes) }
	}
	defer raw.Close()
	s := newStream(b.Lifetime, conn, b.Limit)
	s.hold = hold
	b.serve(s, sockets.Beneath(raw))
	return nil, nil, credentials.ErrConnDispatched
}

func (b Server) serve(s *Stream, socket *sockets.Conn) {
	if !s.expect(preface[1:]) {
		return
	}
	if _, err := io.WriteString(s.conn, preface); err != nil {
		return
	}
	kind, authorization, err := s.receive(maxCredential)
	if err != nil || kind != credential || s.conn.SetDeadline(time.Time{}) != nil {
		return
	}
	ctx, cancel := context.WithCancel(metadata.NewIncomingContext(s.ctx, metadata.Pairs("authorization", string(authorization))))
	defer cancel()
	s.ctx = peer.NewContext(ctx, &peer.Peer{Addr: s.conn.RemoteAddr(), LocalAddr: s.conn.LocalAddr()})
	s.ctx = context.WithValue(s.ctx, socketKey{}, socket)
	s.check, s.socket = b.Check, socket
	result := status.Convert(b.Handle(s)).Proto()
	if s.conn.SetWriteDeadline(time.Now().Add(time.Second)) == nil {
		_ = s.send(ending, result) // the client may be gone
	}
}

// peeked is a connection with what was read from it put back.
type peeked struct {
	net.Conn
	first []byte
}

func (p *peeked) Read(b []byte) (int, error) {
	if len(p.first) == 0 {
		return p.Conn.Read(b)
	}
	n := copy(b, p.first)
	p.first = p.first[n:]
	return n, nil
}
