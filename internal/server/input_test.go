package server_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/peer"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func stating(paths ...string) *api.Request {
	return &api.Request{Request: &api.Request_Stat{Stat: &api.Stat{Paths: paths}}}
}

func reading(path string) *api.Request {
	return &api.Request{Request: &api.Request_Read{Read: &api.Read{Path: path}}}
}

func putOp(put *api.Put) *api.Op { return &api.Op{Op: &api.Op_Put{Put: put}} }

func copyOp(from, to string, version uint64) *api.Op {
	return &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: from, To: to, At: &api.At{Which: &api.At_Number{Number: version}}, Replace: true, Force: true}}}
}

func writingOps(ops ...*api.Op) *api.Request { return writing(committest.WriteOf(ops...)) }

// codeOf returns the code of a response, wherever it is.
func codeOf(r *api.Response) api.Code {
	err := cmp.Or(r.GetError(), r.GetOutcome().GetError(), r.GetContent().GetError())
	for _, found := range r.GetStats().GetFound() {
		err = cmp.Or(err, found.GetError())
	}
	return err.GetCode()
}

var badPaths = []string{
	"", "a", "//", "/a/", "/a//b", "/.", "/..", "/a/../b", "/a\x00b", "/" + strings.Repeat("x", 256), strings.Repeat("/x", api.MaxPath),
}

// invalidRequests is given a version in which /file has the largest inline body and attributes.
func invalidRequests(version uint64, bucket string) []*api.Request {
	inline := putOp(&api.Put{Path: "/x", Replace: true, Content: &api.Put_Data{Data: make([]byte, api.MaxInline)}})
	requests := []*api.Request{
		{}, writing(nil), writingOps(&api.Op{}),
		writing(&api.Write{Client: []byte("short"), Sequence: 1}),
		writingOps(slices.Repeat(optest.Ops("put /x -replace"), api.MaxOps+1)...),
		writingOps(slices.Repeat(optest.Ops("mkdir -p /x"), 2*api.MaxOps+1)...),
		writingOps(slices.Repeat([]*api.Op{inline}, 65)...),
		writingOps(slices.Repeat([]*api.Op{copyOp("/file", "/x", version)}, 2000)...), // small, but for what it brings in
		writingOps(optest.Ops("mkdir -p %s", strings.Repeat("/x", api.MaxPath/2))...), // likewise, to a watcher
		writingOps(putOp(&api.Put{Path: "/x", Content: &api.Put_Data{Data: make([]byte, api.MaxInline+1)}})),
		writingOps(putOp(&api.Put{Path: "/x", Content: &api.Put_Target{}})),
		writingOps(putOp(&api.Put{Path: "/x", Content: &api.Put_Upload{Upload: &api.Upload{Chunks: []*api.Chunk{{}}}}})),
		writingOps(putOp(&api.Put{Path: "/x", Content: &api.Put_Reference{Reference: &api.Reference{Bucket: bucket, Key: "log"}}})),
		writingOps(putOp(&api.Put{Path: "/x", Metadata: &api.Metadata{Mode: new(uint32(1 << 20))}})),
		writingOps(putOp(&api.Put{Path: "/x", Metadata: &api.Metadata{Attrs: map[string][]byte{"a": make([]byte, api.MaxAttrs)}}})),
		writingOps(optest.Ops("name 42")...),
		writingOps(copyOp("/file", "/x", 1<<40)),
		stating(slices.Repeat([]string{"/"}, api.MaxOps+1)...),
		stating(slices.Repeat([]string{"/link"}, api.MaxOps)...), // the answer would not fit in a frame
	}
	for _, path := range badPaths {
		requests = append(requests, stating(path), reading(path), writingOps(putOp(&api.Put{Path: path})), writingOps(copyOp(path, "/x", version)),
			writingOps(&api.Op{Op: &api.Op_Move{Move: &api.Move{From: "/file", To: path}}}))
	}
	return requests
}

