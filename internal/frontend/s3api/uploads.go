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
			removeUpload(tx, path, parts)
			_, _ = tx.Commit(ctx)
		}
	})
}

// listUploads looks in the bucket, and in the directories that the prefix names.
func (c *call) listUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (out s3response.ListMultipartUploadsResult, err error) {
	q := query{prefix: aws.ToString(in.Prefix), delimiter: aws.ToString(in.Delimiter), limit: int(aws.ToInt32(in.MaxUploads))}
	var afterID string
	afterID, q.after = unspell(aws.ToString(in.UploadIdMarker), aws.ToString(in.KeyMarker))
	uploads, err := c.uploadsAbove(ctx, address{bucket: *in.Bucket, key: q.prefix[:strings.LastIndexByte(q.prefix, '/')+1]})
	if err != nil {
		return out, err
	}
	slices.SortFunc(uploads, func(a, b s3response.Upload) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), compareIDs(a.UploadID, b.UploadID))
	})
	e := c.encoding()
	out = s3response.ListMultipartUploadsResult{
		Bucket: *in.Bucket, Prefix: *e.text(q.prefix), Delimiter: *e.text(q.delimiter), EncodingType: string(e),
		KeyMarker: *e.text(q.after), UploadIDMarker: aws.ToString(in.UploadIdMarker), MaxUploads: q.limit,
	}
	keyBytes := 0
	for _, u := range uploads {
		key, id := u.Key, u.UploadID
		common, rolled := q.rollUp(key)
		if rolled {
			key, id = common, ""
		}
		passed := key < q.after || key == q.after && (id == "" || afterID == "" || compareIDs(id, afterID) <= 0)
		if key == "" || passed || !strings.HasPrefix(key, q.prefix) {
			continue
		}
		if len(out.Uploads)+len(out.CommonPrefixes) >= q.limit || keyBytes >= pageKeyBytes {
			out.IsTruncated = q.limit > 0
			break
		}
		if rolled {
			out.CommonPrefixes = append(out.CommonPrefixes, s3response.CommonPrefix{Prefix: *e.text(key)})
		} else {
			u.Key = *e.text(key)
			out.Uploads = append(out.Uploads, u)
		}
		keyBytes += len(key)
		q.after, afterID = key, id
	}
	if out.IsTruncated {
		// If the key is spelt in the other marker, this one is not read, and only has to fit a request.
		out.NextKeyMarker, out.NextUploadIDMarker = replaceLost(*e.text(q.after), '?'), afterID+spell(q.after)
	}
	return out, nil
}

// compareIDs orders uploads as they began, since a write lease's id starts with its version.
// It needs nothing but the ids, so a listing can go on after an upload that has ended.
func compareIDs(a, b string) int {
	_, leaseA, _ := strings.Cut(a, ".")
	_, leaseB, _ := strings.Cut(b, ".")
	return cmp.Or(cmp.Compare(len(leaseA), len(leaseB)), cmp.Compare(leaseA, leaseB), cmp.Compare(a, b))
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
			l := labelOf(dir.Entry)
			if !l.isOfBucket(a.bucket) {
				continue
			}
			uploads = append(uploads, s3response.Upload{
				Key: l[fieldKey], UploadID: strings.TrimPrefix(dir.Name, uploadPrefix), Initiated: dir.ModTime().UTC(),
				Owner: owner, Initiator: s3response.Initiator(owner), StorageClass: types.StorageClassStandard,
			})
		}
	}
	return uploads, nil
}
