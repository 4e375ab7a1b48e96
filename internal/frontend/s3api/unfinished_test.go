package s3api

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAnUnfinishedFileIsNotPassedOffAsWhole(t *testing.T) {
	r := newRig(t)
	ctx, bucket, key := t.Context(), new("runs"), new("out")
	must(r.tree.Put(ctx, "/runs/out", []byte("half"), client.PutOptions{}))
	servertest.DeadWriter(t, r.tree, "/runs/out")
	_, getting := r.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	_, heading := r.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})
	_, copying := r.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("runs/out")})
	for _, err := range []error{getting, heading, copying} {
		if err == nil || !strings.Contains(err.Error(), "StatusCode: 409") {
			t.Error("got", err)
		}
	}
	must(r.tree.DeclareWhole(ctx, "/runs/out"))
	must(r.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})).Body.Close()
}
