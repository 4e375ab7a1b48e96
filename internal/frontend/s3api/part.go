package s3api

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	maxParts    = 10_000
	minPartSize = 5 << 20
	maxPartSize = 5 << 30

	// A part is cut into chunksPerPart chunks, within these sizes.
	// Small chunks are stored and fetched side by
	// side. Large ones cost memory, as a sequential reader holds a whole chunk.
	chunksPerPart = 8
	leastChunk    = 2 << 20
	largestChunk  = 128 << 20

	chunksAttr = "s3.chunks"
	chunkBytes = 2*sha256.Size + 4
)

// part is one that has been stored. It is recorded in the attributes of a file, so that one
// listing of the upload's directory tells all. The file is empty, unless the part is shared.
type part struct {
	name     string
	number   int32 // This is 0 for a draft.
	label    label
	chunks   []*client.Chunk
	shared   bool // It has no chunks of its own: its file is a copy of a range of another.
	size     int64
	modified time.Time
}

func partPath(dir string, number int32) string { return fmt.Sprintf("%s/%05d", dir, number) }

func encodeChunks(chunks []*client.Chunk) (data []byte) {
	for _, chunk := range chunks {
		var index [sha256.Size]byte
		copy(index[:], chunk.IndexSha256)
		data = binary.BigEndian.AppendUint32(append(data, chunk.Sha256...), uint32(chunk.Size))
		data = append(data, index[:]...)
	}
	return data
}

func partOf(info client.Info) (part, error) {
	if strings.HasPrefix(info.Name, draftPrefix) {
		return part{name: info.Name, shared: info.Size > 0, size: int64(info.Size)}, nil
	}
	number, err := strconv.ParseInt(info.Name, 10, 32)
	data := info.Attrs[chunksAttr]
	if err != nil || len(data)%chunkBytes != 0 || info.Attrs[labelAttr] == nil {
		return part{}, api.Errorf(client.ErrCorrupt, info.Name, "it is in an upload's directory, but is not a part")
	}
	p := part{name: info.Name, number: int32(number), label: labelOf(info.Entry), modified: info.ModTime().UTC(), shared: info.Size > 0, size: int64(info.Size)}
	for ; len(data) > 0; data = data[chunkBytes:] {
		size := binary.BigEndian.Uint32(data[sha256.Size:])
		p.chunks = append(p.chunks, &client.Chunk{Sha256: data[:sha256.Size], Size: uint64(size), IndexSha256: data[sha256.Size+4 : chunkBytes]})
		p.size += int64(size)
	}
	return p, nil
}

// parts returns those of an upload at one version, in order, after any drafts.
func (c *call) parts(ctx context.Context, version uint64, dir string) (parts []part, err error) {
	for info, err := range c.client.At(version).List(ctx, dir, client.ListOptions{Limit: maxParts + maxDrafts}) {
		if client.Absent(err) {
			return nil, errNoSuchUpload
		}
		if errors.Is(err, client.ErrExpired) {
			return nil, translate(err) // it is the version that has expired, and not the write lease
		}
		if err != nil {
			return nil, err
		}
		p, err := partOf(info)
		if err != nil {
			return nil, err
		}
		parts = append(parts, p)
	}
	return parts, nil
}

func (c *call) uploadPart(ctx context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return nil, err
	}
	b, err := c.receive(in.Body, *in.ContentLength, checksumIn(in))
	if err != nil {
		return nil, err
	}
	l, err := c.storePart(ctx, u, *in.PartNumber, label{}, b)
	if err != nil {
		return nil, err
	}
	out := &s3.UploadPartOutput{ETag: new(l.md5())}
	l.checksum().putIn(out)
	return out, nil
}

// copyPart shares the source's chunks if it can. A checksum needs the bytes, so then they pass through the endpoint.
func (c *call) copyPart(ctx context.Context, in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, err error) {
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return out, err
	}
	from, err := c.source(ctx, *in.CopySource, protocol.PreConditions{
		IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch,
		IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return out, err
	}
	size := from.length
	if from.offset, from.length, err = protocol.ParseCopySourceRange(size, aws.ToString(in.CopySourceRange)); err != nil {
		return out, err
	}
	from.length = min(from.length, size-from.offset) // The gateway counts a byte too many in a range with no end.
	l, err := c.sharePart(ctx, u, *in.PartNumber, from)
	if errors.Is(err, client.ErrInvalid) {
		l, err = c.copyBytes(ctx, u, *in.PartNumber, from)
	}
	l.checksum().putIn(&out)
	out.ETag, out.LastModified = new(l.md5()), time.Now().UTC()
	return out, err
}

