package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
)

var errCut = errors.New("the body was cut short")

// read gets an object through S3, however long that takes.
func (r *race) read(ctx context.Context, name string) (body []byte, etag *string, err error) {
	err = insist(ctx, func() error {
		out, err := r.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: r.bucket, Key: r.key(name)}, r.anywhere)
		if err != nil {
			return err
		}
		defer out.Body.Close()
		if body, err = io.ReadAll(out.Body); err != nil {
			return errCut
		}
		etag = out.ETag
		return nil
	})
	return body, etag, err
}

// appends has writers append lines to one object, each with If-Match. A line
// that was acknowledged is in every later read, and one that was refused in none.
func (r *race) appends(ctx context.Context) error {
	if _, err := r.Client.Put(ctx, r.path("log"), nil, client.PutOptions{Parents: true}); err != nil {
		return orUndecided(err)
	}
	var l appendLog
	var writers errgroup.Group
	for writer := range 3 {
		writers.Go(func() (err error) {
			for i := 0; i < 4 && err == nil; i++ {
				err = r.appendLine(ctx, &l, fmt.Sprintf("writer %d, line %d\n", writer, i))
			}
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return insist(ctx, func() error {
		body, _, err := r.Client.ReadFile(ctx, r.path("log"))
		if err != nil {
			return err
		}
		return l.known().check(body)
	})
}

type appendLog struct {
	mu sync.Mutex
	outcomes
}

type outcomes struct{ saved, refused []string }

func (l *appendLog) known() outcomes {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outcomes
}

func (o outcomes) check(body []byte) error {
	has := func(line string) bool { return bytes.Contains(body, []byte(line)) }
	if slices.ContainsFunc(o.refused, has) || slices.ContainsFunc(o.saved, func(line string) bool { return !has(line) }) {
		return fmt.Errorf("%q were saved and %q refused, but the log is %q", o.saved, o.refused, body)
	}
	return nil
}

func (r *race) appendLine(ctx context.Context, l *appendLog, line string) error {
	known := l.known()
	body, etag, err := r.read(ctx, "log")
	if err = errors.Join(err, known.check(body)); err != nil {
		return err
	}
	in := &s3.PutObjectInput{Bucket: r.bucket, Key: r.key("log"), Body: bytes.NewReader(append(body, line...)), IfMatch: etag}
	_, err = r.s3.PutObject(ctx, in, r.anywhere)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err == nil:
		l.saved = append(l.saved, line)
	case code(err) == "PreconditionFailed" || didNothing(err):
		l.refused = append(l.refused, line)
	case !transient(err):
		return err
	}
	return nil
}

// list returns the keys under the race's prefix, less that, two to a page.
func (r *race) list(ctx context.Context) (names []string, err error) {
	in := &s3.ListObjectsV2Input{Bucket: r.bucket, Prefix: &r.prefix, MaxKeys: new(int32(2))}
	for more := true; more && err == nil; {
		err = insist(ctx, func() error {
			page, err := r.s3.ListObjectsV2(ctx, in, r.anywhere)
			if err != nil {
				return err
			}
			for _, object := range page.Contents {
				names = append(names, strings.TrimPrefix(*object.Key, r.prefix))
			}
			in.ContinuationToken, more = page.NextContinuationToken, *page.IsTruncated
			time.Sleep(rand.N(50 * time.Millisecond))
			return nil
		})
	}
	if code(err) == "ExpiredToken" {
		err = errUndecided
	}
	return names, err
}

// listing pages through a run while the analyst renames it. It must be seen whole, under one name.
func (r *race) listing(ctx context.Context) error {
	const files = 9
	under := func(run string) (names []string) {
		for i := range files {
			names = append(names, fmt.Sprintf("%s/%d/out", run, i))
		}
		return names
	}
	tx := r.Client.Begin()
	for _, name := range under("a") {
		tx.Put(r.path(name), nil, client.PutOptions{Parents: true})
	}
	if _, err := tx.Commit(ctx); err != nil {
		return orUndecided(err)
	}
	var analyst sync.WaitGroup
	defer analyst.Wait()
	analyst.Go(func() {
		_, _ = r.Client.Move(ctx, r.path("a"), r.path("z"), client.MoveOptions{}) // any outcome will do
		_, _ = r.Client.Move(ctx, r.path("z"), r.path("a"), client.MoveOptions{})
	})
	time.Sleep(rand.N(100 * time.Millisecond))
	names, err := r.list(ctx)
	if err == nil && !slices.Equal(names, under("a")) && !slices.Equal(names, under("z")) {
		return fmt.Errorf("the listing is torn: %q", names)
	}
	return err
}

// purge is `aws s3 rm --recursive` while the analyst moves a file in. Unless the listing showed it, the file stays.
func (r *race) purge(ctx context.Context) error {
	outside := strings.TrimSuffix(r.path(""), "/") + "-result"
	if _, err := r.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: r.bucket, Key: r.key("run/old")}, r.anywhere); err != nil {
		return orUndecided(err)
	}
	if _, err := r.Client.Put(ctx, outside, nil, client.PutOptions{}); err != nil {
		return orUndecided(err)
	}
	var analyst sync.WaitGroup
	analyst.Go(func() {
		time.Sleep(rand.N(200 * time.Millisecond))
		_, _ = r.Client.Move(ctx, outside, r.path("run/result"), client.MoveOptions{}) // any outcome will do
	})
	time.Sleep(rand.N(100 * time.Millisecond))
	names, err := r.list(ctx)
	for _, name := range names {
		err = errors.Join(err, insist(ctx, func() error { return r.deleteListed(ctx, name) }))
	}
	if analyst.Wait(); err != nil {
		return err
	}
	return insist(ctx, func() error {
		at, err := r.Client.StatAll(ctx, []string{r.path("run/old"), outside, r.path("run/result")})
		if err != nil {
			return err
		}
		if kept := at[1].Entry != nil || at[2].Entry != nil; at[0].Entry != nil || kept == slices.Contains(names, "run/result") {
			return fmt.Errorf("%q were listed and deleted; the old file is %v, and the result %v or %v", names, at[0].Entry, at[1].Entry, at[2].Entry)
		}
		return nil
	})
}

