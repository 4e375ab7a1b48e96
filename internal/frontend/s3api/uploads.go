package s3api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	// maxUploads bounds the uploads in one directory that a listing holds in memory.
	maxUploads = 100_000
	// sweepUploads is how many uploads each new one looks at, to clear away the expired.
	sweepUploads = 8
)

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

// sweep clears away uploads that have ended, or whose write leases expired a day
// ago. What it misses, a later one finds.
func (c *call) sweep(ctx context.Context, home string) {
	dirs, _ := c.uploadsIn(ctx, home, sweepUploads)
	together(len(dirs), func(i int) {
		dir, path := dirs[i], api.Join(home, dirs[i].Name)
		if dir.Attrs[labelAttr] != nil && time.Since(dir.ModTime()) < maxUploadDuration+24*time.Hour {
			return
		}
		if parts, err := c.parts(ctx, dir.Version, path); err == nil {
			tx := c.client.Begin().IfUnchanged(path, dir.Version)
			removeUpload(tx, path, dir.Version, parts)
			_, _ = tx.Commit(ctx)
		}
	})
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
		return u.Key == "" || !strings.HasPrefix(u.Key, out.Prefix) || u.Key < out.KeyMarker || u.Key == out.KeyMarker && out.UploadIDMarker == ""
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
		if err != nil && !client.Absent(err) && !errors.Is(err, client.ErrDenied) {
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
