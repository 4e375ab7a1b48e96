package access_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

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

	for name, open := range map[string]func(context.Context, api.TreeClient) error{
		"listing": func(ctx context.Context, tree api.TreeClient) error {
			call, err := tree.List(ctx, &api.ListRequest{Path: "/p"})
			l.ok(err)
			return failure(call.Recv())
		},
		"diff": func(ctx context.Context, tree api.TreeClient) error {
			call, err := tree.Diff(ctx, &api.DiffRequest{Path: "/p", From: &api.At{Which: &api.At_Number{Number: start}}})
			l.ok(err)
			return failure(call.Recv())
		},
		"listing of the trash": func(ctx context.Context, tree api.TreeClient) error {
			call, err := tree.ListTrash(ctx, &api.ListTrashRequest{Path: "/p"})
			l.ok(err)
			return failure(call.Recv())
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
		cancel()
		l.until("all is freed", func() bool { return l.usage(h.name()).GetMemoryBytes() == 0 })
	}
}
