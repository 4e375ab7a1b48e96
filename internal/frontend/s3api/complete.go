package s3api

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// completeListed refuses a list that is damaged, or of which the gateway has passed over a part, since the object would lack its bytes.
func (c *call) completeListed(ctx context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, err error) {
	list := c.http.Request.Body()
	sum := md5.Sum(list)
	if claim := c.header("Content-Md5"); claim != nil && *claim != base64.StdEncoding.EncodeToString(sum[:]) {
		return out, s3err.GetAPIError(s3err.ErrBadDigest)
	}
	if !wellKnown(list, "CompleteMultipartUpload") {
		return out, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return c.completeUpload(ctx, in)
}

// completeUpload makes the file of the parts' chunks, uses the write lease up and
// removes the upload's directory, all in one transaction. No byte moves.
func (c *call) completeUpload(ctx context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, err error) {
	etag, err := protocol.ComputeMultipartETagFromPartETags(in.MultipartUpload.Parts)
	if err != nil {
		return out, err
	}
	l, err := c.complete(ctx, in, strings.Trim(etag, `"`))
	if errors.Is(err, client.ErrExpired) {
		err = errNoSuchUpload
	}
	if errors.Is(err, errNoSuchUpload) {
		// The client may be trying again because it missed the answer.
		_, o, failure := c.find(ctx, address{bucket: *in.Bucket, key: *in.Key})
		if failure != nil && !errors.Is(failure, errNoSuchKey) {
			return out, failure
		}
		if o.label[fieldUpload] == *in.UploadId && o.etag == etag {
			l, err = o.label, nil
		}
	}
	out = s3response.CompleteMultipartUploadResult{Bucket: in.Bucket, Key: in.Key, ETag: &etag}
	if k := l.checksum(); k.sum != "" {
		k.putIn(&out)
		out.ChecksumType = new(k.kind())
	}
	return out, err
}

func (c *call) complete(ctx context.Context, in *s3.CompleteMultipartUploadInput, etag string) (l label, err error) {
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return nil, err
	}
	l, err = c.join(ctx, u, in, etag, "")
	if !errors.Is(err, client.ErrInvalid) {
		return l, err
	}
	// The parts may have more chunks or extents than one write can hold.
	draft := u.dir + "/" + draftPrefix + rand.Text()
	err = c.writeDraft(ctx, u, in.MultipartUpload.Parts, draft)
	if err == nil {
		l, err = c.join(ctx, u, in, etag, draft)
	}
	if err != nil {
		c.dropDraft(ctx, draft)
	}
	return l, err
}

// join makes the object of the parts, or of a draft of them if one is given.
func (c *call) join(ctx context.Context, u upload, in *s3.CompleteMultipartUploadInput, etag, draft string) (l label, err error) {
	err = c.endUpload(ctx, u, u.target, func(stored []part, s sight, tx *client.Tx) error {
		parts, err := choose(u.id, stored, in.MultipartUpload.Parts)
		if err != nil {
			return err
		}
		if l, err = u.describe(parts, etag, checksumIn(in)); err != nil {
			return err
		}
		whole, size := content{writeLease: u.writeLease}, int64(0)
		notes := []label{u.label}
		for _, p := range parts {
			notes = append(notes, p.label)
			whole.chunks, size = append(whole.chunks, p.chunks...), size+p.size
		}
		if in.MpuObjectSize != nil && *in.MpuObjectSize != size {
			return s3err.GetIncorrectMpObjectSizeErr(*in.MpuObjectSize, size)
		}
		s = s.knowing(notes...)
		when := conditions{in.IfMatch, in.IfNoneMatch}
		m := l.seal(size)
		switch {
		case draft != "":
			if !slices.ContainsFunc(stored, func(p part) bool { return p.name == path.Base(draft) && p.size == size }) {
				return api.Errorf(client.ErrConflict, draft, "it was changed while the upload was being completed")
			}
			replace, err := when.check(s, tx)
			at := &api.At{Which: &api.At_Number{Number: s.seen}}
			clone := &api.Copy{From: draft, To: s.path, At: at, Replace: replace, AsPut: sourceOf(parts)}
			tx.Add(&api.Op{Op: &api.Op_Copy{Copy: clone}})
			tx.Update(s.path, m).DropWriteLease(u.writeLease)
			return err
		case slices.ContainsFunc(parts, func(p part) bool { return p.shared || p.label.field(fieldSourceMode) != nil }):
			replace, err := when.check(s, tx)
			empty := &api.Put{Path: s.path, Replace: replace, Metadata: &api.Metadata{Defaults: sourceOf(parts)}}
			tx.Add(&api.Op{Op: &api.Op_Put{Put: empty}})
			patch := u.appending(s.path, parts, s.seen)
			patch.Metadata = &api.Metadata{MtimeNs: new(m.ModTime.UnixNano()), Attrs: m.Attrs}
			tx.Patch(patch).DropWriteLease(u.writeLease)
			return err
		}
		return whole.put(s, tx, when, m)
	})
	return l, err
}

