package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestAnEmptyLastPartDoesNotComeWithTheChecksumOfTheObject(t *testing.T) {
	r := newRig(t)
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: largeKey, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
	})).UploadId
	must(r.complete(id, must(r.part(id, 1, noise(minPartSize))), must(r.part(id, 2, ""))))
	in := &s3.HeadObjectInput{Bucket: bucket, Key: largeKey, ChecksumMode: types.ChecksumModeEnabled}
	if must(r.HeadObject(r.ctx(), in)).ChecksumCRC32 == nil {
		t.Error("the object has no checksum")
	}
	in.PartNumber = new(int32(2))
	if sum := must(r.HeadObject(r.ctx(), in)).ChecksumCRC32; sum != nil {
		t.Errorf("no bytes are said to have the checksum %s", *sum)
	}
}
