package s3api

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestAListingOfUploadsGoesOnBeyondItsFirstPage(t *testing.T) {
	r := newRig(t)
	want := []string{"a", "b", "b", "c", "d"}
	for _, key := range want {
		must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key}))
	}
	var keys []string
	pages := s3.NewListMultipartUploadsPaginator(r.Client, &s3.ListMultipartUploadsInput{Bucket: bucket, MaxUploads: new(int32(2))})
	for pages.HasMorePages() && len(keys) <= len(want) {
		page, err := pages.NextPage(r.ctx())
		if err != nil {
			t.Fatalf("after %q: %v", keys, err)
		}
		for _, upload := range page.Uploads {
			keys = append(keys, *upload.Key)
		}
	}
	r.expect("the uploads", fmt.Sprint(keys), fmt.Sprint(want))
}

// A cleaner aborts each page before it asks for the next, so the marker names an upload that has ended.
func TestAListingOfUploadsGoesOnAfterOneThatHasEnded(t *testing.T) {
	r := newRig(t)
	keys := map[string]string{}
	for _, key := range []string{"a", "a", "a", "b/1", "b/2", "m\x01", "m\x01", "mb"} {
		keys[*must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})).UploadId] = key
	}
	var met []string
	in := &s3.ListMultipartUploadsInput{Bucket: bucket, Delimiter: new("/"), MaxUploads: new(int32(1))}
	for more := true; more && len(met) <= len(keys); {
		page := must(r.ListMultipartUploads(r.ctx(), in))
		for _, u := range page.Uploads {
			met = append(met, keys[*u.UploadId])
			must(r.AbortMultipartUpload(r.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: new(keys[*u.UploadId]), UploadId: u.UploadId}))
		}
		for _, common := range page.CommonPrefixes {
			met = append(met, *common.Prefix)
		}
		in.KeyMarker, in.UploadIdMarker, more = page.NextKeyMarker, page.NextUploadIdMarker, *page.IsTruncated
	}
	r.expect("what was met", fmt.Sprintf("%q", met), `["a" "a" "a" "b/" "m\x01" "m\x01" "mb"]`)
}
