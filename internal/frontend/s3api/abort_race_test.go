package s3api

import (
	"errors"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

// A token that may not delete ends an upload by emptying its copied parts. A completion that
// races with that may fail, but must not make an object of the emptied parts.
func TestACompletionThatRacesWithAnAbortMakesAWholeObjectOrNone(t *testing.T) {
	g := newGuarded(t)
	must(g.put("source", noise(api.MaxInline+1)))
	grant := &admin.Grant{Path: "/runs", Read: true, Write: true}
	worker, janitor := g.as("worker", grant), g.as("janitor", grant)
	id := worker.begin()
	copied := must(worker.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: new(int32(1)), CopySource: new("runs/source"),
	}))
	tree, release, err := g.tokens.Client(g.ctx(), must(worker.Options().Credentials.Retrieve(g.ctx())).AccessKeyID)
	must(0, err)
	defer release()

	completion := &call{client: tree}
	u := must(completion.findUpload(g.ctx(), bucket, largeKey, id))
	must(janitor.AbortMultipartUpload(g.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: largeKey, UploadId: id}))
	parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag}}
	_, err = completion.join(g.ctx(), u, &s3.CompleteMultipartUploadInput{MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}, "0-1", "")
	if !errors.Is(err, errNoSuchUpload) {
		t.Errorf("the completion ends with %v", err)
	}
	g.expect("the object", g.get(*largeKey), "NoSuchKey")
}
