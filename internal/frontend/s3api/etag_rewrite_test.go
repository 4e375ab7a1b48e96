package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// This is what a mount sends for a program that edits a file in place and then puts its time back.
func TestAnETagChangesWithTheBytesThoughSizeAndTimeStay(t *testing.T) {
	known.Bug(t)
	r := newRig(t)
	before := must(r.put("sheet", "sample=AAAA")).ETag
	info := must(r.tree.Stat(r.ctx(), "/runs/sheet"))
	must(r.tree.Begin().Patch(&api.Patch{
		Path: "/runs/sheet", Base: info.Version, Metadata: &api.Metadata{MtimeNs: new(info.MtimeNs)},
		Edits: []*api.Edit{{Offset: 7, Content: &api.Edit_Data{Data: []byte("BBBB")}}},
	}).Commit(r.ctx()))

	if after := must(r.head("sheet")).ETag; *after == *before {
		t.Errorf("the ETag is still %s, the MD5 of the old bytes", *after)
	}
	_, err := r.PutObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: new("sheet"), IfMatch: before})
	r.expect("a put that expects the old bytes", code(0, err), "PreconditionFailed")
}
