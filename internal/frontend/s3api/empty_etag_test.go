package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// A script whose ETag was never filled in has still asked for a condition.
func TestAnEmptyETagInABatchDeletesNothing(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "results"))
	objects := []types.ObjectIdentifier{{Key: new("file"), ETag: new("")}, {Key: new("file"), ETag: new(`""`)}}
	out := must(r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: objects}}))
	if len(out.Deleted) > 0 {
		t.Errorf("%d of the deletes were done", len(out.Deleted))
	}
	r.expect("the tree", r.paths(), "file")
}
