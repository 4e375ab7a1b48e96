package s3api

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/coppicefs/coppice/client"
)

// No S3 client can make such a path, but a mount can. The token for the next page holds it, and a request's headers have 8 KiB.
func TestAListingGoesOnAfterAVeryLongPath(t *testing.T) {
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

// Long paths come first, in runs, between short ones and last. What XML cannot hold takes nine bytes in the next request.
func TestEveryKindOfListingShowsEachLongPathOnce(t *testing.T) {
	r := newRig(t)
	tx, want := r.tree.Begin(), []string{}
	for _, dir := range []string{
		strings.Repeat(strings.Repeat("a", 250)+"/", 60), "b/", strings.Repeat(strings.Repeat("c", 250)+"/", 30),
		"d" + strings.Repeat(strings.Repeat("\xfc", 250)+"/", 4), "e/", strings.Repeat(strings.Repeat("ü", 125)+"/", 12),
	} {
		for _, name := range []string{"1-x", "1-y", "2"} {
			tx.Put("/runs/"+dir+name, nil, client.PutOptions{Parents: true})
			want = append(want, string([]rune(dir+name)))
		}
	}
	must(tx.Commit(r.ctx()))
	r.listInEveryWay(want, "", 1)
	r.listInEveryWay(want, "", 2)
	r.listInEveryWay(modelListing(want, "", "-", ""), "-", 1)
}

func (r *rig) listInEveryWay(want []string, delimiter string, limit int32) {
	var first, versions []string
	for in := (s3.ListObjectsInput{Bucket: bucket, Delimiter: &delimiter, MaxKeys: &limit}); len(first) <= len(want); {
		page := must(r.ListObjects(r.ctx(), &in))
		first, in.Marker = append(first, lines(page.Contents, page.CommonPrefixes)...), page.NextMarker
		if !*page.IsTruncated {
			break
		}
	}
	in := &s3.ListObjectVersionsInput{Bucket: bucket, Delimiter: &delimiter, MaxKeys: &limit}
	for pages := s3.NewListObjectVersionsPaginator(r.Client, in); pages.HasMorePages() && len(versions) <= len(want); {
		page := must(pages.NextPage(r.ctx()))
		for _, v := range page.Versions {
			versions = append(versions, *v.Key)
		}
		versions = append(versions, lines(nil, page.CommonPrefixes)...)
	}
	second := r.listAll(s3.ListObjectsV2Input{Bucket: bucket, Delimiter: &delimiter, MaxKeys: &limit})
	for kind, got := range map[string][]string{"the first kind": first, "the second kind": second, "versions": versions} {
		if !slices.Equal(got, want) {
			r.t.Errorf("a listing of %s, by %d with the delimiter %q:\ngot  %.3q\nwant %.3q", kind, limit, delimiter, got, want)
		}
	}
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

func TestAListingOfUploadsGoesOnAfterALongKeyThatXMLCannotHold(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{strings.Repeat(strings.Repeat("\x01", 250)+"/", 4) + "a", "z"} {
		must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key}))
	}
	in := &s3.ListMultipartUploadsInput{Bucket: bucket, MaxUploads: new(int32(1))}
	first := must(r.ListMultipartUploads(r.ctx(), in))
	in.KeyMarker, in.UploadIdMarker = first.NextKeyMarker, first.NextUploadIdMarker
	second, err := r.ListMultipartUploads(r.ctx(), in)
	if err != nil {
		t.Fatal(err)
	}
	r.expect("the second key", *second.Uploads[0].Key, "z")
}

// The request has its quotes as they are, as Python's SDK sends them, and the answer has five bytes for each.
func TestADeleteOfManyLongKeysIsAnswered(t *testing.T) {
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
	out, err := r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: keys}}, plain)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(out.Deleted, keys, func(d types.DeletedObject, id types.ObjectIdentifier) bool { return *d.Key == *id.Key }) {
		t.Errorf("the answer has %d keys as deleted, and %d errors", len(out.Deleted), len(out.Errors))
	}
}

func TestAQuietDeleteNamesOnlyWhatFailed(t *testing.T) {
	r := newRig(t)
	must(r.put("a", ""))
	batch := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("a")}, {Key: new("b//c")}}, Quiet: new(true)}
	out := must(r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: batch}))
	r.expect("the deleted, the failed and the trash", fmt.Sprint(len(out.Deleted), len(out.Errors), " ", r.trash()), "0 1 /runs/a")
}
