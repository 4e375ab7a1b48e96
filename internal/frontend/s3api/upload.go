package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	// uploadPrefix starts the name of an upload's directory. S3 never shows one.
	uploadPrefix = api.UploadPrefix
	// maxUploadDuration is how long an upload may take. Then its chunks are collected.
	maxUploadDuration = api.MaxLease
)

// upload is a multipart upload: a write lease, under which all its parts are
// stored, and a directory that has the object's label and one entry for each
// part. The directory is in the bucket or, for a caller who may not read and
// write there, in the highest directory above the key where it may.
type upload struct {
	id         string // the depth of that directory, and the write lease
	target     place
	dir        string
	writeLease *client.WriteLease
	label      label
	started    time.Time
	seen       uint64
}

func (c *call) nameUpload(target place, id string) (upload, error) {
	text, writeLeaseID, _ := strings.Cut(id, ".")
	depth, badDepth := strconv.Atoi(text)
	writeLease, badLease := c.client.ResumeWriteLease(writeLeaseID, maxUploadDuration)
	steps := target.steps()
	if badDepth != nil || badLease != nil || depth < 0 || depth >= len(steps)-1 {
		return upload{}, errNoSuchUpload
	}
	return upload{id: id, target: target, dir: steps[depth] + "/" + uploadPrefix + id, writeLease: writeLease}, nil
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
	if u.label[fieldKey] != *key || !u.label.isOfBucket(*bucket) {
		return upload{}, errNoSuchUpload
	}
	return u, nil
}

// isOfBucket reports whether an upload was begun in a bucket. A clone of that has a copy of its directory, which must
// not end the write lease that both name. Older uploads do not say.
func (l label) isOfBucket(bucket string) bool { return cmp.Or(l[fieldBucket], bucket) == bucket }

func (c *call) createUpload(ctx context.Context, in *s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	target, err := address{bucket: *in.Bucket, key: *in.Key}.live()
	if err != nil {
		return out, err
	}
	if target.folder {
		return out, s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	}
	l, err := headers{
		in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Tagging, c.metadata(in.Metadata),
	}.label()
	if err != nil {
		return out, err
	}
	l[fieldKey], l[fieldJoin] = *in.Key, string(in.ChecksumType)
	l[fieldOwner], l[fieldBucket] = c.accessKey, *in.Bucket
	l.setChecksum(checksum{algorithm: in.ChecksumAlgorithm})
	keeper, err := c.rehearse(ctx, target, conditions{})
	if err := cmp.Or(l.check(), err); err != nil {
		return out, err
	}
	maps.Copy(l, keeper)
	id, err := c.startUpload(ctx, target, l)
	return s3response.InitiateMultipartUploadResult{Bucket: *in.Bucket, Key: *in.Key, UploadId: id}, err
}

func (c *call) startUpload(ctx context.Context, target place, l label) (id string, err error) {
	writeLease, err := c.client.NewWriteLease(ctx, maxUploadDuration)
	if err != nil {
		return "", err
	}
	steps := target.steps()
	for depth, home := range steps[:len(steps)-1] {
		id = fmt.Sprintf("%d.%s", depth, writeLease.ID())
		err = c.makeUploadDir(ctx, home+"/"+uploadPrefix+id, client.MkdirOptions{Parents: depth > 0, Metadata: client.Metadata{Attrs: l.attrs()}})
		if err == nil {
			c.sweep(ctx, home)
			return id, nil
		}
		if !errors.Is(err, client.ErrDenied) {
			break
		}
	}
	_ = writeLease.Drop(ctx) // or it expires
	return "", err
}

// makeUploadDir is denied where the caller may not read, since each later step of the upload has to.
func (c *call) makeUploadDir(ctx context.Context, dir string, o client.MkdirOptions) error {
	if _, err := c.look(ctx, place{path: dir}); err != nil {
		return err
	}
	_, err := c.client.Mkdir(ctx, dir, o)
	return err
}

func (c *call) abortUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) error {
	u, err := c.findUpload(ctx, in.Bucket, in.Key, in.UploadId)
	if err != nil {
		return err
	}
	if in.IfMatchInitiatedTime != nil && in.IfMatchInitiatedTime.Unix() != u.started.Unix() {
		return s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	if err := c.endUpload(ctx, u, place{path: u.dir}, func([]part, sight, *client.Tx) error { return nil }); err != nil {
		return err
	}
	_ = u.writeLease.Drop(ctx) // or it expires
	return nil
}

// endUpload is a change that also removes an upload's directory, provided that the upload
// is still under way and no part is put meanwhile. A caller who may not delete takes its
// label off instead, and leaves the rest to the sweep of one who may.
func (c *call) endUpload(ctx context.Context, u upload, p place, plan func([]part, sight, *client.Tx) error) error {
	var parts []part
	endBy := func(end func(sight, *client.Tx)) (uint64, error) {
		return c.change(ctx, p, func(s sight, tx *client.Tx) (err error) {
			if parts, err = c.partsUnderWay(ctx, s.seen, u.dir); err != nil {
				return err
			}
			end(s, tx.IfUnchanged(u.dir, s.seen))
			return plan(parts, s, tx)
		})
	}
	_, err := endBy(func(_ sight, tx *client.Tx) { removeUpload(tx, u.dir, parts) })
	if !errors.Is(err, client.ErrDenied) {
		return err
	}
	var full []part
	version, err := endBy(func(s sight, tx *client.Tx) {
		full = emptySome(tx, u.dir, s.seen, parts)
		tx.Update(u.dir, client.Metadata{Attrs: map[string][]byte{labelAttr: nil}})
	})
	for err == nil && len(full) > 0 {
		tx := c.client.Begin()
		full = emptySome(tx, u.dir, version, full)
		if _, err := tx.Commit(ctx); err != nil {
			break // The upload has ended all the same, and a sweep takes the rest.
		}
	}
	return err
}

// partsUnderWay fails if the upload had ended by that version, since its parts may have been emptied.
func (c *call) partsUnderWay(ctx context.Context, version uint64, dir string) ([]part, error) {
	info, err := c.client.At(version).Stat(ctx, dir)
	if client.Absent(err) || err == nil && info.Attrs[labelAttr] == nil {
		return nil, errNoSuchUpload
	}
	if err != nil {
		return nil, translate(err) // If something has expired, it is the version and not the write lease.
	}
	return c.parts(ctx, version, dir)
}

// partsPerWrite returns how many parts of an upload a write can name, and still have room for other things.
func partsPerWrite(dir string, most int) int {
	const besidesPath = 64
	return min(most, api.MaxWrite/4/(len(dir)+besidesPath))
}

// removeUpload spares the trash, unless the parts are more than a transaction can name.
func removeUpload(tx *client.Tx, dir string, parts []part) {
	if len(parts) > partsPerWrite(dir, api.MaxOps-maxKey) {
		tx.RemoveAll(dir, client.Guarded{Force: true})
		return
	}
	for _, p := range parts {
		tx.Remove(api.Join(dir, p.name), client.RemoveOptions{SkipTrash: true})
	}
	tx.Remove(dir, client.RemoveOptions{SkipTrash: true})
}

// emptySome empties shared parts, which count against quotas, and returns those for which the transaction has no room.
func emptySome(tx *client.Tx, dir string, seen uint64, parts []part) []part {
	shared := slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return !p.shared })
	n := min(len(shared), partsPerWrite(dir, api.MaxPatches-1)) // The object may need a patch too.
	for _, p := range shared[:n] {
		tx.Patch(emptying(api.Join(dir, p.name), seen))
	}
	return shared[n:]
}
