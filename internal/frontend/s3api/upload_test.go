package s3api

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

var largeKey = new("a/large")

func (r *rig) begin() *string {
	in := &s3.CreateMultipartUploadInput{Bucket: bucket, Key: largeKey, Metadata: map[string]string{"lab": "4"}}
	return must(r.CreateMultipartUpload(r.ctx(), in)).UploadId
}

func (r *rig) part(id *string, number int32, body string) (types.CompletedPart, error) {
	out, err := r.UploadPart(r.ctx(), &s3.UploadPartInput{Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: &number, Body: strings.NewReader(body)})
	if err != nil {
		return types.CompletedPart{}, err
	}
	return types.CompletedPart{PartNumber: &number, ETag: out.ETag}, nil
}

func (r *rig) complete(id *string, parts ...types.CompletedPart) (*s3.CompleteMultipartUploadOutput, error) {
	return r.CompleteMultipartUpload(r.ctx(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: largeKey, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
}

func TestAnyEndpointServesAnyStepOfAnUpload(t *testing.T) {
	a := newRig(t)
	b, first := a.another(), noise(usualChunk+1)
	must(a.put("source", "the last part"))
	id := a.begin()
	stale := must(b.part(id, 1, noise(minPartSize)))
	one, unused := must(a.part(id, 1, first)), must(b.part(id, 2, "small"))
	a.expect("the ETag of several chunks", *one.ETag, fmt.Sprintf(`"%x"`, md5.Sum([]byte(first))))
	copied := must(b.UploadPartCopy(b.ctx(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: new(int32(7)), CopySource: new("runs/source"), CopySourceRange: new("bytes=4-7"),
	}))
	last := types.CompletedPart{PartNumber: new(int32(7)), ETag: copied.CopyPartResult.ETag}

	parts := must(a.ListParts(a.ctx(), &s3.ListPartsInput{Bucket: bucket, Key: largeKey, UploadId: id})).Parts
	a.expect("parts", fmt.Sprint(len(parts), *parts[0].Size), fmt.Sprint(3, len(first)))
	a.expect("uploads", *must(b.ListMultipartUploads(b.ctx(), &s3.ListMultipartUploadsInput{Bucket: bucket})).Uploads[0].UploadId, *id)
	a.expect("keys", fmt.Sprint(*must(b.ListObjectsV2(b.ctx(), &s3.ListObjectsV2Input{Bucket: bucket})).KeyCount), "1")
	a.expect("a replaced part", code(a.complete(id, stale, last)), "InvalidPart")
	a.expect("out of order", code(a.complete(id, one, one)), "InvalidPartOrder")
	a.expect("a small part", code(a.complete(id, one, unused, last)), "EntityTooSmall")

	etag := *must(b.complete(id, one, last)).ETag
	a.expect("again", *must(a.complete(id, one, last)).ETag, etag)
	a.expect("again, with other parts", code(a.complete(id, one)), "NoSuchUpload")
	a.expect("bytes", a.get(*largeKey), first+"last")
	a.expect("by number", a.fetch(&s3.GetObjectInput{Bucket: bucket, Key: largeKey, PartNumber: new(int32(2))}), "last")
	head := must(a.head(*largeKey))
	a.expect("head", *head.ETag+head.Metadata["lab"], etag+"4")
	a.expect("the tree", a.paths(), "a a/large source")
	a.expect("the trash", a.trash(), "")
}

func TestACopiedRangeMayLeaveItsEndOut(t *testing.T) {
	r := newRig(t)
	for _, text := range []string{"a small file", noise(2 * api.MaxInline)} {
		must(r.put("source", text))
		id := r.begin()
		copied := must(r.UploadPartCopy(r.ctx(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: new(int32(1)),
			CopySource: new("runs/source"), CopySourceRange: new("bytes=7-"),
		}))
		must(r.complete(id, types.CompletedPart{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag}))
		r.expect("bytes", r.get(*largeKey), text[7:])
	}
}

func TestAnAbortedUploadLeavesNothing(t *testing.T) {
	r := newRig(t)
	id := r.begin()
	one := must(r.part(id, 1, "one"))
	must(r.AbortMultipartUpload(r.ctx(), &s3.AbortMultipartUploadInput{Bucket: bucket, Key: largeKey, UploadId: id}))
	r.expect("a part", code(r.part(id, 2, "two")), "NoSuchUpload")
	r.expect("its end", code(r.complete(id, one)), "NoSuchUpload")
	r.expect("no id at all", code(r.part(new("../x"), 1, "")), "NoSuchUpload")
	r.expect("the tree", r.paths()+r.trash(), "")
}

func TestAnUploadWhoseWriteLeaseIsGoneMakesNoFile(t *testing.T) {
	r := newRig(t)
	id := r.begin()
	one := must(r.part(id, 1, "one"))
	_, writeLease, _ := strings.Cut(*id, ".")
	must(0, must(r.tree.ResumeWriteLease(writeLease, maxUploadDuration)).Drop(r.ctx()))
	r.expect("its end", code(r.complete(id, one)), "NoSuchUpload")
	r.expect("the key", r.get(*largeKey), "NoSuchKey")
}

func TestAnUploadOfOneEmptyPart(t *testing.T) {
	r := newRig(t)
	id := r.begin()
	must(r.complete(id, must(r.part(id, 1, ""))))
	r.expect("bytes", r.get(*largeKey), "")
}

func TestAnUploadsChecksumIsOfItsParts(t *testing.T) {
	r := newRig(t)
	id := must(r.CreateMultipartUpload(r.ctx(), &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: largeKey, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
	})).UploadId
	first := noise(minPartSize)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{must(r.part(id, 1, first)), must(r.part(id, 2, "last"))}}
	in := &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: largeKey, UploadId: id, MultipartUpload: parts, ChecksumCRC32: new("AAAAAA==")}
	r.expect("a wrong one", code(r.CompleteMultipartUpload(r.ctx(), in)), "BadDigest")
	in.ChecksumCRC32 = new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(first+"last")))))
	r.expect("the right one", code(r.CompleteMultipartUpload(r.ctx(), in)), "")
	head := must(r.HeadObject(r.ctx(), &s3.HeadObjectInput{Bucket: bucket, Key: largeKey, ChecksumMode: types.ChecksumModeEnabled}))
	r.expect("kept", *head.ChecksumCRC32, *in.ChecksumCRC32)
}