// appending returns the patch that adds parts, as they were at a version, to the end of a file.
func (u upload) appending(file string, parts []part, version uint64) *api.Patch {
	patch := &api.Patch{Path: file}
	for _, p := range parts {
		if p.shared {
			source := &api.FileRange{Path: partPath(u.dir, p.number), At: &api.At{Which: &api.At_Number{Number: version}}, Length: uint64(p.size)}
			patch.Edits = append(patch.Edits, &api.Edit{Append: true, Content: &api.Edit_File{File: source}})
		}
		for _, chunk := range p.chunks {
			patch.Edits = append(patch.Edits, &api.Edit{Append: true, Content: &api.Edit_Chunk{Chunk: u.writeLease.Range(chunk)}})
		}
	}
	return patch
}

// describe returns the label of the object that the parts make, if it has the checksum claimed.
func (u upload) describe(parts []part, etag string, claim checksum) (label, error) {
	sum, err := joinChecksums(u.label.checksum().algorithm, types.ChecksumType(u.label[fieldJoin]), parts)
	switch {
	case err != nil:
		return nil, err
	case sum.algorithm == "" && claim.algorithm != "":
		return nil, invalid("The upload was not begun with a checksum algorithm.")
	case !sum.matches(claim):
		return nil, s3err.GetChecksumBadDigestErr(claim.algorithm)
	}
	l := maps.Clone(u.label)
	delete(l, fieldKey)
	delete(l, fieldBucket)
	delete(l, fieldOwner)
	delete(l, fieldJoin)
	l.setGroup(keeperPrefix, nil)
	l.setChecksum(sum)
	l[fieldETag], l[fieldUpload], l[fieldParts] = etag, u.id, strconv.Itoa(len(parts))
	if !slices.ContainsFunc(parts[:len(parts)-1], func(p part) bool { return p.size != parts[0].size }) {
		l[fieldPartSize] = strconv.FormatInt(parts[0].size, 10)
	}
	return l, nil
}

// choose returns the stored parts that a request lists.
func choose(id string, stored []part, wanted []types.CompletedPart) ([]part, error) {
	parts := make([]part, len(wanted))
	for i, w := range wanted {
		number, etag := aws.ToInt32(w.PartNumber), aws.ToString(w.ETag)
		if i > 0 && number <= parts[i-1].number {
			return nil, s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		}
		j, ok := slices.BinarySearchFunc(stored, number, func(p part, number int32) int { return int(p.number) - int(number) })
		if !ok || number < 1 || !protocol.AreEtagsSame(etag, stored[j].label[fieldETag]) || !stored[j].label.checksum().matches(checksumIn(&w)) {
			return nil, s3err.GetInvalidPartErr(id, number, etag)
		}
		if parts[i] = stored[j]; i < len(wanted)-1 && parts[i].size < minPartSize {
			return nil, s3err.GetEntityTooSmallErr(parts[i].size, minPartSize)
		}
	}
	return parts, nil
}
