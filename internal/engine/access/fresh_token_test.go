package access_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
)

// lateStream holds back each message that it receives.
type lateStream struct{ grpc.ClientStream }

func (s lateStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	time.Sleep(200 * time.Millisecond)
	return err
}

// A server that has not replayed a token's commit yet must look the token up, and answer. It must not
// wait for the whole message while the lobby waits for the token, and then drop the connection.
func TestALargeFirstCallWithANewTokenIsAnswered(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	late := grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, desc, cc, method, options...)
		return lateStream{stream}, err
	})
	// A new server is set up like the first.
	l.cluster.Configure(0, func(_ int, cfg *server.NodeConfig) {
		cfg.Dial = server.Dialer(append(l.cluster.Keys.DialOptions(), late)...)
	})
	lagging := l.cluster.AddFollower()
	l.cluster.Await(lagging, (*api.ServerStatus).GetReady)

	request := &api.SignUploadRequest{}
	for range 10_000 {
		request.Chunks = append(request.Chunks, &api.Chunk{Sha256: make([]byte, 32), Size: 1})
	}
	for range 5 {
		conn, err := l.cluster.Config(l.credential("w:/a", 0).Bearer()).Connect(l.cluster.Addresses[lagging])
		l.ok(err)
		err = conn.Invoke(l.Context(), api.Tree_SignUpload_FullMethodName, request, new(emptypb.Empty))
		conn.Close()
		// Any answer will do, even "try again".
		for _, broken := range []string{"connection reset", "broken pipe", "EOF", "transport is closing", "closed network connection"} {
			if err != nil && strings.Contains(err.Error(), broken) {
				l.Fatalf("the server dropped the connection of a valid token: %v", err)
			}
		}
	}
}
