package s3api

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// S3 allows 10,000 parts, and the aws command sends a file of 80 to 160 GB in parts of 16 MiB.
// To spare sending so much, one part is uploaded, and its record is cloned for all the others.
func TestAnUploadOfTheMostPartsCanBeCompleted(t *testing.T) {
	known.Bug(t)
	const partSize = 16 << 20
	r := newRig(t)
	id := r.begin()
	first := must(r.part(id, 1, noise(partSize)))
	dir := "/runs/" + uploadPrefix + *id
	parts := []types.CompletedPart{first}
	tx := r.tree.Begin()
	for number := int32(2); number <= maxParts; number++ {
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: first.ETag})
		if tx.Copy(partPath(dir, 1), partPath(dir, number), client.CopyOptions{}); tx.Len() == 1000 || number == maxParts {
			must(tx.Commit(r.ctx()))
			tx = r.tree.Begin()
		}
	}

	if _, err := r.complete(id, parts...); err != nil {
		t.Fatalf("every part was accepted, but the upload cannot be completed: %v", err)
	}
	r.expect("its size", fmt.Sprint(*must(r.head(*largeKey)).ContentLength), fmt.Sprint(int64(maxParts)*partSize))
}
