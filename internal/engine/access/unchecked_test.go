package access

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lobby"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// unloaded is the tree of a server that is still starting.
type unloaded struct{ Tree }

func (unloaded) Current() *commitlog.State { return nil }

// Such a server tells its status to any genuine token, even one that has been revoked. No account would bound that connection later.
func TestAStatusWhoseTokenCannotBeCheckedLeavesItsConnectionInTheLobby(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	near, err := lobby.Listen(listener, lobby.Limits{Bytes: 100}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()

	keys := NewKeys()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+keys.First().Bearer()))
	ctx = peer.NewContext(ctx, &peer.Peer{LocalAddr: near.LocalAddr()})
	if _, denial := NewGate(keys, unloaded{}, time.Now).enter(ctx, api.Admin_Status_FullMethodName, nil); denial != nil {
		t.Fatal(denial)
	}
	if _, err := far.Write(make([]byte, 200)); err != nil {
		t.Fatal(err)
	}
	if n, _ := io.CopyN(io.Discard, near, 200); n > 100 {
		t.Errorf("it was read for %d bytes, beyond the lobby's limit", n)
	}
}

// asked is an unloaded tree that tells of each lookup.
type asked struct {
	Tree
	tell func()
}

func (a asked) Current() *commitlog.State {
	a.tell()
	return nil
}

// One slow moment of the server must not make the lobby drop a valid token's large first call.
func TestALookupOfANewTokenThatFailsIsRepeated(t *testing.T) {
	t.Parallel()
	keys := NewKeys()
	ctx, endCall := context.WithCancel(metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+keys.First().Bearer())))
	defer endCall()
	lookups := 0
	tree := asked{tell: func() {
		lookups++
		if lookups == 2 {
			endCall()
		}
	}}
	NewGate(keys, tree, time.Now).admitLater(ctx, api.Tree_SignUpload_FullMethodName, new(callCount), func() {
		if ctx.Err() == nil {
			t.Error("the lobby is told that the token is decided on, while its call still waits")
		}
	})
}
