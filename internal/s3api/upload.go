package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// uploadPrefix starts the name of an upload's directory. S3 never shows one.
	uploadPrefix = ".s3-upload-"
	// uploadTerm is how long an upload may take. Then its chunks are collected.
	uploadTerm = api.MaxLease
	// maxUploads bounds the uploads in one directory that a listing holds in memory.
	maxUploads = 100_000
	// sweepUploads is how many uploads each new one looks at, to clear away the expired.
	sweepUploads = 8
)

// upload is a multipart upload: a ticket, under which all its parts are
// stored, and a directory that has the object's label and one entry for each
// part. The directory is in the bucket or, for a caller who may not write
// there, in the highest directory above the key where it may.
type upload struct {
	id      string // the depth of that directory, and the ticket
	target  place
	dir     string
	ticket  *client.Ticket
	label   label
	started time.Time
	seen    uint64
}

func (c *call) nameUpload(target place, id string) (upload, error) {
	text, ticketID, _ := strings.Cut(id, ".")
	depth, badDepth := strconv.Atoi(text)
	ticket, badTicket := c.client.ResumeTicket(ticketID, uploadTerm)
	steps := target.steps()
	if badDepth != nil || badTicket != nil || depth < 0 || depth >= len(steps)-1 {
		return upload{}, errNoSuchUpload
	}
	return upload{id: id, target: target, dir: steps[depth] + "/" + uploadPrefix + id, ticket: ticket}, nil
}

// findUpload returns one that is under way.
func (c *call) findUpload(ctx context.Context, bucket, key, id *string) (upload, error) {
	target, err := address{bucket: *bucket, key: *key}.live()
	if err != nil {
		return upload{}, err
	}
	u, err := c.nameUpload(target, *id)
	if err != nil {
		return upload{}, cmp.Or(c.headBucket(ctx, *bucket), err)
	}
	s, err := c.look(ctx, place{path: u.dir})
	if err != nil {
		return upload{}, err
	}
	u.label, u.started, u.seen = labelOf(s.last().Entry), s.last().ModTime(), s.seen
	if u.label[fieldKey] != *key {
		return upload{}, errNoSuchUpload
	}
	return u, nil
}

func (c *call) createUpload(ctx context.Context, in *s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	target, err := address{bucket: *in.Bucket, key: *in.Key}.live()
	if err != nil {
		return out, err
	}
	if target.folder {
		return out, s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	}
	l, err := headers{
		in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Tagging, in.Metadata,
	}.label()
	if err != nil {
		return out, err
	}
	l[fieldKey], l[fieldJoin] = *in.Key, string(in.ChecksumType)
	l.setChecksum(checksum{algorithm: in.ChecksumAlgorithm})
	if err := cmp.Or(l.check(), c.rehearse(ctx, target, conditions{})); err != nil {
		return out, err
	}
	id, err := c.startUpload(ctx, target, l)
	return s3response.InitiateMultipartUploadResult{Bucket: *in.Bucket, Key: *in.Key, UploadId: id}, err
}

func (c *call) startUpload(ctx context.Context, target place, l label) (id string, err error) {
	ticket, err := c.client.NewTicket(ctx, uploadTerm)
	if err != nil {
		return "", err
	}
	steps := target.steps()
	for depth, home := range steps[:len(steps)-1] {
		id = fmt.Sprintf("%d.%s", depth, ticket.ID())
		_, err = c.client.Mkdir(ctx, home+"/"+uploadPrefix+id, client.MkdirOptions{Metadata: client.Metadata{Attrs: l.attrs()}})
		if err == nil {
			c.sweep(ctx, home)
			return id, nil
		}
		if !errors.Is(err, client.ErrDenied) {
			break
		}
	}
	_ = ticket.Drop(ctx) // or it expires
	return "", err
}

// uploadsIn returns the directories of the first uploads in home.
func (c *call) uploadsIn(ctx context.Context, home string, limit uint64) (dirs []client.Info, err error) {
	for info, err := range c.client.List(ctx, home, client.ListOptions{After: uploadPrefix, Limit: limit}) {
		if err != nil || !strings.HasPrefix(info.Name, uploadPrefix) {
			return dirs, err
		}
		dirs = append(dirs, info)
	}
	return dirs, nil
}

