package access_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/framing"
)

// nested returns a message of two million empty elements, in the field that these numbers lead to.
func nested(numbers ...protowire.Number) *emptypb.Empty {
	var data []byte
	for i, number := range slices.Backward(numbers) {
		if data = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), data); i == len(numbers)-1 {
			data = bytes.Repeat(data, 2<<20)
		}
	}
	m := new(emptypb.Empty)
	m.ProtoReflect().SetUnknown(data)
	return m
}

// An empty element is two bytes on the wire and a hundred once decoded, so one frame of them took 3 GB.
func TestAFrameOfEmptyElementsIsNotDecoded(t *testing.T) {
	l := newLab(t)
	ctx, token := l.Context(), l.credential("w:/a", 0).Bearer()
	undecoded := func(what string, err error) {
		if err == nil || !strings.Contains(err.Error(), "elements") {
			l.Errorf("%s: got %v", what, err)
		}
	}
	undecoded("chunks", l.connect(token).Invoke(ctx, api.Tree_SignUpload_FullMethodName, nested(2), new(emptypb.Empty)))

	for what, frame := range map[string]*emptypb.Empty{"operations": nested(1, 2, 5), "paths": nested(1, 3, 1)} {
		plain, err := api.NewTreeClient(l.connect(token)).Session(ctx)
		l.ok(err)
		direct, err := framing.Open(ctx, l.cluster.Addresses[0], credentials.NewTLS(l.cluster.Keys.ClientTLS()), token, api.MaxFrame)
		l.ok(err)
		for _, stream := range []grpc.ClientStream{plain, direct} {
			var answer api.Responses
			for err = stream.SendMsg(frame); err == nil && len(answer.GetResponses()) == 0; {
				err = stream.RecvMsg(&answer)
			}
			undecoded(what, err)
		}
	}
}

// Its secret is as genuine as ever, but that must not buy it the reading of 64 MiB for each call.
func TestAnEndedTokenIsRefusedBeforeItSends(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			credential := l.credential("w:/a", lifetime)
			end(l, credential)
			stream, err := l.connect(credential.Bearer()).NewStream(l.Context(), &grpc.StreamDesc{ClientStreams: true}, api.Tree_SignUpload_FullMethodName)
			l.ok(err)
			_ = stream.CloseSend() // a server that waits for the message says that there was none
			l.denied("no message", stream.RecvMsg(new(emptypb.Empty)))
		})
	}
}

// Two directories that were each cloned into themselves take for ever to compare, and differ in nothing.
func TestADiffThatFindsNothingEndsWithItsToken(t *testing.T) {
	l := newLab(t)
	l.prepare("mkdir /p/a -p; mkdir /p/b")
	var before uint64
	for i := range 45 {
		before = l.prepare("cp /p/a /p/a/%d; cp /p/b /p/b/%[1]d", i)
	}
	l.prepare("mv /p/a /p/c; mv /p/b /p/a")
	credential := l.credential("r:/p", 0)
	ctx, cancel := context.WithTimeout(l.Context(), lifetime)
	defer cancel()
	request := &api.DiffRequest{Path: "/p/a", From: &api.At{Which: &api.At_Number{Number: before}}}
	stream, err := api.NewTreeClient(l.connect(credential.Bearer())).Diff(ctx, request)
	l.ok(err)
	l.ok(failure(stream.Recv()))
	endings["revoked"](l, credential)
	for err == nil {
		_, err = stream.Recv()
	}
	l.denied("after the revocation", err)
}

// A thousand attributes are 10 KB on the wire, but 140 KB in the server's memory.
func TestAStatIsBoundedByTheMemoryOfItsAnswer(t *testing.T) {
	l := newLab(t)
	attrs := map[string][]byte{}
	for i := range 1000 {
		attrs[fmt.Sprint(i)] = []byte("x")
	}
	l.ok(failure(l.admin.Apply(l.Context(), &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/f", Metadata: &api.Metadata{Attrs: attrs}}}})))
	h := l.holder("r:/")
	stat := func(n int) *api.Request {
		return &api.Request{Request: &api.Request_Stat{Stat: &api.Stat{Paths: slices.Repeat([]string{"/f"}, n)}}}
	}
	if got := l.ask(h, stat(100)); len(got.GetStats().GetFound()) != 100 {
		l.Errorf("100 paths: %v", got.GetError())
	}
	if got := l.ask(h, stat(1000)).GetError(); got.GetCode() != client.ErrInvalid {
		l.Errorf("1,000 paths: got %v", got)
	}
}
