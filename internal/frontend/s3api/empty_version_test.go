package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// A script whose version was never filled in has not asked for the newest.
func TestAnEmptyVersionIsNotTakenForTheNewest(t *testing.T) {
	r := newRig(t)
	key, none := new("file"), new("")
	must(r.put(*key, "today's results"))
	r.expect("a get", r.fetch(&s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: none}), "InvalidArgument")
	copied := code(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("runs/file?versionId=")}))
	r.expect("a copy", copied, "InvalidArgument")
	r.expect("a delete", code(r.DeleteObject(r.ctx(), &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: none})), "InvalidArgument")
	batch := must(r.DeleteObjects(r.ctx(), &s3.DeleteObjectsInput{
		Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key, VersionId: none}}},
	}))
	if len(batch.Errors) != 1 || *batch.Errors[0].Code != "InvalidArgument" {
		t.Errorf("a batch delete had %d errors, and deleted %d objects", len(batch.Errors), len(batch.Deleted))
	}
	r.expect("the tree", r.paths(), "file")
}
