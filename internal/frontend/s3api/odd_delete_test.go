package s3api

import (
	"context"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// What is passed over may have been a version or a condition, without which the newest object goes.
func TestABatchDeleteThatIsNotUnderstoodDeletesNothing(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "months of work"))
	send := func(objects string) string {
		rewrite := middleware.SerializeMiddlewareFunc("rewrite", func(
			ctx context.Context, in middleware.SerializeInput, next middleware.SerializeHandler,
		) (middleware.SerializeOutput, middleware.Metadata, error) {
			in.Request = must(in.Request.(*smithyhttp.Request).SetStream(strings.NewReader("<Delete>" + objects + "</Delete>")))
			return next.HandleSerialize(ctx, in)
		})
		in := &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("other")}}}}
		return code(r.DeleteObjects(r.ctx(), in, s3.WithAPIOptions(func(stack *middleware.Stack) error {
			return stack.Serialize.Add(rewrite, middleware.After)
		})))
	}
	for _, objects := range []string{
		"<Object><Key>file</Key><VersionID>2</VersionID></Object>",
		"<Object><Key>file</Key><IfMatch>other</IfMatch></Object>",
		"<Object><Key>file</Key></Object><VersionId>2</VersionId>",
		"<Object><Key>other</Key><Key>file</Key></Object>",
		"<Object><Key>file<unescaped/></Key></Object>",
	} {
		r.expect(objects, send(objects), "MalformedXML")
	}
	r.expect("the tree", r.paths(), "file")
	send("\n <Object>\n <Key>file</Key> <Size>14</Size> </Object> <Object><Key>other</Key></Object> <Quiet>true</Quiet>")
	r.expect("the tree after a good one", r.paths(), "")
}
