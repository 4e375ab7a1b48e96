package s3api

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

const (
	largeSize = 1 << 30
	lanes     = 8 // parts under way at once, as in the SDK
)

// route is a way to move a large file to the store and back.
type route struct {
	name     string
	up, down func(ctx context.Context, key string) error
}

// BenchmarkLargeFile moves 1 GiB on the hostile store: straight, through the
// SDK, and through an endpoint. The routes take turns, so that they meet the
// same load, and each read waits until the store shows what was written.
//
//	go test ./internal/frontend/s3api -run '^$' -bench LargeFile -benchtime 3x
func BenchmarkLargeFile(b *testing.B) {
	cluster, data := servertest.StartOn(b, fakestore.Hostile(), 3), make([]byte, largeSize)
	must(rand.Read(data))
	tree, store := cluster.Client(), cluster.Store.Config
	must(tree.Mkdir(b.Context(), "/runs", client.MkdirOptions{}))
	direct := retrying(dial(store.Endpoints[0], store.AccessKey, store.SecretKey))
	endpoint := retrying(dial(start(b, OneKey{"id", "secret", cluster.Client()}), "id", "secret"))
	routes := []route{
		straight(direct, store.Bucket, data, 8<<20), bySDK(tree, data), byEndpoint(endpoint, data, 8<<20),
		straight(direct, store.Bucket, data, 16<<20), byEndpoint(endpoint, data, 16<<20),
		straight(direct, store.Bucket, data, 64<<20), byEndpoint(endpoint, data, 64<<20),
	}
	spent := map[string]time.Duration{}
	for b.Loop() {
		key := rand.Text()
		timed := func(name string, move func(context.Context, string) error, i int) {
			started := time.Now()
			must(0, move(b.Context(), fmt.Sprint(key, i)))
			spent[name] += time.Since(started)
		}
		for i, r := range routes {
			timed("up-"+r.name, r.up, i)
		}
		time.Sleep(11 * time.Second)
		for i, r := range routes {
			timed("down-"+r.name, r.down, i)
		}
	}
	for name, d := range spent {
		b.ReportMetric(float64(b.N)*(largeSize>>20)/d.Seconds(), name+"-MiB/s")
	}
}

// retrying retries what the hostile store fails, and takes no checksum beside the signature's.
func retrying(c *s3.Client) *s3.Client {
	return s3.New(c.Options(), func(o *s3.Options) {
		o.Retryer = retry.AddWithMaxBackoffDelay(retry.NewStandard(), 50*time.Millisecond)
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	})
}

func eachPart(size int, move func(i, from, to int) error) error {
	var group errgroup.Group
	group.SetLimit(lanes)
	for i := range largeSize / size {
		group.Go(func() error { return move(i, i*size, (i+1)*size) })
	}
	return group.Wait()
}

func drain(out *s3.GetObjectOutput, err error) error {
	if err != nil {
		return err
	}
	defer out.Body.Close()
	_, err = io.Copy(io.Discard, out.Body)
	return err
}

// straight keeps each part as an object, since the fake store has no multipart upload.
func straight(c *s3.Client, bucket string, data []byte, size int) route {
	name := func(key string, i int) *string { return new(fmt.Sprint("straight/", key, "/", i)) }
	return route{fmt.Sprint("store", size>>20), func(ctx context.Context, key string) error {
		return eachPart(size, func(i, from, to int) error {
			_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: name(key, i), Body: bytes.NewReader(data[from:to])})
			return err
		})
	}, func(ctx context.Context, key string) error {
		return eachPart(size, func(i, _, _ int) error {
			return drain(c.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: name(key, i)}))
		})
	}}
}

func bySDK(c *client.Client, data []byte) route {
	return route{"sdk", func(ctx context.Context, key string) error {
		_, err := c.PutFrom(ctx, "/runs/"+key, bytes.NewReader(data), client.PutOptions{})
		return err
	}, func(ctx context.Context, key string) error {
		file, err := c.Open(ctx, "/runs/"+key)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.WriteTo(io.Discard)
		return err
	}}
}

func byEndpoint(c *s3.Client, data []byte, size int) route {
	return route{fmt.Sprint("endpoint", size>>20), func(ctx context.Context, key string) error {
		id := must(c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})).UploadId
		parts := make([]types.CompletedPart, largeSize/size)
		must(0, eachPart(size, func(i, from, to int) error {
			number := new(int32(i + 1))
			out, err := c.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: id, PartNumber: number, Body: bytes.NewReader(data[from:to])})
			parts[i] = types.CompletedPart{PartNumber: number, ETag: must(out, err).ETag}
			return nil
		}))
		_, err := c.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: &key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		return err
	}, func(ctx context.Context, key string) error {
		return eachPart(size, func(_, from, to int) error {
			return drain(c.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", from, to-1))}))
		})
	}}
}