func TestACopiedPartSharesItsSourcesChunks(t *testing.T) {
	r := newRig(t)
	text := noise(minPartSize + 100)
	must(r.put("source", text))
	stored := func() int64 { return must(r.cluster.Store.Usage(r.ctx(), r.cluster.Store.Config.Prefix+"data/")).Bytes }
	before := stored()
	id := r.begin()
	copied := must(r.UploadPartCopy(r.ctx(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: new(int32(1)),
		CopySource: new("runs/source"), CopySourceRange: new(fmt.Sprint("bytes=7-", len(text)-1)),
	}))
	must(r.put("source", "another"))
	etag := *must(r.complete(id, types.CompletedPart{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag}, must(r.part(id, 2, "last")))).ETag
	r.expect("bytes", r.get(*largeKey), text[7:]+"last")
	r.expect("the ETag", *must(r.head(*largeKey)).ETag, etag)
	r.expect("the tree", r.paths(), "a a/large source")
	r.expect("what was stored", fmt.Sprint(stored()-before), fmt.Sprint(len("last")))
	content := must(r.tree.Internal().Reader.Start(r.ctx(), &api.Read{Path: "/runs/" + *largeKey}))
	r.expect("what a reader is sent from before the range", fmt.Sprint(content.Parts[0].Before), "0")
}

func TestPartsWithTooManyExtentsForOneWriteAreJoined(t *testing.T) {
	r := newRig(t)
	// Inline data counts against the size of a write, so two parts of these 3 MiB are too many for one.
	const pieces, piece = 48, api.MaxInline
	text := noise(pieces * piece)
	source := &api.Patch{Path: "/runs/source", Create: true}
	for data := range slices.Chunk([]byte(text), piece) {
		source.Edits = append(source.Edits, &api.Edit{Append: true, Content: &api.Edit_Data{Data: data}})
	}
	source.Edits = append(source.Edits, &api.Edit{Content: &api.Edit_Size{Size: minPartSize}})
	text += string(make([]byte, minPartSize-len(text)))
	must(r.tree.Begin().Patch(source).Commit(r.ctx()))
	id := r.begin()
	var parts []types.CompletedPart
	for _, number := range []int32{1, 2} {
		copied := must(r.UploadPartCopy(r.ctx(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: &number, CopySource: new("runs/source"),
		}))
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: copied.CopyPartResult.ETag})
	}
	must(r.complete(id, parts...))
	r.expect("bytes", r.get(*largeKey), text+text)
	r.expect("its metadata", must(r.head(*largeKey)).Metadata["lab"], "4")
	r.expect("the tree", r.paths()+r.trash(), "a a/large source")
}

