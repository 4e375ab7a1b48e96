//go:build linux

package onefile

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
	"github.com/coppicefs/coppice/internal/server"
)

const serverAddress = "server"

// world is one server, and the network that leads to it.
type world struct {
	network *registertest.Network
	disk    *registertest.Disk
	store   *fakestore.InProcess
	history time.Duration // It is 0 for the default.
	host    *registertest.Host
	tasks   sync.WaitGroup
}

// start founds an empty tree.
func (w *world) start(ctx context.Context) error {
	w.network, w.disk = registertest.NewNetwork(1), registertest.NewDisk(1)
	w.network.SetDistance(serverAddress, -time.Second) // Every message is due at once, and not at a random time.
	w.store = fakestore.NewInProcess(fakestore.Faults{}, 1)
	if err := w.boot(); err != nil {
		return err
	}
	return server.InitWith(ctx, w.host.Dial, []string{serverAddress}, server.InitOptions{})
}

func (w *world) boot() error {
	host, peers := w.network.Start(serverAddress), []string{serverAddress}
	w.host = host
	member, err := register.Open(register.Config{
		Disk: w.disk.Mount(host.Context()), Memory: w.disk.Memory(host.Context()),
		Address: serverAddress, Peers: peers, Dial: host.Dial,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	s := server.New(server.Config{
		Address: serverAddress, Peers: peers, Dial: host.Dial, Register: member,
		Store: w.store, History: w.history, CacheBytes: 1 << 20,
		Commit: commit.Options{Cadence: time.Millisecond, CheckpointEvery: w.history / 4},
	})
	member.Attach(host)
	s.Attach(host)
	// If either stops early, the story's calls fail.
	w.tasks.Go(func() { _ = member.Run(host.Context()) })
	w.tasks.Go(func() { _ = s.Run(host.Context()) })
	return nil
}

func (w *world) restart() error {
	w.host.Kill()
	w.tasks.Wait()
	return w.boot()
}

func (w *world) stop() {
	w.network.Close()
	w.tasks.Wait()
}

// link is one client's way to the server.
type link struct {
	network *registertest.Network
	address string
	conn    register.Conn
	isCut   atomic.Bool
	// If afterLoss is set, the answer to the next save is lost, and it is called.
	afterLoss atomic.Pointer[func()]
}

func (w *world) connect(ctx context.Context, address string, timeout time.Duration) (*client.Client, *link, error) {
	conn, err := w.network.Start(address).Dial(serverAddress)
	if err != nil {
		return nil, nil, err
	}
	l := &link{network: w.network, address: address, conn: conn}
	c, err := client.Dial(ctx, client.Config{
		Servers: []string{serverAddress}, NoDiscovery: true, Timeout: timeout,
		DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(l.invoke), grpc.WithStreamInterceptor(l.newStream)},
	})
	return c, l, err
}

func (l *link) cut() {
	l.isCut.Store(true)
	l.network.Separate(l.address, serverAddress)
}

func (l *link) mend() {
	l.isCut.Store(false)
	l.network.Mend(l.address, serverAddress)
	l.network.Mend(serverAddress, l.address)
}

func (l *link) invoke(
	ctx context.Context, method string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption,
) error {
	return l.conn.Invoke(ctx, method, request, reply)
}

func (l *link) newStream(
	ctx context.Context, desc *grpc.StreamDesc, _ *grpc.ClientConn, method string, _ grpc.Streamer, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := l.conn.NewStream(ctx, desc, method)
	return &lossyStream{ClientStream: stream, link: l}, err
}

// lossyStream breaks in place of an answer that is to be lost.
type lossyStream struct {
	grpc.ClientStream
	link  *link
	saves sync.Map // Its keys are the ids of requests.
}

func (s *lossyStream) SendMsg(message any) error {
	requests, _ := message.(*api.Requests)
	for _, r := range requests.GetRequests() {
		if slices.ContainsFunc(r.GetWrite().GetOps(), func(op *api.Op) bool { return op.GetPatch() != nil }) {
			s.saves.Store(r.Id, nil)
		}
	}
	return s.ClientStream.SendMsg(message)
}

func (s *lossyStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	responses, _ := message.(*api.Responses)
	for _, r := range responses.GetResponses() {
		if _, isSave := s.saves.Load(r.Id); !isSave {
			continue
		}
		if after := s.link.afterLoss.Swap(nil); after != nil {
			(*after)()
			return status.Error(codes.Unavailable, "the connection broke")
		}
	}
	return nil
}
