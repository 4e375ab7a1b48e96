package access

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// sink is a stream that takes whatever it is sent.
type sink struct {
	grpc.ServerStream
	ctx context.Context
}

func (s sink) Context() context.Context { return s.ctx }
func (s sink) SendMsg(any) error        { return nil }

// A linearizable read is authorized first, and learns its version later: perhaps one after the revocation.
func TestReadOvertakenByARevocationIsWithheld(t *testing.T) {
	keys, replica := NewKeys(), new(still)
	replica.state.Number = 1
	stream := sink{ctx: metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+keys.First().Bearer()))}
	read, write := &api.Response{Response: &api.Response_Content{}}, &api.Response{Response: &api.Response_Outcome{Outcome: &api.Outcome{Version: 1}}}
	poll := &api.Response{Response: &api.Response_Outcome{Outcome: &api.Outcome{Notice: &api.Notice{Recalls: []string{"/new"}}}}}

	info := &grpc.StreamServerInfo{FullMethod: api.Tree_Session_FullMethodName}
	err := NewGate(keys, replica, time.Now).Stream(nil, stream, info, func(_ any, session grpc.ServerStream) error {
		replica.state.Number++
		editor := btree.NewEditor(catalog.Open(nil, replica.state.Catalog).Reader)
		if err := editor.Put(&replica.state.Catalog, catalog.Revoked.Key(FirstName), catalog.Row{}); err != nil {
			return err
		}
		return session.SendMsg(&api.Responses{Responses: []*api.Response{read, write, poll}})
	})
	if poll.GetError().GetCode() != api.Code_DENIED {
		t.Errorf("the poll got %v", poll)
	}
	if err != nil || read.GetError().GetCode() != api.Code_DENIED || write.GetOutcome().GetVersion() != 1 {
		t.Errorf("the read got %v and the write %v (%v); want a denial and its outcome", read, write, err)
	}
}
