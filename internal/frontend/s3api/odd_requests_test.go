package s3api

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// altered changes a request that the SDK has made, before that is signed.
func altered(change func(*smithyhttp.Request)) func(*s3.Options) {
	step := middleware.SerializeMiddlewareFunc("alter", func(
		ctx context.Context, in middleware.SerializeInput, next middleware.SerializeHandler,
	) (middleware.SerializeOutput, middleware.Metadata, error) {
		change(in.Request.(*smithyhttp.Request))
		return next.HandleSerialize(ctx, in)
	})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Serialize.Add(step, middleware.After) })
}

func withDocument(document string) func(*s3.Options) {
	return altered(func(request *smithyhttp.Request) { *request = *must(request.SetStream(strings.NewReader(document))) })
}

// A part that is passed over would leave the object without its bytes.
func TestAListOfPartsThatIsNotUnderstoodMakesNoObject(t *testing.T) {
	r := newRig(t)
	key := new("file")
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	upload := func(number int32, data string) string {
		out := must(r.UploadPart(r.ctx(), &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: id, PartNumber: &number, Body: strings.NewReader(data)}))
		return fmt.Sprintf("<PartNumber>%d</PartNumber><ETag>%s</ETag>", number, *out.ETag)
	}
	parts := strings.NewReplacer("list", "CompleteMultipartUpload", "A", upload(1, strings.Repeat("a", minPartSize)), "B", upload(2, "tail"))
	send := func(document string) error {
		in := &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id}
		_, err := r.CompleteMultipartUpload(r.ctx(), in, withDocument(parts.Replace(document)))
		return err
	}
	for _, document := range []string{
		"<list><Part>AB</Part></list>",
		"<list><Part>A</Part><part>B</part></list>",
		"<list><Part>A<Part>B</Part></Part></list>",
		"<list><Part>A</Part>B</list>",
		"<list><Part>A</Part>&lt;Part&gt;</list>",
		"<list><Part>A</Part></list><list><Part>B</Part></list>",
	} {
		r.expect(document, code(0, send(document)), "MalformedXML")
	}
	must(0, send("\ufeff<?xml version=\"1.0\"?>\n<list>\r\n\t<Part>A</Part> <Part>B<Size>4</Size></Part></list>\n"))
	r.expect("the size", fmt.Sprint(*must(r.HeadObject(r.ctx(), &s3.HeadObjectInput{Bucket: bucket, Key: key})).ContentLength), fmt.Sprint(minPartSize+4))
}

func TestTagsThatAreNotUnderstoodReplaceNone(t *testing.T) {
	r := newRig(t)
	key := new("file")
	must(r.PutObject(r.ctx(), &s3.PutObjectInput{Bucket: bucket, Key: key, Tagging: new("sample=42")}))
	for _, document := range []string{
		"<Tagging><Tag><Key>a</Key><Value>b</Value></Tag></Tagging>",
		"<Tagging><TagSet><Tag><Key>a</Key><value>b</value></Tag></TagSet></Tagging>",
		"<Tagging>a=b</Tagging>",
	} {
		in := &s3.PutObjectTaggingInput{Bucket: bucket, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{}}}
		r.expect(document, code(r.PutObjectTagging(r.ctx(), in, withDocument(document))), "MalformedXML")
	}
	r.expect("the tags", fmt.Sprint(len(must(r.GetObjectTagging(r.ctx(), &s3.GetObjectTaggingInput{Bucket: bucket, Key: key})).TagSet)), "1")
}

// Each of these was carried out as a plain put, copy or delete of the whole object.
func TestARequestForSomethingElseLeavesTheObject(t *testing.T) {
	r := newRig(t)
	key, source := new("file"), new(*bucket+"/other")
	must(r.put("other", "other"))
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	etag := *must(r.put("file", "months of work")).ETag
	header := func(name, value string) func(*s3.Options) {
		return altered(func(request *smithyhttp.Request) { request.Header.Add(name, value) })
	}
	query := func(text string) func(*s3.Options) {
		return altered(func(request *smithyhttp.Request) { request.URL.RawQuery = text })
	}
	put, remove := &s3.PutObjectInput{Bucket: bucket, Key: key}, &s3.DeleteObjectInput{Bucket: bucket, Key: key, IfMatchSize: new(int64(14))}
	copied := &s3.CopyObjectInput{Bucket: bucket, Key: key, CopySource: source}
	part := &s3.UploadPartCopyInput{Bucket: bucket, Key: key, CopySource: source, UploadId: id, PartNumber: new(int32(1))}
	for what, got := range map[string]string{
		"an abort without its upload":     code(r.DeleteObject(r.ctx(), remove, query("x-id=AbortMultipartUpload"))),
		"a delete with two sizes":         code(r.DeleteObject(r.ctx(), remove, header("X-Amz-If-Match-Size", "15"))),
		"a delete of a range":             code(r.DeleteObject(r.ctx(), remove, header("Range", "bytes=0-1"))),
		"a part without its upload":       code(r.PutObject(r.ctx(), put, query("x-id=UploadPart"))),
		"a copy without its source":       code(r.PutObject(r.ctx(), put, query("x-id=CopyObject"))),
		"a put of a range":                code(r.PutObject(r.ctx(), put, header("Range", "bytes=0-1"))),
		"a part's copy without an upload": code(r.CopyObject(r.ctx(), copied, query("x-id=UploadPartCopy"))),
		"a copy of two sources":           code(r.CopyObject(r.ctx(), copied, header(copySource, *source+"2"))),
		"a part's copy of an empty range": code(r.UploadPartCopy(r.ctx(), part, header(copySource+"-range", ""))),
	} {
		r.expect(what, got, "NotImplemented")
	}
	r.expect("the object", *must(r.HeadObject(r.ctx(), &s3.HeadObjectInput{Bucket: bucket, Key: key})).ETag, etag)
}
