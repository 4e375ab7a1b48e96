package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// startHiding returns a cluster whose store shows nothing, once each server knows that and counts all the others as running.
func startHiding(t *testing.T, servers int) *servertest.Cluster {
	const hidden = 1000 * time.Hour
	cluster := servertest.StartOn(t, fakestore.Calm().WithHidden(hidden), servers, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.HandoverFor = hidden // As in production, a copy lasts until the store shows its chunk.
	})
	ctx := within(t, 3*time.Minute)
	c := cluster.Client()
	for i := range servers {
		for cluster.Node(i).Counters()["store_hides"] == 0 || len(helloOf(t, cluster, i).GetAbsent()) > 0 {
			ok(t, second(c.Put(ctx, "/commit", nil, client.PutOptions{Replace: true})))
		}
	}
	return cluster
}

func connect(t *testing.T, cluster *servertest.Cluster, token, address string) *grpc.ClientConn {
	conn, err := cluster.Config(token).Connect(address)
	ok(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func helloOf(t *testing.T, cluster *servertest.Cluster, i int) *api.Hello {
	conn := connect(t, cluster, cluster.Admin, cluster.Addresses[i])
	defer conn.Close()
	session, err := api.NewTreeClient(conn).Session(t.Context())
	ok(t, err)
	frame, err := session.Recv()
	ok(t, err)
	return frame.GetHello()
}

// tapCopies shows tap each grant that a client reads with, and each frame that it receives.
func tapCopies(config *client.Config, tap func(message any)) {
	config.DialOptions = append(config.DialOptions, grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			if err != nil || method != api.Copies_GetCopy_FullMethodName {
				return stream, err
			}
			return tappedStream{stream, tap}, nil
		}))
}

type tappedStream struct {
	grpc.ClientStream
	tap func(any)
}

func (s tappedStream) SendMsg(m any) error {
	s.tap(m)
	return s.ClientStream.SendMsg(m)
}

func (s tappedStream) RecvMsg(m any) error {
	if err := s.ClientStream.RecvMsg(m); err != nil {
		return err
	}
	s.tap(m)
	return nil
}

// readGrant reads a fresh file, and returns the grant for one of its copies.
func readGrant(t *testing.T, cluster *servertest.Cluster, path string, want []byte) *api.CopyGrant {
	grants := make(chan *api.CopyGrant, 1)
	reader := dialWith(t, cluster, func(config *client.Config) {
		tapCopies(config, func(message any) {
			if grant, isGrant := message.(*api.CopyGrant); isGrant {
				select {
				case grants <- grant:
				default:
				}
			}
		})
	})
	got, _, err := reader.ReadFile(within(t, 2*time.Minute), path)
	ok(t, err)
	if !bytes.Equal(got, want) {
		t.Fatal("the bytes are wrong")
	}
	return <-grants
}

func TestAFreshFileIsReadWhileTheStoreHidesIt(t *testing.T) {
	t.Parallel()
	cluster := startHiding(t, 1)
	ctx := within(t, 2*time.Minute)
	for _, size := range []int{api.MaxInline + 1, api.CopyFrameSize, 2*api.CopyFrameSize - 7, chunkSize + 300_000} {
		path := fmt.Sprint("/", size)
		data := random(size)
		ok(t, second(cluster.Client().Put(ctx, path, data, client.PutOptions{})))
		readGrant(t, cluster, path, data)

		// A range is checked against the chunk's index, which comes from the copy too.
		f, err := cluster.Client().Open(ctx, path)
		ok(t, err)
		got := make([]byte, 1000)
		ok(t, second(f.ReadAt(got, int64(size/2))))
		ok(t, f.Close())
		if !bytes.Equal(got, data[size/2:][:len(got)]) {
			t.Fatalf("the middle of %s is wrong", path)
		}
	}
}

func TestEveryServerFindsTheCopy(t *testing.T) {
	t.Parallel()
	cluster := startHiding(t, 3)
	ctx := within(t, 3*time.Minute)
	data := random(100_000)
	var clients []*client.Client
	for i := range cluster.Addresses {
		clients = append(clients, dialWith(t, cluster, func(config *client.Config) {
			config.Servers = slices.Concat(cluster.Addresses[i:], cluster.Addresses[:i])
			config.InOrder = true
		}))
	}
	for n := range 9 {
		path := fmt.Sprint("/", n)
		ok(t, second(clients[n%3].Put(ctx, path, data, client.PutOptions{})))
		wantFile(t, clients[n/3], path, data)
	}
}

func TestACopyIsFoundAfterAServerHasJoined(t *testing.T) {
	t.Parallel()
	cluster := startHiding(t, 1)
	ctx := within(t, 3*time.Minute)
	data := random(100_000)
	writer := cluster.Client()
	const files = 16 // About half of them will belong to the newcomer.
	for n := range files {
		ok(t, second(writer.Put(ctx, fmt.Sprint("/", n), data, client.PutOptions{})))
	}
	cluster.AddFollower()
	for len(helloOf(t, cluster, 0).GetServers()) < 2 {
		ok(t, second(writer.Put(ctx, "/commit", nil, client.PutOptions{Replace: true})))
	}
	reader := dialWith(t, cluster, func(config *client.Config) { config.InOrder = true })
	for n := range files {
		wantFile(t, reader, fmt.Sprint("/", n), data)
	}
}

