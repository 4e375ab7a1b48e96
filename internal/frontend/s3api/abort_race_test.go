package s3api

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A token that may not delete ends an upload by emptying its copied parts. A completion that
// races with that may fail, but must not make an object of the emptied parts.
func TestACompletionThatRacesWithAnAbortMakesAWholeObjectOrNone(t *testing.T) {
	known.Bug(t)
	const putTime, tries = 100 * time.Millisecond, 10
	g := newGuarded(t)
	text := noise(api.MaxInline + 1)
	must(g.put("source", text))
	grant := &client.Grant{Path: "/runs", Read: true, Write: true}
	worker, janitor := g.as("worker", grant), g.as("janitor", grant)
	g.tokens.limit = 2
	must(0, g.cluster.Store.SetFaults(g.ctx(), fakestore.Faults{PutTime: fakestore.Latency{P50: putTime, P99: putTime}}))

	for try := range tries {
		key := new(fmt.Sprint("copy", try))
		id := must(worker.CreateMultipartUpload(g.ctx(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
		copied := must(worker.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: key, UploadId: id, PartNumber: new(int32(1)), CopySource: new("runs/source"),
		}))
		var aborting sync.WaitGroup
		aborting.Go(func() {
			_, _ = janitor.AbortMultipartUpload(g.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id})
		})
		time.Sleep(putTime * time.Duration(try) / tries)
		_, err := worker.CompleteMultipartUpload(g.ctx(), &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: key, UploadId: id,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag}}},
		})
		aborting.Wait()
		if got := g.get(*key); err == nil && got != text {
			t.Fatalf("the completion succeeded, and the object has %d bytes of %d", len(got), len(text))
		}
	}
}
