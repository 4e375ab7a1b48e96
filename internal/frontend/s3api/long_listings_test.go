package s3api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// putLongKeys makes a page's worth of keys that S3 allows, and that XML writes five times as long.
func (r *rig) putLongKeys() {
	dir := "/runs" + strings.Repeat("/"+strings.Repeat("'", 250), 4)
	tx := r.tree.Begin().Mkdir(dir, client.MkdirOptions{Parents: true})
	for i := range maxKeys {
		tx.Put(fmt.Sprint(dir, "/", i), nil, client.PutOptions{})
	}
	must(tx.Commit(r.ctx()))
}

// The gateway answers with an internal error in place of over 4 MiB of XML.
func TestAListingOfLongKeysComesInShorterPages(t *testing.T) {
	r := newRig(t)
	r.putLongKeys()
	keys := map[string]bool{}
	for pages := s3.NewListObjectsV2Paginator(r.Client, &s3.ListObjectsV2Input{Bucket: bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(r.ctx())
		if err != nil {
			t.Fatal(err)
		}
		for _, o := range page.Contents {
			keys[*o.Key] = true
		}
	}
	r.expect("the keys", fmt.Sprint(len(keys)), fmt.Sprint(maxKeys))
}

// A page is held for a minute if its client does not read it, and a token may have thousands of requests under way.
func TestAListingCountsForItsSize(t *testing.T) {
	r := newRig(t)
	r.putLongKeys()
	r.Client = dial(startWith(t, Config{Keys: OneKey{"id", "secret", r.tree}, TokenRequests: 4}), "id", "secret")
	list := func(keys int32) string {
		return code(r.ListObjectsV2(r.ctx(), &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: &keys}))
	}
	hole := &api.Patch{Path: "/runs/zeros", Create: true, Edits: []*api.Edit{{Content: &api.Edit_Size{Size: 1 << 30}}}}
	must(r.tree.Begin().Patch(hole).Commit(r.ctx()))
	stalled := must(r.GetObject(r.ctx(), &s3.GetObjectInput{Bucket: bucket, Key: new("zeros")}))
	r.expect("a short page beside a download", list(1), "")
	r.expect("a page of a megabyte beside it", list(200), "SlowDown")
	must(0, stalled.Body.Close())
	for deadline := time.Now().Add(time.Minute); list(200) != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a token's only request is refused for its size")
		}
	}
}
