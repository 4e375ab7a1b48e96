package clustertest

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Each move fails if it is applied twice, or if the one before it was lost.
func TestWritesAreAppliedOnceWhileCommittersDie(t *testing.T) {
	t.Parallel()
	const workers, kills = 30, 3
	cluster := servertest.Start(t, 3, servertest.RealTick)
	moved, stop := make(chan struct{}), make(chan struct{})
	var group sync.WaitGroup
	for worker := range workers {
		c := cluster.Client()
		name := func(n int) string { return fmt.Sprintf("/%d/%d", worker, n) }
		put(t, c, name(0))
		group.Go(func() {
			for n := 0; ; n++ {
				_, err := c.Move(t.Context(), name(n), name(n+1), client.MoveOptions{})
				if err == nil {
					_, err = c.Lagging().Stat(t.Context(), name(n+1))
				}
				if err != nil {
					t.Error(err)
				}
				select {
				case moved <- struct{}{}:
				case <-stop:
					return
				}
			}
		})
	}
	progress := func() {
		for range 3 * workers {
			<-moved
		}
	}
	for range kills {
		progress()
		committer := cluster.Committer()
		cluster.Kill(committer)
		progress()
		cluster.Restart(committer)
		cluster.Await(committer, (*api.ServerStatus).GetReady)
	}
	close(stop)
	group.Wait()
}

func TestListingOutlivesItsServer(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3, servertest.RealTick)
	writer, ctx := cluster.Client(), t.Context()
	// More than the connection's window, so that it cannot all have been sent.
	const files, batch = 4000, 500
	padded := client.PutOptions{Metadata: client.Metadata{Attrs: map[string][]byte{"padding": make([]byte, 3000)}}}
	for i := 0; i < files; i += batch {
		tx := writer.Begin()
		for j := range batch {
			tx.Put(fmt.Sprintf("/%05d", i+j), nil, padded)
		}
		must(t)(tx.Commit(ctx))
	}
	c, err := client.Dial(ctx, client.Config{Servers: cluster.Addresses, InOrder: true})
	ok(t, err)
	defer c.Close()

	n := 0
	for info, err := range c.List(ctx, "/", client.ListOptions{}) {
		if ok(t, err); info.Name != fmt.Sprintf("%05d", n) {
			t.Fatalf("entry %d is %s", n, info.Name)
		}
		if n++; n == 1 {
			must(t)(writer.Remove(ctx, fmt.Sprintf("/%05d", files-1), client.RemoveOptions{}))
			cluster.Kill(0)
		}
	}
	if n != files {
		t.Fatalf("listed %d of %d", n, files)
	}
}

// lateEnding is a context that ends well after its deadline. No attempt begins past that, so the last one has time for
// its answer. Without that answer, "outcome unknown" would be right.
type lateEnding struct {
	context.Context
	deadline time.Time
}

func (c lateEnding) Deadline() (time.Time, bool) { return c.deadline, true }

func TestWithoutQuorumAWriteIsKnownNotToHaveHappened(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 3, servertest.RealTick)
	survivor := (cluster.Committer() + 1) % 3
	c := cluster.Client(survivor)
	put(t, c, "/f")
	ok(t, second(c.Stat(t.Context(), "/f"))) // The survivor may have passed the answer on before it had the version itself.
	cluster.Kill((survivor + 1) % 3)
	cluster.Kill((survivor + 2) % 3)
	cluster.Await(survivor, func(s *api.ServerStatus) bool { return s.Committer == "" })

	_, err := mkdir(lateEnding{within(t, 15*time.Second), time.Now().Add(2 * time.Second)}, c)
	wantCode(t, err, client.ErrUnavailable)
	_, err = c.Stat(within(t, time.Second), "/f")
	wantCode(t, err, client.ErrUnavailable)
	_, err = c.Lagging().Stat(t.Context(), "/f")
	ok(t, err)
}

func TestBodiesOnTheHostileStore(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.StartOn(t, fakestore.Hostile(), 1).Client(), t.Context()
	data := random(20 << 20)
	must(t)(c.Put(ctx, "/fresh", data, client.PutOptions{}))
	if got, _, err := c.ReadFile(ctx, "/fresh"); !bytes.Equal(got, data) {
		t.Errorf("read %d bytes, %v", len(got), err)
	}

	archive := fakestore.DefaultArchive()
	object := &client.Reference{Bucket: fakestore.ArchiveBucket, Key: archive.Key(7), Size: uint64(archive.Size(7)), Etag: archive.ETag(7)}
	must(t)(c.PutReference(ctx, "/archived", object, client.PutOptions{}))
	f, err := c.Open(ctx, "/archived")
	ok(t, err)
	defer f.Close()
	got, want := make([]byte, 1000), make([]byte, 1000)
	_, _ = archive.Open(7).ReadAt(want, f.Size()-1000)
	if _, err := f.ReadAt(got, f.Size()-1000); !bytes.Equal(got, want) {
		t.Errorf("wrong bytes at the end of the reference: %v", err)
	}
}

func TestAServerThatHangsUpDuringTheHandshakeIsOnlyUnavailable(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	defer l.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		defer cancel()
		for range 3 { // a client that took it for final would not come back
			conn, err := l.Accept()
			if err != nil {
				return
			}
			_ = conn.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	_, err = client.Dial(ctx, client.Config{Servers: []string{l.Addr().String()}, TLS: &tls.Config{ServerName: api.ServerName}})
	wantCode(t, err, api.Code_UNAVAILABLE)
}

// The session still seems well, and the connection of the other calls has come to lead elsewhere.
func TestACallThatIsMeantForAnotherTreeIsRefused(t *testing.T) {
	t.Parallel()
	own, other := servertest.Start(t, 1).Config(""), servertest.Start(t, 1).Config("")
	session, err := own.Connect(own.Servers[0])
	ok(t, err)
	defer session.Close()
	c, err := conn.Dial(t.Context(), conn.Options{
		Servers: own.Servers,
		Connect: func(_ string, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
			return grpc.NewClient(other.Servers[0], append(extra, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
		},
		OpenSession: func(ctx context.Context, _ string, _ *grpc.ClientConn, _ *framing.Knock) (api.Tree_SessionClient, error) {
			return api.NewTreeClient(session).Session(ctx)
		},
	})
	ok(t, err)
	defer c.Close()
	ok(t, c.Call(t.Context(), func(ctx context.Context, to grpc.ClientConnInterface) error {
		_, err = api.NewAdminClient(to).AwaitStored(ctx, &api.Stored{Version: 1})
		if err != nil && !strings.Contains(err.Error(), "another tree") {
			return err
		}
		return nil
	}))
	wantCode(t, conn.Err(api.AsError(err)), client.ErrUnavailable)
}
