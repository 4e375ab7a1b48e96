package client

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

// With COPPICE_SERVE_CHUNKS set, a writer keeps its fresh chunks and serves them itself, in plain text.
// The server that would have held a copy gets only the writer's address and a secret. It checks a reader's
// grant, signs the same range with that secret, and sends the reader on.
var serveChunks = os.Getenv("COPPICE_SERVE_CHUNKS") != ""

const (
	servedBytes = 3 << 30
	servedFor   = 30 * time.Second
)

// served is this process's fresh chunks.
var served chunkServer

type chunkServer struct {
	api.UnimplementedCopiesServer

	mu      sync.Mutex
	address string // It is empty until the first chunk.
	secret  []byte
	chunks  []servedChunk // The oldest is first.
	bytes   int
}

type servedChunk struct {
	key         string
	data, index []byte
	added       time.Time
}

// offer keeps a chunk, and tells the holder where it is.
func (s *chunkServer) offer(ctx context.Context, holder api.CopiesClient, grant *api.CopyGrant, data, index []byte) error {
	referral, err := s.add(grant, data, index)
	if err != nil {
		return err
	}
	stream, err := holder.PutCopy(ctx)
	if err != nil {
		return err
	}
	if err := stream.Send(&api.CopyFrame{Grant: grant, Referral: referral}); err != nil {
		return err
	}
	_, err = stream.CloseAndRecv()
	return err
}

func (s *chunkServer) add(grant *api.CopyGrant, data, index []byte) (*api.CopyGrant, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.address == "" {
		if err := s.listen(grant.GetServer()); err != nil {
			return nil, err
		}
	}
	s.chunks = append(s.chunks, servedChunk{grant.GetKey(), data, index, time.Now()})
	s.bytes += len(data)
	for s.bytes > servedBytes || time.Since(s.chunks[0].added) > servedFor {
		s.bytes -= len(s.chunks[0].data)
		s.chunks = slices.Delete(s.chunks, 0, 1)
	}
	return &api.CopyGrant{Server: s.address, Signature: s.secret}, nil
}

// listen takes a port on the interface that leads to a server.
func (s *chunkServer) listen(server string) error {
	route, err := net.Dial("udp", server)
	if err != nil {
		return err
	}
	defer route.Close()
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
	if err != nil {
		return err
	}
	s.address = l.Addr().String()
	s.secret = []byte(rand.Text())
	g := grpc.NewServer()
	api.RegisterCopiesServer(g, s)
	go func() { _ = g.Serve(l) }() // It lasts as long as the process.
	return nil
}

// GetCopy implements api.CopiesServer.
func (s *chunkServer) GetCopy(grant *api.CopyGrant, stream api.Copies_GetCopyServer) error {
	s.mu.Lock()
	signature := grant.SignWith(s.secret)
	var chunk servedChunk
	if i := slices.IndexFunc(s.chunks, func(c servedChunk) bool { return c.key == grant.GetKey() }); i >= 0 {
		chunk = s.chunks[i]
	}
	s.mu.Unlock()
	if !hmac.Equal(grant.GetSignature(), signature) {
		return api.Errorf(ErrDenied, "", "no server has signed that")
	}
	skip, left := grant.GetOffset(), grant.GetSize()
	for _, bytes := range [][]byte{chunk.data, chunk.index} {
		skipped := min(skip, uint64(len(bytes)))
		skip -= skipped
		bytes = bytes[skipped:]
		bytes = bytes[:min(left, uint64(len(bytes)))]
		left -= uint64(len(bytes))
		for frame := range slices.Chunk(bytes, api.CopyFrameSize) {
			if err := stream.Send(&api.CopyFrame{Data: frame}); err != nil {
				return err
			}
		}
	}
	return nil
}

// writers holds a connection to each writer that a server has referred to, by address.
var writers sync.Map

func followReferral(ctx context.Context, referral *api.CopyGrant, t transfer) ([]byte, error) {
	conn, found := writers.Load(referral.GetServer())
	if !found {
		dialed, err := Config{}.connect(referral.GetServer(), bulkOptions...)
		if err != nil {
			return nil, err
		}
		conn, _ = writers.LoadOrStore(referral.GetServer(), dialed)
	}
	t.signed = &api.SignedRequest{Copy: referral}
	return receiveCopy(ctx, api.NewCopiesClient(conn.(*grpc.ClientConn)), t)
}
