package s3api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/client"
)

// completeUpload makes the file of the parts' chunks, uses the ticket up and
// removes the upload's directory, all in one transaction. No byte moves.
func (c *call) completeUpload(ctx context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, err error) {
	etag, err := protocol.ComputeMultipartETagFromPartETags(in.MultipartUpload.Parts)
	if err != nil {
		return out, err
	}
	out = s3response.CompleteMultipartUploadResult{Bucket: in.Bucket, Key: in.Key, ETag: &etag}
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err == nil {
		_, err = c.change(ctx, u.target, func(s sight, tx *client.Tx) error { return c.assemble(ctx, u, in, etag, s, tx) })
	}
	if errors.Is(err, client.ErrExpired) {
		err = errNoSuchUpload
	}
	if errors.Is(err, errNoSuchUpload) {
		// The client may be trying again because it missed the answer.
		_, o, missing := c.find(ctx, address{bucket: *in.Bucket, key: *in.Key})
		if missing == nil && o.label[fieldUpload] == *in.UploadId && o.etag == etag {
			return out, nil
		}
	}
	return out, err
}

func (c *call) assemble(ctx context.Context, u upload, in *s3.CompleteMultipartUploadInput, etag string, s sight, tx *client.Tx) error {
	stored, err := c.parts(ctx, s.seen, u.dir)
	if err != nil {
		return err
	}
	parts, err := choose(u.id, stored, in.MultipartUpload.Parts)
	if err != nil {
		return err
	}
	whole, size := content{ticket: u.ticket}, int64(0)
	for _, p := range parts {
		whole.chunks, size = append(whole.chunks, p.chunks...), size+p.size
	}
	if in.MpuObjectSize != nil && *in.MpuObjectSize != size {
		return s3err.GetIncorrectMpObjectSizeErr(size, *in.MpuObjectSize)
	}
	l := maps.Clone(u.label)
	delete(l, fieldKey)
	l[fieldETag], l[fieldUpload], l[fieldParts] = strings.Trim(etag, `"`), u.id, strconv.Itoa(len(parts))
	if !slices.ContainsFunc(parts[:len(parts)-1], func(p part) bool { return p.size != parts[0].size }) {
		l[fieldPartSize] = strconv.FormatInt(parts[0].size, 10)
	}
	removeUpload(tx, u.dir, s.seen, stored)
	return whole.put(s, tx, conditions{in.IfMatch, in.IfNoneMatch}, l.seal(size))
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
		if !ok || !protocol.AreEtagsSame(etag, stored[j].label[fieldETag]) {
			return nil, s3err.GetInvalidPartErr(id, number, etag)
		}
		if parts[i] = stored[j]; i < len(wanted)-1 && parts[i].size < minPartSize {
			return nil, s3err.GetEntityTooSmallErr(parts[i].size, minPartSize)
		}
	}
	return parts, nil
}
