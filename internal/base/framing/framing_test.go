package framing

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const testLimit = 1 << 20

// echo returns each message, until it gets "stop". Then it fails, with the caller's credential.
func echo(s grpc.ServerStream) error {
	for {
		var m wrapperspb.BytesValue
		if err := s.RecvMsg(&m); err != nil {
			return err
		}
		if string(m.GetValue()) == "stop" {
			return status.Error(codes.PermissionDenied, metadata.ValueFromIncomingContext(s.Context(), "authorization")[0])
		}
		if err := s.SendMsg(&m); err != nil {
			return err
		}
	}
}

func listen(t *testing.T, options ...grpc.ServerOption) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := grpc.NewServer(options...)
	grpc_health_v1.RegisterHealthServer(g, health.NewServer())
	go g.Serve(l)
	t.Cleanup(g.Stop)
	return l.Addr().String()
}

func serveEcho(t *testing.T) string {
	return listen(t, grpc.Creds(Server{insecure.NewCredentials(), t.Context(), testLimit, nil, echo, nil, nil, nil}))
}

func open(t *testing.T, address string) *Stream {
	s, err := Open(t.Context(), address, insecure.NewCredentials(), "a secret", 2*testLimit)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestMessagesOfEverySizeAndThenTheStatus(t *testing.T) {
	s := open(t, serveEcho(t))
	var got wrapperspb.BytesValue
	for _, size := range []int{0, 1, bufferSize - 4, bufferSize - 3, bufferSize - 2, bufferSize, 300_000, 7} {
		sent := bytes.Repeat([]byte{byte(size)}, size)
		if err := errors.Join(s.SendMsg(wrapperspb.Bytes(sent)), s.RecvMsg(&got)); err != nil || !bytes.Equal(got.GetValue(), sent) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got.GetValue()), err)
		}
	}
	s.SendMsg(wrapperspb.Bytes([]byte("stop")))
	if st := status.Convert(s.RecvMsg(&got)); st.Code() != codes.PermissionDenied || st.Message() != "a secret" {
		t.Errorf("the stream ended with %v", st)
	}
}

func TestAMessageOverTheLimitIsNotRead(t *testing.T) {
	s := open(t, serveEcho(t))
	s.conn.Write([]byte{message, 0x7f, 0xff, 0xff, 0xff})
	if err := s.RecvMsg(new(wrapperspb.BytesValue)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestPlainCallsShareThePort(t *testing.T) {
	conn, err := grpc.NewClient(serveEcho(t), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}

func TestAPlainServerIsKnownForOne(t *testing.T) {
	if _, err := Open(t.Context(), listen(t), insecure.NewCredentials(), "", testLimit); !errors.Is(err, ErrPlainOnly) {
		t.Errorf("got %v", err)
	}
}

func FuzzServer(f *testing.F) {
	f.Add([]byte(preface + "a\x00\x00\x00\x01xm\x00\x00\x00\x03\x0a\x01ym\x00\x00\x00\x06\x0a\x04stop"))
	f.Add([]byte("PRI * HTTP/2.0"))
	f.Fuzz(func(_ *testing.T, sent []byte) {
		near, far := net.Pipe()
		go io.Copy(io.Discard, near)
		go func() {
			near.Write(sent)
			near.Close()
		}()
		Server{insecure.NewCredentials(), context.Background(), testLimit, nil, echo, nil, nil, nil}.ServerHandshake(far)
		far.Close()
	})
}

// A server with TLS cannot make sense of a client that has forgotten its CA, and hangs up.
func TestNoCredentialIsSentInPlainTextUntilTheServerHasAnswered(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	heard := make(chan []byte)
	go func() {
		defer close(heard)
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		conn.(*net.TCPConn).CloseWrite()
		sent, _ := io.ReadAll(conn)
		heard <- sent
	}()
	_, err = Open(t.Context(), l.Addr().String(), insecure.NewCredentials(), "a secret", testLimit)
	if sent := <-heard; err == nil || string(sent) != preface {
		t.Errorf("the client sent %q, and ended with %v", sent, err)
	}
}
