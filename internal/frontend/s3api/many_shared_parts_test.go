package s3api

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

// The aws command copies in parts of 8 MiB, so an object of 8.4 GB has more parts than one write may have patches.
// A token that may not delete must be able to end such a copy, and completing it must move no bytes.
func TestATokenThatMayNotDeleteCanEndACopyOfManyParts(t *testing.T) {
	g := newGuarded(t)
	must(g.put("source", noise(minPartSize)))
	worker := g.as("worker", &admin.Grant{Path: "/runs", Read: true, Write: true})
	copyParts := func() (*string, []types.CompletedPart) {
		id, parts := worker.begin(), make([]types.CompletedPart, api.MaxPatches+1)
		var group errgroup.Group
		group.SetLimit(32)
		for i := range parts {
			group.Go(func() error {
				number := new(int32(i + 1))
				copied, err := worker.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
					Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: number, CopySource: new("runs/source"),
				})
				if err == nil {
					parts[i] = types.CompletedPart{PartNumber: number, ETag: copied.CopyPartResult.ETag}
				}
				return err
			})
		}
		must(0, group.Wait())
		return id, parts
	}

	id, _ := copyParts()
	if _, err := worker.AbortMultipartUpload(g.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: largeKey, UploadId: id}); err != nil {
		t.Fatal("the upload cannot be aborted:", err)
	}

	total := func() string { return fmt.Sprint(must(g.tree.Stat(g.ctx(), "/runs")).Size / minPartSize) }
	g.expect("the parts' worth in the bucket after the abort", total(), "1")

	stored := func() int64 { return must(g.cluster.Store.Usage(g.ctx(), g.cluster.Store.Config.Prefix+"data/")).Bytes }
	id, parts := copyParts()
	before := stored()
	must(worker.complete(id, parts...))
	g.expect("what was stored", fmt.Sprint(stored()-before), "0")
	g.expect("the parts' worth in the bucket", total(), fmt.Sprint(1+len(parts)))
}
