package server_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// crowd is clients that each write a file and read it back, over and over. None may ever fail.
type crowd struct {
	written []atomic.Uint64
	stop    func()
}

func startCrowd(t *testing.T, c *servertest.Cluster, n int) *crowd {
	var working sync.WaitGroup
	busy, rest := context.WithCancel(t.Context())
	cr := &crowd{written: make([]atomic.Uint64, n), stop: func() { rest(); working.Wait() }}
	for i := range n {
		cl := c.Client()
		working.Go(func() {
			for pace := time.Tick(200 * time.Millisecond); busy.Err() == nil; <-pace {
				if err := writeAndRead(context.WithoutCancel(busy), cl, fmt.Sprintf("/%d-%d", i, cr.written[i].Load())); err != nil {
					t.Error(err)
				}
				cr.written[i].Add(1)
			}
		})
	}
	t.Cleanup(cr.stop)
	return cr
}

func writeAndRead(ctx context.Context, cl *client.Client, path string) error {
	if _, err := cl.Put(ctx, path, []byte(path), client.PutOptions{}); err != nil {
		return err
	}
	_, err := cl.Stat(ctx, path)
	return err
}

// turn returns once every client has begun and finished another file, with how many there are by then.
func (cr *crowd) turn() (files uint64) {
	goals := make([]uint64, len(cr.written))
	for i := range goals {
		goals[i] = cr.written[i].Load() + 2
	}
	for i, goal := range goals {
		for cr.written[i].Load() < goal {
			time.Sleep(time.Millisecond)
		}
		files += goal
	}
	return files
}

// awaitAbsence returns once a server tells its clients that another is not running.
func awaitAbsence(t *testing.T, address, other string) {
	t.Helper()
	conn, err := server.Dialer()(address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	session, err := api.NewTreeClient(conn).Session(t.Context())
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		var frame *api.Responses
		frame, err = session.Recv()
		if g := frame.GetHello(); g != nil && (!slices.Contains(g.GetServers(), other) || slices.Contains(g.GetAbsent(), other)) {
			return
		}
		if err == nil {
			err = session.Send(new(api.Requests))
		}
	}
	t.Fatal(err)
}

// A server comes, takes its share of clients that were never told of it, and leaves: first as planned, then by crashing.
func TestAServerJoinsAndLeavesUnderLoad(t *testing.T) {
	for _, kind := range []string{"follower", "member"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			ctx, c := t.Context(), servertest.Start(t, 3)
			cr := startCrowd(t, c, 80) // the chance that none of them moves is 1 in 10 billion
			hasClients := func(s *api.ServerStatus) bool { return s.GetCounters()["sessions"] > 0 }
			cr.turn()

			i := c.Committer()
			if kind == "follower" {
				i = c.AddFollower()
				c.Await(i, hasClients)
				cr.turn()
			}
			c.Node(i).Drain(ctx)
			c.Kill(i)
			for other := range 3 {
				if other != i {
					awaitAbsence(t, c.Addresses[other], c.Addresses[i])
				}
			}
			files := cr.turn()

			c.Restart(i)
			c.Await(i, hasClients)
			if usage, err := c.Client(i).Usage(ctx, "/"); err != nil || usage.Files < files {
				t.Errorf("the newcomer shows %d files of %d (%v)", usage.Files, files, err)
			}
			c.Kill(i)
			cr.turn()

			cr.stop()
			files = 0
			for i := range cr.written {
				files += cr.written[i].Load()
			}
			if usage, err := c.Client().Usage(ctx, "/"); err != nil || usage.Files != files {
				t.Errorf("there are %d files, and %d were written (%v)", usage.Files, files, err)
			}
		})
	}
}

func TestClientsLeaveTheCommitterOfALargeCluster(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	cr := startCrowd(t, c, 80) // the chance that a member has none of them is 1 in 100 trillion
	cr.turn()
	for range 3 {
		c.AddFollower()
	}
	spared := func(s *api.ServerStatus) bool { return !s.GetCommitting() || s.GetCounters()["sessions"] == 0 }
	first := c.Committer()
	c.Await(first, spared)
	cr.turn()

	c.Kill(first)
	c.Restart(first)
	cr.turn()
	c.Await(c.Committer(), spared)
}

func TestASilentSessionIsToldOfANewServer(t *testing.T) {
	c := servertest.Start(t, 1)
	idle := dial(t, c.Addresses[0])
	noError(t)(idle.stream.Recv())
	added := c.AddFollower()
	for {
		frame, err := idle.stream.Recv()
		must(t, err)
		if slices.Contains(frame.GetHello().GetServers(), c.Addresses[added]) {
			return
		}
	}
}
