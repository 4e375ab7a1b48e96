package cli_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/cli"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/register/memofile"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestMain(m *testing.M) {
	os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0") // Each command would otherwise wait a second under the race detector.
	testscript.Main(apartFromShell{m}, map[string]func(){"coppice": func() { os.Exit(cli.Main()) }})
}

// apartFromShell runs the tests without the settings for whatever cluster the shell is pointed at.
type apartFromShell struct{ *testing.M }

func (m apartFromShell) Run() int {
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, "COPPICE_") && name != known.Switch {
			os.Unsetenv(name)
		}
	}
	defer memofile.Sweep(memofile.Dir())
	return m.M.Run()
}

func TestScripts(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out real servers")
	}
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Values[testKey{}] = env.T()
			env.Setenv("GORACE", os.Getenv("GORACE"))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"cluster": cluster,
			"notepad": notepad,
			"refuser": startRefuser,
			"exits":   exits,
			"capture": capture,
			"random":  random,
		},
	})
}

type testKey struct{}

// cluster starts three servers, and points the script at them. With the
// name of a directory they have keys, which go there, and the script is their admin.
func cluster(ts *testscript.TestScript, _ bool, args []string) {
	var keys *access.Keys
	if len(args) > 0 {
		keys = access.NewKeys()
		ts.Check(keys.Save(ts.MkAbs(args[0])))
		ts.Setenv("COPPICE_CA", ts.MkAbs(args[0]+"/"+access.CAFile))
		ts.Setenv("COPPICE_TOKEN", ts.ReadFile(args[0]+"/"+access.TokenFile))
	}
	c := servertest.Start(ts.Value(testKey{}).(testing.TB), 3, servertest.With(keys))
	c.Committer()
	ts.Setenv("COPPICE_SERVER", strings.Join(c.Addresses, ","))
}

// exits CODE ARG... runs coppice and demands an exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code, err := 0, ts.Exec("coppice", args[1:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	if ts.Check(err); strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}

// capture NAME PATTERN sets a variable to the pattern's group in the last output.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match for %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

// notepad FILE saves a file again as Windows does, with a byte order mark and CRLF.
func notepad(ts *testscript.TestScript, _ bool, args []string) {
	text := "\ufeff" + strings.ReplaceAll(ts.ReadFile(args[0]), "\n", "\r\n")
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(text), 0o600))
}

// random FILE SIZE writes a file of random bytes.
func random(ts *testscript.TestScript, _ bool, args []string) {
	size, err := strconv.Atoi(args[1])
	ts.Check(err)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), data, 0o644))
}

// refuser is a server that answers "mkdir /CODE" or "stat /CODE" with that code, and any other not at all.
// It is lost in the middle of every import, collection and listing of the trash.
type refuser struct {
	api.UnimplementedTreeServer
	api.UnimplementedAdminServer
	api.UnimplementedImporterServer
}

func (refuser) Status(context.Context, *api.StatusRequest) (*api.ServerStatus, error) {
	return &api.ServerStatus{Ready: true}, nil
}

func (refuser) Import(_ *api.ImportRequest, stream api.Importer_ImportServer) error {
	_ = stream.Send(&api.ImportProgress{Files: 7})
	return api.Errorf(api.Code_UNAVAILABLE, "", "gone")
}

func (refuser) Collect(*api.CollectRequest, api.Admin_CollectServer) error {
	return api.Errorf(api.Code_UNAVAILABLE, "", "gone")
}

func (refuser) ListTrash(request *api.ListTrashRequest, stream api.Tree_ListTrashServer) error {
	if request.After == "" {
		_ = stream.Send(&api.TrashItem{Id: api.TrashID(1, 0), Path: "/old"})
	}
	return api.Errorf(api.Code_UNAVAILABLE, "", "gone")
}

func startRefuser(ts *testscript.TestScript, _ bool, _ []string) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
	ts.Check(err)
	server := grpc.NewServer()
	api.RegisterTreeServer(server, refuser{})
	api.RegisterAdminServer(server, refuser{})
	api.RegisterImporterServer(server, refuser{})
	go func() { _ = server.Serve(listener) }()
	ts.Defer(server.Stop)
	ts.Setenv("COPPICE_SERVER", listener.Addr().String())
}

func (refuser) Session(stream api.Tree_SessionServer) error {
	for out := (&api.Responses{Hello: &api.Hello{Tree: "tree"}}); ; {
		if err := stream.Send(out); err != nil {
			return err
		}
		in, err := stream.Recv()
		if err != nil {
			return err
		}
		out = &api.Responses{}
		for _, request := range in.Requests {
			if refusal := refusalOf(request); refusal != nil {
				out.Responses = append(out.Responses, refusal)
			}
		}
	}
}

func refusalOf(request *api.Request) *api.Response {
	named := func(path string) *api.Error { return &api.Error{Code: api.Code(api.Code_value[path[1:]])} }
	if stat := request.GetStat(); stat != nil {
		if stat.Paths[0] == "/" {
			return nil
		}
		return &api.Response{Id: request.Id, Response: &api.Response_Error{Error: named(stat.Paths[0])}}
	}
	if request.GetWrite().Ops[0].GetEmptyTrash() != nil {
		return &api.Response{Id: request.Id, Response: &api.Response_Outcome{Outcome: &api.Outcome{Version: 2}}}
	}
	if refusal := named(request.GetWrite().Ops[0].GetMkdir().Path); refusal.Code != api.Code_OK {
		return &api.Response{Id: request.Id, Response: &api.Response_Outcome{Outcome: &api.Outcome{Error: refusal}}}
	}
	return nil
}
