package s3api

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The body may have been meant to name a version or a condition.
func TestADeleteWithABodyDeletesNothing(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "months of work"))
	in := &s3.DeleteObjectInput{Bucket: bucket, Key: new("file")}
	r.expect("the delete", code(r.DeleteObject(r.ctx(), in, withDocument("<VersionId>paper</VersionId>"))), "NotImplemented")
	r.expect("the tree", r.paths(), "file")
}

func TestACopyWithAChecksumToCheckIsRefused(t *testing.T) {
	r := newRig(t)
	must(r.put("file", "months of work"))
	must(r.put("other", "other"))
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("file")})).UploadId
	for _, line := range []string{"PUT /runs/file", "PUT /runs/file?partNumber=1&uploadId=" + *id} {
		r.expectIn(line, r.request(line, "X-Amz-Copy-Source: runs/other", "X-Amz-Checksum-Crc32: y/Q5Jg=="), "NotImplemented")
	}
	r.expect("the object", r.get("file"), "months of work")
}

func TestAListOfPartsMustHaveItsMD5(t *testing.T) {
	r := newRig(t)
	key := new("file")
	must(r.put("file", "months of work"))
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
	part := must(r.UploadPart(r.ctx(), &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("part")}))
	list := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *part.ETag)
	sendWithSumOf := func(text string) error {
		sum := md5.Sum([]byte(text))
		claim := altered(func(request *smithyhttp.Request) {
			*request = *must(request.SetStream(strings.NewReader(list)))
			request.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(sum[:]))
		})
		_, err := r.CompleteMultipartUpload(r.ctx(), &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id}, claim)
		return err
	}
	r.expect("another list's", code(0, sendWithSumOf("another list")), "BadDigest")
	r.expect("the object", r.get("file"), "months of work")
	must(0, sendWithSumOf(list))
	r.expect("the object", r.get("file"), "part")
}
