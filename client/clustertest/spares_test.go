package clustertest

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// tapRequests shows tap each request of a client's sessions.
func tapRequests(config *client.Config, tap func(*api.Request)) {
	config.DialOptions = append(config.DialOptions, grpc.WithChainStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return tappedStream{stream, func(message any) {
				sent, _ := message.(*api.Requests)
				encoded, _ := proto.Marshal(sent) // The SDK hands over its requests already encoded.
				frame := new(api.Requests)
				_ = proto.Unmarshal(encoded, frame)
				for _, request := range frame.GetRequests() {
					tap(request)
				}
			}}, err
		}))
}

func TestASeriesOfFilesUsesLeasesThatWereTakenBeforehandUnlessTheyHaveEnded(t *testing.T) {
	t.Parallel()
	ctx, cluster := within(t, 2*time.Minute), servertest.Start(t, 1)
	var used atomic.Uint64
	var ended atomic.Pointer[api.Lease]
	c := dialWith(t, cluster, func(config *client.Config) {
		tapRequests(config, func(r *api.Request) {
			for _, op := range r.GetWrite().GetOps() {
				if lease := op.GetPut().GetUpload().GetWriteLease(); lease != nil {
					used.Store(lease.Version)
				}
				for _, edit := range op.GetPatch().GetEdits() {
					used.Store(edit.GetChunk().GetWriteLease().GetVersion())
				}
			}
		})
		config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if sign, _ := req.(*api.SignUploadRequest); sign != nil && len(sign.Chunks) == 0 && ended.CompareAndSwap(nil, sign.WriteLease) {
					drop := &api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: sign.WriteLease}}}
					if _, err := cluster.Client().Apply(ctx, drop); err != nil { // The first spare ends just before its use.
						t.Error(err)
					}
				}
				return call(ctx, method, req, reply, conn, options...)
			}))
	})
	data := random(2 * api.MaxInline)
	for name, write := range map[string]func(path string) error{
		"/put": func(path string) error { return second(c.Put(ctx, path, data, client.PutOptions{})) },
		"/writer": func(path string) error {
			w := openWriter(t, c, path)
			return errors.Join(second(w.Write(data)), second(w.Sync()), w.Close())
		},
	} {
		for i, spares := 0, 0; spares < 3; i++ {
			path := fmt.Sprint(name, i)
			before := must(t)(c.Put(ctx, path+" before", nil, client.PutOptions{}))
			ok(t, write(path))
			wantFile(t, c, path, data)
			if lease := used.Load(); lease != 0 && lease <= before {
				spares++
			}
		}
	}
	if ended.Load() == nil {
		t.Error("no spare was ended")
	}
}