// sharePart fails with ErrInvalid if the bytes have to be copied instead.
// It does not read them, so the part's ETag only looks like their MD5.
func (c *call) sharePart(ctx context.Context, u upload, number int32, from excerpt) (label, error) {
	if from.length <= api.MaxInline || from.length > maxPartSize || u.label.checksum().algorithm != "" {
		return nil, client.ErrInvalid
	}
	if refers, err := c.refers(ctx, from); refers || err != nil {
		return nil, cmp.Or[error](err, client.ErrInvalid)
	}
	source := &api.FileRange{
		Path: from.path, At: &api.At{Which: &api.At_Number{Number: from.seen}}, Offset: uint64(from.offset), Length: uint64(from.length),
	}
	edits, err := c.client.Internal().Reader.Share(ctx, source, 0)
	if err != nil {
		return nil, err
	}
	l := partLabel(from)
	l[fieldETag] = fmt.Sprintf("%x", md5.Sum(fmt.Append(nil, from.path, " ", from.seen, from.offset, from.length)))
	return l, c.recordPart(ctx, u, number, l, nil, edits)
}

func (c *call) copyBytes(ctx context.Context, u upload, number int32, from excerpt) (label, error) {
	source, err := c.open(ctx, from)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return c.storePart(ctx, u, number, partLabel(from), newBody(source, from.length))
}

func chunkSizeOf(partSize int64) int {
	return int(min(max((partSize+chunksPerPart-1)/chunksPerPart, leastChunk), largestChunk))
}

// storePart records a part only once all its chunks are stored: a recorded one can be made part of a file.
func (c *call) storePart(ctx context.Context, u upload, number int32, l label, b *body) (label, error) {
	if b.length > maxPartSize {
		return nil, s3err.GetEntityTooLargeErr(b.length, maxPartSize)
	}
	if wanted := u.label.checksum(); wanted.algorithm != b.algorithm {
		if err := b.expect(wanted); err != nil {
			return nil, err
		}
	}
	u.writeLease.ChunkSize = chunkSizeOf(b.length)
	u.writeLease.Hash = b.md5
	chunks, err := u.writeLease.Upload(ctx, b.whole())
	if errors.Is(err, client.ErrExpired) {
		return nil, errNoSuchUpload
	}
	if err != nil {
		return nil, err
	}
	b.describe(l)
	return l, c.recordPart(ctx, u, number, l, chunks, nil)
}

// recordPart is the reverse of partOf. It patches, because to replace an earlier part would take the right to delete.
func (c *call) recordPart(ctx context.Context, u upload, number int32, l label, chunks []*client.Chunk, shared []*api.Edit) error {
	if owner := u.label.field(fieldOwner); owner != nil && *owner != c.accessKey {
		return api.Errorf(client.ErrDenied, u.target.path, "another token began this upload")
	}
	patch := emptying(partPath(u.dir, number), u.seen)
	patch.Create = true
	patch.Metadata = rootOnly()
	patch.Metadata.Attrs[labelAttr], patch.Metadata.Attrs[chunksAttr] = l.encode(), encodeChunks(chunks)
	patch.Edits = append(patch.Edits, shared...)
	_, err := c.client.Begin().Patch(patch).Commit(ctx)
	if client.Absent(err) {
		return errNoSuchUpload
	}
	return err
}

// rootOnly returns the metadata of a part or a draft. Its bytes may be private, and mounts show its directory to all.
func rootOnly() *api.Metadata {
	return &api.Metadata{Mode: new(uint32(0o600)), Attrs: map[string][]byte{api.UIDAttr: []byte("0")}}
}

func emptying(path string, seen uint64) *api.Patch {
	return &api.Patch{Path: path, Base: seen, Edits: []*api.Edit{{Content: &api.Edit_Size{}}}}
}

func (c *call) listParts(ctx context.Context, in *s3.ListPartsInput) (out s3response.ListPartsResult, err error) {
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return out, err
	}
	owner := s3response.Owner{ID: c.accessKey, DisplayName: c.accessKey}
	out = s3response.ListPartsResult{
		Bucket: *in.Bucket, Key: *in.Key, UploadID: u.id, MaxParts: int(aws.ToInt32(in.MaxParts)),
		Owner: owner, Initiator: s3response.Initiator(owner), StorageClass: types.StorageClassStandard,
		ChecksumAlgorithm: u.label.checksum().algorithm, ChecksumType: types.ChecksumType(u.label[fieldJoin]),
	}
	out.PartNumberMarker, _ = strconv.Atoi(aws.ToString(in.PartNumberMarker)) // 0 if there is none
	parts, err := c.parts(ctx, u.seen, u.dir)
	for _, p := range parts {
		if int(p.number) <= max(out.PartNumberMarker, 0) {
			continue
		}
		if out.IsTruncated = len(out.Parts) == out.MaxParts; out.IsTruncated {
			break
		}
		out.NextPartNumberMarker = int(p.number)
		out.Parts = append(out.Parts, s3response.Part{PartNumber: int(p.number), ETag: p.label.md5(), Size: p.size, LastModified: p.modified})
		p.label.checksum().putIn(&out.Parts[len(out.Parts)-1])
	}
	return out, err
}