func TestAPartWithTooManyExtentsToShareIsCopied(t *testing.T) {
	r := newRig(t)
	// Inline data counts against the size of a write, so no write can share all of this.
	text := noise(api.MaxWrite + api.MaxWrite/2)
	for half := range slices.Chunk([]byte(text), len(text)/2) {
		source := &api.Patch{Path: "/runs/source", Create: true}
		for data := range slices.Chunk(half, api.MaxInline) {
			source.Edits = append(source.Edits, &api.Edit{Append: true, Content: &api.Edit_Data{Data: data}})
		}
		must(r.tree.Begin().Patch(source).Commit(r.ctx()))
	}
	id := r.begin()
	copied := must(r.UploadPartCopy(r.ctx(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: new(int32(1)), CopySource: new("runs/source"),
	}))
	r.expect("the ETag of bytes that passed through", *copied.CopyPartResult.ETag, fmt.Sprintf(`"%x"`, md5.Sum([]byte(text))))
	must(r.complete(id, types.CompletedPart{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag}))
	r.expect("bytes", r.get(*largeKey), text)
}

func TestACopyOfAnImportedFileHasBytesOfItsOwn(t *testing.T) {
	r := newRig(t)
	object := &api.Reference{Bucket: fakestore.ArchiveBucket, Key: fakestore.DefaultArchive().Key(7), Size: 100_000}
	must(r.tree.PutReference(r.ctx(), "/runs/source", object, client.PutOptions{Metadata: client.Metadata{Mode: new(uint32(0o600))}}))
	stored := func() int64 { return must(r.cluster.Store.Usage(r.ctx(), dataPrefix(r))).Bytes / 100_000 }

	etag := *must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new("runs/source")})).CopyObjectResult.ETag
	r.expect("copies that are stored", fmt.Sprint(stored()), "1")
	r.expect("bytes", r.get("copy"), r.get("source"))
	r.expect("the ETag", *must(r.head("copy")).ETag, etag)
	r.expect("the mode", fmt.Sprintf("%o", must(r.tree.Stat(r.ctx(), "/runs/copy")).GetMode()), "600")
	r.expect("the trash", r.trash(), "")
	must(r.CopyObject(r.ctx(), &s3.CopyObjectInput{Bucket: bucket, Key: new("clone"), CopySource: new("runs/copy")}))
	r.expect("copies that are stored", fmt.Sprint(stored()), "1")

	id := r.begin()
	copied := must(r.UploadPartCopy(r.ctx(), &s3.UploadPartCopyInput{
		Bucket: bucket, Key: largeKey, UploadId: id, PartNumber: new(int32(1)), CopySource: new("runs/source"),
	}))
	must(r.complete(id, types.CompletedPart{PartNumber: new(int32(1)), ETag: copied.CopyPartResult.ETag}))
	r.expect("copies that are stored", fmt.Sprint(stored()), "2")
	r.expect("bytes", r.get(*largeKey), r.get("source"))
}

func TestACloneOfABucketHasNoneOfItsUploads(t *testing.T) {
	r := newRig(t)
	id, clone := r.begin(), new("clone")
	part := must(r.part(id, 1, "reads"))
	must(r.tree.Copy(r.ctx(), "/runs", "/clone", client.CopyOptions{}))
	listed := must(r.ListMultipartUploads(r.ctx(), &s3.ListMultipartUploadsInput{Bucket: clone}))
	r.expect("the clone's uploads", fmt.Sprint(len(listed.Uploads)), "0")
	abort := &s3.AbortMultipartUploadInput{Bucket: clone, Key: largeKey, UploadId: id}
	r.expect("an abort there", code(r.AbortMultipartUpload(r.ctx(), abort)), "NoSuchUpload")
	if _, err := r.complete(id, part); err != nil {
		t.Error(err)
	}
}