// showOnMiss makes the store show all its objects once it has answered a request with 404, and gate is closed.
type showOnMiss struct {
	cluster *servertest.Cluster
	gate    <-chan struct{}
}

func (s showOnMiss) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	select {
	case <-s.gate:
		_ = s.cluster.Store.SetFaults(request.Context(), fakestore.Calm()) // The next 404 tries again.
	default:
	}
	return response, nil
}

func TestAReaderWaitsForTheStoreIfTheCopyIsLost(t *testing.T) {
	t.Parallel()
	cluster := startHiding(t, 3)
	ctx := within(t, 3*time.Minute)
	data := random(100_000)
	writer := cluster.Client()
	ok(t, second(writer.Put(ctx, "/f", data, client.PutOptions{})))
	holder := -1
	for holder < 0 && ctx.Err() == nil {
		holder = slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return cluster.Node(i).Counters()["handover_bytes"] > 0 })
		if holder < 0 {
			ok(t, second(writer.Put(ctx, "/f", data, client.PutOptions{Replace: true})))
		}
	}
	ok(t, writer.Close())
	cluster.Kill(holder)

	open := make(chan struct{})
	close(open)
	reader := dialWith(t, cluster, func(config *client.Config) {
		config.HTTPClient = &http.Client{Transport: showOnMiss{cluster, open}}
	})
	wantFile(t, reader, "/f", data)
}

func TestADamagedCopyIsNotBelieved(t *testing.T) {
	t.Parallel()
	cluster := startHiding(t, 1)
	data := random(100_000)
	ok(t, second(cluster.Client().Put(t.Context(), "/f", data, client.PutOptions{})))
	damaged, markDamaged := context.WithCancel(t.Context())
	defer markDamaged()
	reader := dialWith(t, cluster, func(config *client.Config) {
		config.HTTPClient = &http.Client{Transport: showOnMiss{cluster, damaged.Done()}}
		tapCopies(config, func(message any) {
			if frame, isFrame := message.(*api.CopyFrame); isFrame {
				frame.Data[0]++
				markDamaged()
			}
		})
	})
	wantFile(t, reader, "/f", data)
}

func TestAGrantIsForOneTokenAndOneUse(t *testing.T) {
	t.Parallel()
	cluster := startHiding(t, 1)
	ctx := within(t, 2*time.Minute)
	data := random(100_000)
	ok(t, second(cluster.Client().Put(ctx, "/f", data, client.PutOptions{})))
	grant := readGrant(t, cluster, "/f", data)
	get := func(token string, change func(*api.CopyGrant)) error {
		changed := proto.CloneOf(grant)
		change(changed)
		stream, err := api.NewCopiesClient(connect(t, cluster, token, grant.GetServer())).GetCopy(ctx, changed)
		ok(t, err)
		if _, err := stream.Recv(); err != nil {
			return api.AsError(err)
		}
		return nil
	}
	ok(t, get(cluster.Admin, func(*api.CopyGrant) {}))
	wantCode(t, get(cluster.Admin, func(g *api.CopyGrant) { g.Offset++ }), client.ErrDenied)
	wantCode(t, get(cluster.Admin, func(g *api.CopyGrant) { g.Size++ }), client.ErrDenied)
	wantCode(t, get(cluster.Admin, func(g *api.CopyGrant) { g.Key += "0" }), client.ErrDenied)
	other, err := admin.Of(cluster.Client()).CreateToken(ctx, "other", admin.TokenOptions{Grants: []*api.Grant{{Path: "/other", Read: true}}})
	ok(t, err)
	wantCode(t, get(other.Bearer(), func(*api.CopyGrant) {}), client.ErrDenied)

	for _, write := range []bool{false, true} {
		changed := proto.CloneOf(grant)
		changed.Write = write
		stream, err := api.NewCopiesClient(connect(t, cluster, cluster.Admin, grant.GetServer())).PutCopy(ctx)
		ok(t, err)
		_ = stream.Send(&api.CopyFrame{Grant: changed}) // The answer tells.
		wantCode(t, api.AsError(second(stream.CloseAndRecv())), client.ErrDenied)
	}
}

func TestNothingIsCopiedIfTheStoreHidesNothing(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, 1)
	data := random(100_000)
	ok(t, second(cluster.Client().Put(t.Context(), "/f", data, client.PutOptions{})))
	reader := dialWith(t, cluster, func(config *client.Config) {
		tapCopies(config, func(any) { t.Error("the reader asked for a copy") })
	})
	wantFile(t, reader, "/f", data)
	if held := cluster.Node(0).Counters()["handover_bytes"]; held != 0 {
		t.Errorf("the server holds %d bytes", held)
	}
}