// It asks everything once, so it runs alone: the other tests could stall this process until a read gives up.
func TestBadInputIsRefusedAndSparesItsNeighbours(t *testing.T) {
	cluster := servertest.Start(t, 3, checkpointNever)
	c, attrs := cluster.Client(), &api.Metadata{Attrs: map[string][]byte{"a": make([]byte, api.MaxAttrs-1)}}
	version, err := c.Apply(t.Context(),
		putOp(&api.Put{Path: "/file", Content: &api.Put_Data{Data: make([]byte, api.MaxInline)}}),
		putOp(&api.Put{Path: "/link", Content: &api.Put_Target{Target: strings.Repeat("x", api.MaxTarget)}, Metadata: attrs}))
	must(t, err)
	s := dial(t, cluster.Addresses[(cluster.Committer()+1)%3])
	s.write(committest.Write("put /good"))

	check := func(want api.Code, req *api.Request) {
		got := s.ask(writingOps(optest.Ops("put /good -replace")...), req, stating("/good"))
		if codeOf(got[0]) != api.Code_OK || codeOf(got[1]) != want || codeOf(got[2]) != api.Code_OK {
			t.Errorf("{%.150v} and its neighbours got %.300v, want %v", req, got, want)
		}
	}
	for _, req := range invalidRequests(version, cluster.Store.Config.Bucket) {
		check(api.Code_INVALID, req)
	}
	check(api.Code_NOT_DIRECTORY, writingOps(optest.Ops("mkdir -p /file/x")...))
	check(api.Code_NOT_DIRECTORY, stating("/file/x"))
	check(api.Code_IS_DIRECTORY, reading("/"))
	wantPaths(t, c.View, "/file", "/good", "/link")

	for req, want := range map[*api.ListRequest]api.Code{
		{Path: "/", After: "a/b"}:                   api.Code_INVALID,
		{Path: "/", After: "a//b", Recursive: true}: api.Code_INVALID,
		{Path: "/", After: ".."}:                    api.Code_INVALID,
		{Path: "/.."}:                               api.Code_INVALID,
		{Path: "/file"}:                             api.Code_NOT_DIRECTORY,
		{Path: "/", After: "file", At: &api.At{Which: &api.At_Number{Number: 1 << 40}}}: api.Code_INVALID,
	} {
		stream, err := s.tree.List(t.Context(), req)
		must(t, err)
		if _, err := stream.Recv(); api.CodeOf(err) != want {
			t.Errorf("listing {%v}: got %v, want %v", req, err, want)
		}
	}
}

func TestAMalformedForwardedWriteIsRefused(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, checkpointNever)
	do(t, cluster.Client(), "put /f")
	ctx := t.Context()
	for object, err := range fakestoretest.Open(t, cluster.Store.Config).List(ctx, "log/", "") {
		must(t, err)
		ctx = metadata.AppendToOutgoingContext(ctx, "coppice-tree", strings.Split(object.Key, "/")[1])
	}
	conn, err := server.Dialer()(cluster.Addresses[0])
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	stream, err := peer.NewPeerClient(conn).Forward(ctx)
	must(t, err)
	noPath, err := proto.Marshal(&commit.Request{Write: committest.WriteOf(putOp(&api.Put{}))})
	must(t, err)
	must(t, stream.Send(&peer.Forwarded{Requests: [][]byte{{}, noPath}}))
	for answered := 0; answered < 2; {
		frame, err := stream.Recv()
		must(t, err)
		for _, r := range frame.GetAnswers() {
			if answered++; api.DecodePacked(r.GetOutcome()).GetError().GetCode() != api.Code_INVALID {
				t.Errorf("got {%v}", r)
			}
		}
	}
}

// FuzzSession sends any frame at all. Each request in it must be answered, on a session that stays open.
func FuzzSession(f *testing.F) {
	cluster := servertest.Start(f, 1, checkpointOften)
	do(f, cluster.Client(), "mkdir /d; put /d/f %0100d; put /t; rm /t -trash; name v", 0)
	s := dial(f, cluster.Addresses[0])
	for _, req := range []*api.Request{
		stating("/d", "/d/f/x", ""), writingOps(optest.Ops("mkdir -p /a/b; mv /a /c; rm -r /c -force")...), writingOps(copyOp("/d", "/e", 2)),
		writingOps(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: "0000000000000002-00000003"}}}),
		{Request: &api.Request_Read{Read: &api.Read{Path: "/d/f", Offset: 99, Length: 1 << 63, At: &api.At{Which: &api.At_Name{Name: "v"}}}}},
		{Request: &api.Request_Stat{Stat: &api.Stat{Paths: []string{"/"}, At: &api.At{Which: &api.At_TimeMs{TimeMs: -1}}}}},
	} {
		seed, _ := proto.Marshal(&api.Requests{Requests: []*api.Request{req}})
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame api.Requests
		if s.t = t; proto.Unmarshal(data, &frame) != nil {
			return
		}
		for _, r := range s.ask(frame.GetRequests()...) {
			if codeOf(r) == api.Code_INTERNAL || codeOf(r) == api.Code_CORRUPT {
				t.Errorf("got {%v}", r)
			}
		}
	})
}