// deleteListed deletes a key. An endpoint that has not listed the result refuses that, until the delete names its version.
func (r *race) deleteListed(ctx context.Context, name string) error {
	in := &s3.DeleteObjectInput{Bucket: r.bucket, Key: r.key(name)}
	_, err := r.s3.DeleteObject(ctx, in, r.anywhere)
	if name != "run/result" || code(err) != "OperationAborted" {
		return err
	}
	head, err := r.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: in.Bucket, Key: in.Key}, r.anywhere)
	if err != nil {
		return err
	}
	in.IfMatch = head.ETag
	_, err = r.s3.DeleteObject(ctx, in, r.anywhere)
	return err
}

// upload takes each step of a multipart upload to any endpoint, and again if it gets no answer.
func (r *race) upload(ctx context.Context) error {
	key, want := r.key("large"), history.Body(rand.Int64(), 1+rand.IntN(3<<20))
	begun, err := r.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: r.bucket, Key: key}, r.anywhere)
	if err != nil {
		return orUndecided(err)
	}
	part := types.CompletedPart{PartNumber: new(int32(1))}
	if err := insist(ctx, func() error {
		in := &s3.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: begun.UploadId, PartNumber: part.PartNumber, Body: bytes.NewReader(want)}
		out, err := r.s3.UploadPart(ctx, in, r.anywhere)
		if err == nil {
			part.ETag = out.ETag
		}
		return err
	}); err != nil {
		return err
	}
	if err := insist(ctx, func() error {
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}}
		in := &s3.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: begun.UploadId, MultipartUpload: parts}
		_, err := r.s3.CompleteMultipartUpload(ctx, in, r.anywhere)
		return err
	}); err != nil {
		return err
	}
	got, _, err := r.read(ctx, "large")
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%d bytes were uploaded, and %d others came back", len(want), len(got))
	}
	return err
}
