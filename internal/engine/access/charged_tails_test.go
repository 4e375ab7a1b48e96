package access_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// receive reads so many messages of a call.
func receive[T any](call grpc.ServerStreamingClient[T], messages int) error {
	for range messages {
		if _, err := call.Recv(); err != nil {
			return err
		}
	}
	return nil
}

func countOf[T any](l lab, items iter.Seq2[T, error]) (count int) {
	for _, err := range items {
		l.ok(err)
		count++
	}
	return count
}

func TestStalledCallsThatKeepATailAreRefusedAndStopNoOthers(t *testing.T) {
	const limit, files = 32 << 20, 4000
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.TokenLimits = access.Limits{Memory: limit}
		cfg.Commit.CheckpointEvery = time.Hour
	})}}
	l.admin = l.cluster.Client()
	h, start := l.holder("r:/p"), l.prepare("mkdir /p")
	for _, dir := range []string{"/p/a", "/p/b"} {
		l.putMany(dir, 32, make([]byte, api.MaxInline))
	}
	var ops []*api.Op
	for i := range files {
		name := fmt.Sprint("/p/", i, strings.Repeat("x", 240))
		ops = append(ops, optest.Parse("put "+name+"-gone"), optest.Parse("put "+name))
		ops = append(ops, &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: name + "-gone"}}})
		if len(ops) >= 3000 {
			l.ok(failure(l.admin.Apply(l.Context(), ops...)))
			ops = nil
		}
	}
	const some = 300 // These take several calls.
	var ids []string
	for item, err := range l.admin.Trash(l.Context()) {
		l.ok(err)
		ids = append(ids, item.GetId())
	}
	lastButSome := ids[len(ids)-some-1]
	ops = nil
	for i := range some { // The token is not told of these, so they get its listing no further.
		name := fmt.Sprint("/", i, strings.Repeat("x", 240))
		ops = append(ops, optest.Parse("put "+name), &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: name}}})
	}
	l.ok(failure(l.admin.Apply(l.Context(), ops...)))

	for name, open := range map[string]func(context.Context, api.TreeClient) error{
		"listing": func(ctx context.Context, tree api.TreeClient) error {
			call, err := tree.List(ctx, &api.ListRequest{Path: "/p"})
			l.ok(err)
			return receive(call, 2)
		},
		"diff": func(ctx context.Context, tree api.TreeClient) error {
			call, err := tree.Diff(ctx, &api.DiffRequest{Path: "/p", From: &api.At{Which: &api.At_Number{Number: start}}})
			l.ok(err)
			return failure(call.Recv())
		},
		"listing of the trash": func(ctx context.Context, tree api.TreeClient) error {
			call, err := tree.ListTrash(ctx, &api.ListTrashRequest{Path: "/p"})
			l.ok(err)
			return receive(call, 100)
		},
	} {
		ctx, cancel := context.WithCancel(l.Context())
		tree := l.deafTree(h)
		l.ok(open(ctx, tree))
		var err error
		for i := 0; i < 7 && err == nil; i++ {
			err = open(ctx, tree)
		}
		l.is("one stalled "+name+" too many", err, api.Code_OVERLOADED)
		for _, err := range h.List(l.Context(), "/p/a", client.ListOptions{}) {
			l.ok(err)
		}
		// Whoever holds those calls open may be waiting for these.
		if listed := countOf(l, h.List(l.Context(), "/p", client.ListOptions{})); listed != files+2 {
			t.Errorf("beside each stalled %s, a listing has %d entries", name, listed)
		}
		after := client.TrashOptions{After: lastButSome}
		if listed := countOf(l, h.ListTrash(l.Context(), after)); listed != some {
			t.Errorf("beside each stalled %s, the trash has %d items", name, listed)
		}
		cancel()
		l.until("all is freed", func() bool { return l.usage(h.name()).GetMemoryBytes() == 0 })
	}
}
