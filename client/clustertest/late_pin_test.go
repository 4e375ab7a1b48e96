package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAnOpenFileOutlastsAHistoryThatEndsBeforeItsPin(t *testing.T) {
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx := cluster.Client(), t.Context()
	must(t)(c.Put(ctx, "/f", random(1<<20), client.PutOptions{}))
	f, err := c.Open(ctx, "/f")
	ok(t, err)
	defer f.Close()
	for i := range 25 {
		must(t)(c.Mkdir(ctx, fmt.Sprint("/", i), client.MkdirOptions{}))
		time.Sleep(100 * time.Millisecond)
	}
	ok(t, second(io.Copy(io.Discard, f)))
}

// No pin of the reader's arrives. Every file that may take the place of its own has the same size.
func TestAnOpenFileWhoseVersionHasGoneIsReadOnlyFromTheSameFile(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1, servertest.RealTick, func(_ int, cfg *server.NodeConfig) {
		cfg.History, cfg.Commit.CheckpointEvery = 200*time.Millisecond, 50*time.Millisecond
	})
	c, ctx := cluster.Client(), within(t, 5*time.Minute)
	want := random(2 << 20)
	another := bytes.Repeat([]byte("x"), len(want))
	for _, dir := range []string{"/same", "/patched", "/replaced", "/swapped", "/older"} {
		data := want
		if dir == "/older" {
			data = another
		}
		must(t)(c.Mkdir(ctx, dir, client.MkdirOptions{}))
		must(t)(c.Put(ctx, dir+"/f", data, client.PutOptions{}))
	}
	var s saboteur
	reader := dialWith(t, cluster, s.use)
	s.arm(true)
	s.answerLater(client.ErrDenied)
	files := map[string]*client.File{}
	for _, dir := range []string{"/same", "/patched", "/replaced", "/swapped"} {
		f, err := reader.Open(ctx, dir+"/f")
		ok(t, err)
		defer f.Close()
		files[dir] = f
	}

	patch := &api.Patch{Path: "/patched/f", Edits: []*api.Edit{{Offset: 1 << 20, Content: &api.Edit_Data{Data: []byte("changed")}}}}
	must(t)(c.Begin().Patch(patch).Commit(ctx))
	must(t)(c.Put(ctx, "/replaced/f", another, client.PutOptions{Replace: true}))
	must(t)(c.Move(ctx, "/swapped", "/aside", client.MoveOptions{}))
	last := must(t)(c.Move(ctx, "/older", "/swapped", client.MoveOptions{}))
	for !errors.Is(second(c.At(last).Stat(ctx, "/")), client.ErrExpired) {
		must(t)(c.Put(ctx, "/clock", nil, client.PutOptions{Replace: true}))
		retry.Sleep(ctx, 20*time.Millisecond)
	}

	for dir, f := range files {
		got, err := io.ReadAll(f)
		if !bytes.HasPrefix(want, got) {
			t.Errorf("%s: the reader was given bytes of another file", dir)
		}
		if dir == "/same" {
			ok(t, err)
		} else {
			wantCode(t, err, client.ErrExpired)
		}
	}
}

func TestASessionIsToldHowLongTheHistoryIs(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), within(t, 5*time.Minute)
	c := cluster.Client()
	put(t, c, "/f")
	conn, err := cluster.Config(cluster.Admin).Connect(cluster.Addresses[0])
	ok(t, err)
	defer conn.Close()
	session, err := api.NewTreeClient(conn).Session(ctx)
	ok(t, err)
	frame, err := session.Recv()
	ok(t, err)
	if ms := frame.GetHello().GetHistoryMs(); ms != uint64(server.DefaultHistory.Milliseconds()) {
		t.Errorf("the hello tells of %d ms", ms)
	}

	const shorter = 3_600_000
	wantCode(t, api.AsError(second(api.NewAdminClient(conn).SetRetention(ctx, &api.Retention{HistoryMs: shorter}))), client.ErrConflict)
	ok(t, second(api.NewAdminClient(conn).SetRetention(ctx, &api.Retention{HistoryMs: shorter, Shorten: true})))
	for frame.GetHello().GetHistoryMs() != shorter {
		must(t)(c.Put(ctx, "/f", nil, client.PutOptions{Replace: true}))
		ok(t, session.Send(&api.Requests{}))
		frame, err = session.Recv()
		ok(t, err)
	}
}
