package cli_test

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAJobPassesOverAServerThatHasNoQuorum(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, servertest.RealTick)
	run := runner(t, strings.Join(c.Addresses, ","))
	c.Await(0, (*api.ServerStatus).GetReady)
	run(0, "", "member", "remove", "--force", c.Addresses[0])
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCommitter() == "" })
	run(0, "damaged  0", "fsck")
	store := c.Store.Config
	for range 5 { // A client begins with any of its servers.
		run(0, "copied", "backup", "--settle", "1ms", "s3://"+store.Bucket+"/vault",
			"--store-endpoint", store.Endpoints[0], "--store-access-key", store.AccessKey, "--store-secret-key", store.SecretKey)
	}
	run(0, "", "gc", "--pause")
}

func TestAJobStartsAgainElsewhereIfItsServerStops(t *testing.T) {
	t.Parallel()
	running := make(chan int, 1)
	var held atomic.Bool
	c := servertest.Start(t, 3, servertest.RealTick, func(i int, cfg *server.NodeConfig) {
		cfg.Collect.Every = -1
		cfg.Collect.AtPoint = func(ctx context.Context, _ gc.Point) {
			if !held.Swap(true) {
				running <- i
				<-ctx.Done()
			}
		}
	})
	cmd := exec.CommandContext(t.Context(), "coppice", "gc")
	cmd.Env = append(cmd.Environ(), "COPPICE_SERVER="+strings.Join(c.Addresses, ","))
	said := new(strings.Builder)
	cmd.Stderr = said
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	c.Kill(<-running)
	if err := cmd.Wait(); err != nil {
		t.Errorf("gc: %v: %s", err, said)
	}
}

// The server is well again by the time that it is asked, as after a stall in which a keepalive has run out.
func TestAJobStartsAgainIfItsConnectionBreaks(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, g := &droppingServer{Listener: listener}, grpc.NewServer()
	api.RegisterAdminServer(g, s)
	api.RegisterFsckServer(g, s)
	go g.Serve(s)
	defer g.Stop()
	runner(t, listener.Addr().String())(0, "", "fsck")
	if s.starts.Load() != 3 {
		t.Errorf("it was started %d times", s.starts.Load())
	}
}

// droppingServer breaks the connection of the first check, and is still busy with that at the second.
type droppingServer struct {
	api.UnimplementedAdminServer
	api.UnimplementedFsckServer
	net.Listener
	conns  sync.Map
	starts atomic.Int32
}

func (s *droppingServer) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err == nil {
		s.conns.Store(conn.RemoteAddr().String(), conn)
	}
	return conn, err
}

func (s *droppingServer) Status(context.Context, *api.StatusRequest) (*api.ServerStatus, error) {
	return &api.ServerStatus{Address: s.Addr().String(), Ready: true}, nil
}

func (s *droppingServer) Check(_ *api.CheckRequest, stream api.Fsck_CheckServer) error {
	switch s.starts.Add(1) {
	case 1:
		caller, _ := peer.FromContext(stream.Context())
		conn, _ := s.conns.Load(caller.Addr.String())
		return conn.(net.Conn).Close()
	case 2:
		return api.Errorf(api.Code_OVERLOADED, "", "this server is making a check already")
	}
	return nil
}
