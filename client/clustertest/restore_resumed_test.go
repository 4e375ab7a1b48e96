package clustertest

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// scanCounter counts the listings of the trash that are not for just one item.
type scanCounter struct {
	grpc.ClientStream
	scans *atomic.Int64
}

func (s scanCounter) SendMsg(m any) error {
	if listing, ofTrash := m.(*api.ListTrashRequest); ofTrash && listing.Id == "" {
		s.scans.Add(1)
	}
	return s.ClientStream.SendMsg(m)
}

func TestAResumedRestoreDoesNotReadTheTrashForEachDirectory(t *testing.T) {
	t.Parallel()
	const directories = 50
	cluster, ctx := withShortHistory(t), within(t, 5*time.Minute)
	var scans atomic.Int64
	c := dialWith(t, cluster, func(c *client.Config) {
		c.DialOptions = append(c.DialOptions, grpc.WithChainStreamInterceptor(func(
			ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, o...)
			return scanCounter{stream, &scans}, err
		}))
	})
	planting, removal, firstRun := c.Begin(), c.Begin(), c.Begin()
	for i := range directories {
		dir := fmt.Sprint("/run/", i)
		planting.Put(dir+"/calls", nil, client.PutOptions{Parents: true})
		removal.Remove(dir+"/calls", client.RemoveOptions{}).Remove(dir, client.RemoveOptions{})
	}
	must(t)(planting.Commit(ctx))
	outlastHistory(t, c, must(t)(removal.Commit(ctx)))
	for item, err := range c.Trash(ctx) {
		ok(t, err)
		if item.Entry.GetKind() == api.Kind_DIRECTORY {
			firstRun.RestoreTrash(item.Id, "")
		}
	}
	must(t)(firstRun.Commit(ctx))

	scans.Store(0)
	restored, err := c.RestorePath(ctx, "/run", client.RestoreOptions{})
	if n := scans.Load(); err != nil || restored.Items != directories || n == 0 || n >= directories/2 {
		t.Errorf("%d items came back, for %d listings of the trash: %v", restored.Items, n, err)
	}
}
