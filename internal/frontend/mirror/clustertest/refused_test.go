package clustertest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// halfRefuser waits for two writes of files. It refuses the first, and gives the second its outcome a little later.
type halfRefuser struct {
	api.UnimplementedTreeServer
	second *api.Error
}

func (s halfRefuser) Session(stream api.Tree_SessionServer) error {
	if err := stream.Send(&api.Responses{Hello: &api.Hello{Tree: "tree"}}); err != nil {
		return err
	}
	var held []*api.Request
	for {
		in, err := stream.Recv()
		if err != nil {
			return err
		}
		answers := &api.Responses{}
		for _, request := range in.Requests {
			if ops := request.GetWrite().GetOps(); len(ops) == 1 && ops[0].GetMkdir() != nil {
				answers.Responses = append(answers.Responses, outcome(request, nil))
			} else {
				held = append(held, request)
			}
		}
		if len(held) == 2 {
			_ = stream.Send(&api.Responses{Responses: []*api.Response{outcome(held[0], &api.Error{Code: api.Code_EXISTS})}})
			time.Sleep(100 * time.Millisecond)
			answers.Responses = append(answers.Responses, outcome(held[1], s.second))
			held = nil
		}
		if err := stream.Send(answers); err != nil {
			return err
		}
	}
}

func outcome(request *api.Request, err *api.Error) *api.Response {
	return &api.Response{Id: request.Id, Response: &api.Response_Outcome{Outcome: &api.Outcome{Version: 2, Error: err}}}
}

// A refusal says that no more will happen. So the copy must learn the outcome of each write that it has sent, or say that it has not.
func TestARefusedCopyAccountsForItsOtherWrites(t *testing.T) {
	local := t.TempDir()
	for i := range 600 { // They take two transactions.
		if err := os.WriteFile(filepath.Join(local, fmt.Sprint(i)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if files, err := putTree(t, local, halfRefuser{}); files == 0 || !errors.Is(err, client.ErrExists) {
		t.Errorf("one write was refused and one was done, but the copy counted %d files and ended with %v", files, err)
	}
	if _, err := putTree(t, local, halfRefuser{second: &api.Error{Code: api.Code_UNKNOWN}}); !errors.Is(err, client.ErrUnknown) {
		t.Errorf("one write was refused and one is in doubt, but the copy ended with %v", err)
	}
}

func putTree(t *testing.T, local string, s api.TreeServer) (files int64, err error) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	api.RegisterTreeServer(server, s)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	tree, err := client.Dial(t.Context(), client.Config{Servers: []string{listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()
	progress := new(mirror.Progress)
	err = mirror.Putter{Client: tree, Progress: progress}.Tree(t.Context(), local, "/run")
	return progress.Files.Load(), err
}
