package s3api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// S3 allows 10,000 parts, and the aws command sends a file of 80 to 160 GB in parts of 16 MiB.
// To spare sending so much, one part is uploaded, and its record is cloned for all the others.
func TestAnUploadOfTheMostPartsCanBeCompleted(t *testing.T) {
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

// This copy of 280 GB has far more extents than one write can copy. Its source repeats one chunk.
func TestACopyOfHundredsOfGigabytesMovesNoBytes(t *testing.T) {
	const parts, chunksEach = 56, 2400
	g := newGuarded(t)
	text := noise(leastChunk)
	writeLease := must(g.tree.NewWriteLease(g.ctx(), time.Hour))
	chunk := must(writeLease.UploadChunk(g.ctx(), []byte(text)))
	must(g.tree.PutChunks(g.ctx(), "/runs/source", writeLease, slices.Repeat([]*client.Chunk{chunk}, chunksEach), client.PutOptions{}))
	stored := func() int64 { return must(g.cluster.Store.Usage(g.ctx(), g.cluster.Store.Config.Prefix+"data/")).Bytes }
	before := stored()

	worker := g.as("worker", &admin.Grant{Path: "/runs", Read: true, Write: true})
	id, copies := worker.begin(), make([]types.CompletedPart, parts)
	for i := range copies {
		number := new(int32(i + 1))
		copied := must(worker.UploadPartCopy(g.ctx(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: number, CopySource: new("runs/source"),
		}))
		copies[i] = types.CompletedPart{PartNumber: number, ETag: copied.CopyPartResult.ETag}
	}
	etag := *must(worker.complete(id, copies...)).ETag
	g.expect("what was stored", fmt.Sprint(stored()-before), "0")
	g.expect("its ETag", *must(g.head(*largeKey)).ETag, etag)
	g.expect("its end", g.fetch(&s3.GetObjectInput{Bucket: bucket, Key: largeKey, Range: new("bytes=-100")}), text[len(text)-100:])
	g.expect("the bucket's size", fmt.Sprint(must(g.tree.Stat(g.ctx(), "/runs")).Size), fmt.Sprint(int64(parts+1)*chunksEach*leastChunk))
}