// sweep clears away uploads whose tickets expired a day ago. What it misses, a later one finds.
func (c *call) sweep(ctx context.Context, home string) {
	dirs, _ := c.uploadsIn(ctx, home, sweepUploads)
	for _, dir := range dirs {
		if time.Since(dir.ModTime()) > uploadTerm+24*time.Hour {
			_ = c.discard(ctx, api.Join(home, dir.Name))
		}
	}
}

func (c *call) abortUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) error {
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return err
	}
	if in.IfMatchInitiatedTime != nil && in.IfMatchInitiatedTime.Unix() != u.started.Unix() {
		return s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	if err := c.discard(ctx, u.dir); err != nil {
		return err
	}
	_ = u.ticket.Drop(ctx) // or it expires
	return nil
}

// discard removes an upload's directory.
func (c *call) discard(ctx context.Context, dir string) error {
	_, err := c.change(ctx, place{path: dir}, func(s sight, tx *client.Tx) error {
		parts, err := c.parts(ctx, s.seen, dir)
		removeUpload(tx, dir, s.seen, parts)
		return err
	})
	return err
}

// removeUpload is refused if a part has been put since the version seen. It
// spares the trash, unless the parts are more than a transaction can name.
func removeUpload(tx *client.Tx, dir string, seen uint64, parts []part) {
	if len(parts) > api.MaxOps-2*maxKey {
		tx.RemoveAll(dir, client.Guarded{Seen: seen})
		return
	}
	tx.IfUnchanged(dir, seen)
	for _, p := range parts {
		tx.Remove(partPath(dir, p.number), client.RemoveOptions{})
	}
	tx.Remove(dir, client.RemoveOptions{})
}

// listUploads looks in the bucket, and in the directories that the prefix names.
func (c *call) listUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (out s3response.ListMultipartUploadsResult, err error) {
	out = s3response.ListMultipartUploadsResult{
		Bucket: *in.Bucket, Prefix: aws.ToString(in.Prefix), Delimiter: aws.ToString(in.Delimiter),
		KeyMarker: aws.ToString(in.KeyMarker), UploadIDMarker: aws.ToString(in.UploadIdMarker), MaxUploads: int(aws.ToInt32(in.MaxUploads)),
	}
	uploads, err := c.uploadsAbove(ctx, address{bucket: out.Bucket, key: out.Prefix[:strings.LastIndexByte(out.Prefix, '/')+1]})
	if err != nil {
		return out, err
	}
	uploads = slices.DeleteFunc(uploads, func(u s3response.Upload) bool {
		return !strings.HasPrefix(u.Key, out.Prefix) || u.Key < out.KeyMarker || u.Key == out.KeyMarker && out.UploadIDMarker == ""
	})
	slices.SortFunc(uploads, func(a, b s3response.Upload) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), a.Initiated.Compare(b.Initiated), cmp.Compare(a.UploadID, b.UploadID))
	})
	page, err := protocol.ListMultipartUploads(uploads, out.Prefix, out.Delimiter, out.KeyMarker, out.UploadIDMarker, out.MaxUploads)
	if err != nil {
		return out, err
	}
	out.Uploads, out.CommonPrefixes, out.IsTruncated = page.Uploads, page.CommonPrefixes, page.IsTruncated
	out.NextKeyMarker, out.NextUploadIDMarker = page.NextKeyMarker, page.NextUploadIDMarker
	return out, nil
}

func (c *call) uploadsAbove(ctx context.Context, a address) (uploads []s3response.Upload, err error) {
	p, err := a.live()
	if err != nil {
		return nil, err
	}
	s, err := c.look(ctx, p)
	if err != nil {
		return nil, err
	}
	owner := s3response.Owner{ID: c.accessKey, DisplayName: c.accessKey}
	for i, home := range s.steps() {
		if !s.trail[i].IsDir() {
			continue
		}
		dirs, err := c.uploadsIn(ctx, home, maxUploads)
		if err != nil && !absent(err) && !errors.Is(err, client.ErrDenied) {
			return nil, err
		}
		for _, dir := range dirs {
			uploads = append(uploads, s3response.Upload{
				Key: labelOf(dir.Entry)[fieldKey], UploadID: strings.TrimPrefix(dir.Name, uploadPrefix), Initiated: dir.ModTime().UTC(),
				Owner: owner, Initiator: s3response.Initiator(owner), StorageClass: types.StorageClassStandard,
			})
		}
	}
	return uploads, nil
}
