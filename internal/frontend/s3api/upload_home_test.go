package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client/admin"
)

func TestAnUploadIsKeptWhereItsTokenMayAlsoRead(t *testing.T) {
	g := newGuarded(t)
	key := new("mine/file")
	grants := []*admin.Grant{{Path: "/runs", Write: true}, {Path: "/runs/mine", Read: true}}
	credential := must(admin.Of(g.tree).CreateToken(g.ctx(), "worker", admin.TokenOptions{Grants: grants}))
	worker := dial(g.url, credential.Token.Id, credential.Secret)
	id := must(worker.CreateMultipartUpload(g.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	g.expect("its parts", code(worker.ListParts(g.ctx(), &s3.ListPartsInput{Bucket: bucket, Key: key, UploadId: id})), "")
	g.expect("an abort", code(worker.AbortMultipartUpload(g.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id})), "")
}
