package s3api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/client"
)

// lossyStream calls giveUp in place of sending a request that names a path.
type lossyStream struct {
	grpc.ClientStream
	path   string
	giveUp func()
}

func (s lossyStream) SendMsg(m any) error {
	if strings.Contains(fmt.Sprint(m), s.path) {
		s.giveUp()
		return nil
	}
	return s.ClientStream.SendMsg(m)
}

// A client takes NoSuchUpload for final, and reports as failed an upload that made its object.
func TestARepeatedCompletionThatCannotSeeTheObjectDoesNotDenyTheUpload(t *testing.T) {
	r := newRig(t)
	id := r.begin()
	one := must(r.part(id, 1, "results"))
	must(r.complete(id, one))

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	config := r.cluster.Config(r.cluster.Admin)
	config.DialOptions = append(config.DialOptions, grpc.WithStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, opts...)
			return lossyStream{stream, "/runs/" + *largeKey, giveUp}, err
		}))
	tree := must(client.Dial(t.Context(), config))
	defer tree.Close()
	_, err := (&call{client: tree}).completeUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: largeKey, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{one}},
	})
	if err == nil || errors.Is(err, errNoSuchUpload) {
		t.Errorf("the completion ends with %v", err)
	}
}
