package s3api

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestAListingOfUploadsGoesOnBeyondItsFirstPage(t *testing.T) {
	known.Bug(t)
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
