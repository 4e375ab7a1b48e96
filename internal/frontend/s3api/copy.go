package s3api

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// copyObject clones the source's entry, whatever its size. No byte of it is read, unless it was imported.
func (c *call) copyObject(ctx context.Context, in *s3response.CopyObjectInput) (out s3response.CopyObjectOutput, err error) {
	to, err := address{bucket: *in.Bucket, key: *in.Key}.live()
	if err != nil {
		return out, err
	}
	in.Metadata = c.metadata(in.Metadata)
	var l label
	var m client.Metadata
	when := conditions{c.etagHeader("If-Match"), c.etagHeader("If-None-Match")}
	var stored storedImport
	defer stored.close()
	version, err := c.change(ctx, to, func(s sight, tx *client.Tx) error {
		from, err := c.source(ctx, *in.CopySource, protocol.PreConditions{
			IfMatch: in.CopySourceIfMatch, IfNoneMatch: in.CopySourceIfNoneMatch,
			IfModSince: in.CopySourceIfModifiedSince, IfUnmodeSince: in.CopySourceIfUnmodifiedSince,
		})
		if err != nil {
			return err
		}
		if from.place == to && in.MetadataDirective != types.MetadataDirectiveReplace {
			return s3err.GetAPIError(s3err.ErrInvalidCopyDest)
		}
		if l, err = relabel(from.object.label, in); err != nil {
			return err
		}
		if from.place != to && !to.folder {
			if err := stored.fill(ctx, c, from); err != nil {
				return err
			}
		}
		if from.place != to && from.version == "" {
			if note := c.deletes.NoteOfCopy(c.targetAt(from.sight), from.seen); note != nil {
				tx.Add(note.Op())
			}
		}
		m = l.seal(from.length)
		return c.clone(from, s.knowing(from.noteModels()), tx, when, m, stored.edits)
	})
	out.CopyObjectResult = &s3response.CopyObjectResult{ETag: new(l.etag(to.path, version)), LastModified: new(m.ModTime.UTC().Truncate(time.Second))}
	return out, err
}

// source finds the whole of what a copy is of.
func (c *call) source(ctx context.Context, header string, when protocol.PreConditions) (excerpt, error) {
	if owner := c.header(sourceOwner); owner != nil && *owner != c.accessKey { // Every caller is shown as the owner.
		return excerpt{}, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	// The version is cut off first, since a key may hold the same words, encoded.
	path, version, versioned := strings.Cut(strings.TrimPrefix(header, "/"), "?versionId=")
	if versioned && version == "" {
		return excerpt{}, errEmptyVersion
	}
	path, badPath := url.QueryUnescape(path)
	version, badVersion := url.QueryUnescape(version)
	if badPath != nil || badVersion != nil {
		return excerpt{}, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceEncoding, header)
	}
	bucket, key, _ := strings.Cut(path, "/")
	if key == "" {
		return excerpt{}, errNoSuchKey
	}
	s, o, err := c.findWhole(ctx, address{bucket, key, version})
	if err != nil {
		return excerpt{}, err
	}
	err = o.meets(when.IfMatch, when.IfNoneMatch, when.IfModSince, when.IfUnmodeSince)
	if errors.Is(err, s3err.GetAPIError(s3err.ErrNotModified)) {
		err = s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	if err == nil {
		c.noteRead(ctx, s)
	}
	return excerpt{sight: s, object: o, length: o.size()}, err
}

// relabel returns the label of a copy.
func relabel(old label, in *s3response.CopyObjectInput) (label, error) {
	if in.ChecksumAlgorithm != "" && in.ChecksumAlgorithm != old.checksum().algorithm {
		return nil, notImplemented("A copy with a checksum that its source lacks")
	}
	given, err := headers{
		in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Tagging, in.Metadata,
	}.label()
	if err != nil {
		return nil, err
	}
	l, tags := maps.Clone(old), old.group(tagPrefix)
	if in.TaggingDirective == types.TaggingDirectiveReplace {
		tags = given.group(tagPrefix)
	}
	if in.MetadataDirective == types.MetadataDirectiveReplace {
		l = given
		for _, name := range bodyFields {
			if value, ok := old[name]; ok {
				l[name] = value
			}
		}
	}
	l.setGroup(tagPrefix, tags)
	delete(l, fieldUpload)
	return l, nil
}

// clone adds a copy to a transaction, and guards the source, whose label it carries.
// The edits, if there are any, give the copy bytes of its own.
func (c *call) clone(from excerpt, to sight, tx *client.Tx, when conditions, m client.Metadata, edits []*api.Edit) error {
	options := client.CopyOptions{From: c.client.At(from.seen)}
	if from.version == "" {
		options.From = c.client.View
		tx.IfUnchanged(from.path, from.seen)
	}
	switch {
	case to.folder && from.length > 0:
		return s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	case to.folder || from.folder:
		return content{}.put(to, tx, when, m) // what is beneath a folder is not part of it
	}
	replace, err := when.check(to, tx)
	if from.place != to.place {
		options.Replace = replace
		tx.Copy(from.path, to.path, options)
	}
	if len(edits) > 0 { // They overwrite only the clone, which is not to go to the trash.
		tx.Patch(&api.Patch{Path: to.path, Edits: edits, Base: math.MaxUint64})
	}
	tx.Update(to.path, m)
	return err
}
