package cli_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/internal/register/registerpb"
	"github.com/coppicefs/coppice/internal/server/peer"
)

// muteFounder is a blank member that takes its first record, and does not answer.
type muteFounder struct {
	peer.UnimplementedPeerServer
	registerpb.UnimplementedRegisterServer
	address string
	founded context.CancelFunc
}

func (muteFounder) Inspect(context.Context, *peer.InspectRequest) (*peer.Inspection, error) {
	return new(peer.Inspection), nil
}

func (m muteFounder) Describe(context.Context, *registerpb.Empty) (*registerpb.Report, error) {
	return &registerpb.Report{Address: m.address}, nil
}

func (m muteFounder) Found(ctx context.Context, _ *registerpb.Record) (*registerpb.Empty, error) {
	m.founded()
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnInterruptedInitDoesNotSayThatNothingHappened(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, founded := context.WithCancel(t.Context())
	defer founded()
	member := muteFounder{address: listener.Addr().String(), founded: founded}
	server := grpc.NewServer()
	peer.RegisterPeerServer(server, member)
	registerpb.RegisterRegisterServer(server, member)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	cmd := exec.CommandContext(ctx, "coppice", "init", "--peers", member.address, "--timeout", "5m")
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	out, _ := cmd.CombinedOutput()
	if code := cmd.ProcessState.ExitCode(); code != 8 || !strings.Contains(string(out), "run it again") {
		t.Errorf("it exits with %d:\n%s", code, out)
	}
}
