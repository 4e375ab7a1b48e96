package s3api

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// No S3 client can make such a path, but a mount can. The token for the next page holds it, and a request's headers have 8 KiB.
func TestAListingGoesOnAfterAVeryLongPath(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	long := "/runs" + strings.Repeat("/"+strings.Repeat("a", 250), 30)
	must(r.tree.Begin().Put(long, nil, client.PutOptions{Parents: true}).Put("/runs/z", nil, client.PutOptions{}).Commit(r.ctx()))
	var last string
	for pages := s3.NewListObjectsV2Paginator(r.Client, &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(r.ctx())
		if err != nil {
			t.Fatal(err)
		}
		for _, o := range page.Contents {
			last = *o.Key
		}
	}
	r.expect("the last key", last, "z")
}

// A quote takes five bytes in XML, and the gateway sends no more than 4 MiB.
func TestAListingOfUploadsWithLongKeysComesInShorterPages(t *testing.T) {
	r := newRig(t)
	dir := strings.Repeat(strings.Repeat("'", 250)+"/", 4)
	const uploads = 850
	const writers = 25
	together(writers, func(first int) {
		for i := first; i < uploads; i += writers {
			must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new(fmt.Sprint(dir, i))}))
		}
	})
	var listed int
	keys := map[string]bool{}
	for pages := s3.NewListMultipartUploadsPaginator(r.Client, &s3.ListMultipartUploadsInput{Bucket: bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(r.ctx())
		if err != nil {
			t.Fatal(err)
		}
		listed += len(page.Uploads)
		for _, u := range page.Uploads {
			keys[*u.Key] = true
		}
	}
	r.expect("the uploads and their keys", fmt.Sprint(listed, len(keys)), fmt.Sprint(uploads, uploads))
}

// The request has its quotes as they are, as Python's SDK sends them, and the answer has five bytes for each.
func TestADeleteOfManyLongKeysIsAnswered(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	r.putLongKeys()
	var keys []types.ObjectIdentifier
	for i := range maxKeys {
		keys = append(keys, types.ObjectIdentifier{Key: new(fmt.Sprint(strings.Repeat(strings.Repeat("'", 250)+"/", 4), i))})
	}
	unescape := middleware.SerializeMiddlewareFunc("unescape",
		func(ctx context.Context, in middleware.SerializeInput, next middleware.SerializeHandler) (middleware.SerializeOutput, middleware.Metadata, error) {
			request := in.Request.(*smithyhttp.Request)
			body := string(must(io.ReadAll(request.GetStream())))
			in.Request = must(request.SetStream(strings.NewReader(strings.ReplaceAll(body, "&#39;", "'"))))
			return next.HandleSerialize(ctx, in)
		})
	plain := s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Serialize.Add(unescape, middleware.After) })
	r.expect("the delete", code(r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: keys}}, plain)), "")
}
