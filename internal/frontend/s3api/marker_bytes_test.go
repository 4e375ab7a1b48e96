package s3api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// rclone and s3cmd page by NextMarker, and ask for no encoding. XML cannot hold every byte that
// a name can, but a page that ends at such a name must still be followed by the next one.
func TestAListingGoesOnAfterANameThatXMLCannotHold(t *testing.T) {
	for what, odd := range map[string]string{"Latin-1": "m\xfcller", "a control character": "m\x01"} {
		t.Run(what, func(t *testing.T) {
			r := newRig(t)
			tx, plain := r.tree.Begin(), []string{"a", "mb", "z"}
			for _, name := range append([]string{odd}, plain...) {
				tx.Put("/runs/"+name, nil, client.PutOptions{})
			}
			must(tx.Commit(r.ctx()))

			var keys []string
			in := &s3.ListObjectsInput{Bucket: bucket, MaxKeys: new(int32(1))}
			for more := true; more; {
				if len(keys) > 20 {
					t.Fatalf("a listing of four files does not end: %q", keys)
				}
				page := must(r.ListObjects(r.ctx(), in))
				keys = append(keys, lines(page.Contents, nil)...)
				in.Marker, more = page.NextMarker, aws.ToBool(page.IsTruncated)
			}
			keys = slices.DeleteFunc(keys, func(key string) bool { return !slices.Contains(plain, key) })
			r.expect("the keys with plain names", fmt.Sprint(keys), fmt.Sprint(plain))
		})
	}
}
