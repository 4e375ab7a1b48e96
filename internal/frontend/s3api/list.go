package s3api

import (
	"context"
	"errors"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/client"
)

// maxKeys is S3's limit on a page.
const maxKeys = 1000

// list returns a page, and the cursor for the next if there is one.
func (c *call) list(ctx context.Context, bucket string, prefix, delimiter *string, limit *int32, from cursor) (page, cursor, error) {
	q := query{aws.ToString(prefix), aws.ToString(delimiter), from.after, from.skip, min(int(aws.ToInt32(limit)), maxKeys)}
	p, err := address{bucket: bucket, key: q.prefix[:strings.LastIndexByte(q.prefix, '/')+1]}.listable()
	if err != nil {
		return page{}, cursor{}, c.headBucket(ctx, bucket) // no key has such a prefix
	}
	live := p.version == ""
	if from.version != 0 {
		p.version = strconv.FormatUint(from.version, 10)
	}
	var found page
	s, err := c.lookIn(ctx, c.client.ParseView(p.version), p)
	if err == nil && !live && from.version == 0 {
		err = c.checkKept(ctx, s)
	}
	if err == nil {
		found, err = c.walk(ctx, s, q)
	}
	// A client that walks by directory sends back what XML has made of a name, and would take this for an empty directory.
	if err == nil && !s.last().IsDir() && strings.Contains(p.path, string(utf8.RuneError)) {
		err = invalid("No directory has this name, which may stand for one that XML cannot hold. List with encoding-type=url.")
	}
	if from.version != 0 && (errors.Is(err, errNoSuchVersion) || errors.Is(err, errOutsideName) || errors.Is(err, client.ErrExpired)) {
		err = errExpired
	}
	if err == nil && live && q.limit > 0 {
		c.noteListed(bucket, q, found, s)
	}
	if err != nil || !found.truncated {
		return found, cursor{}, err
	}
	return found, from.hold(ctx, c.client, s.seen).beyond(found, q.prefix), nil
}

// checkKept refuses to list a directory above the one that a name keeps. A walk goes by the version's number, and would not be.
func (c *call) checkKept(ctx context.Context, s sight) error {
	for _, err := range c.client.ParseView(s.version).List(ctx, s.path, client.ListOptions{Limit: 1}) {
		if errors.Is(err, client.ErrExpired) {
			return errOutsideName
		}
	}
	return nil // The walk meets any other error too.
}

func (c *call) listObjects(ctx context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	found, next, err := c.list(ctx, *in.Bucket, in.Prefix, in.Delimiter, in.MaxKeys, parseMarker(aws.ToString(in.Marker)))
	e := c.encoding()
	out := s3response.ListObjectsResult{
		Name: in.Bucket, Prefix: in.Prefix, Marker: e.text(aws.ToString(in.Marker)), MaxKeys: in.MaxKeys,
		Delimiter: e.optional(in.Delimiter), EncodingType: types.EncodingType(e), IsTruncated: &found.truncated,
		Contents: e.objects(found, c.owner()), CommonPrefixes: e.prefixes(found),
	}
	if found.truncated {
		out.NextMarker = e.text(next.marker())
	}
	return out, err
}

func (c *call) listObjectsV2(ctx context.Context, in *s3.ListObjectsV2Input) (out s3response.ListObjectsV2Result, err error) {
	from := cursor{after: aws.ToString(in.StartAfter)}
	if token := aws.ToString(in.ContinuationToken); token != "" {
		if from, err = parseToken(token); err != nil {
			return out, err
		}
	}
	found, next, err := c.list(ctx, *in.Bucket, in.Prefix, in.Delimiter, in.MaxKeys, from)
	var owner *types.Owner
	if aws.ToBool(in.FetchOwner) {
		owner = c.owner()
	}
	e := c.encoding()
	out = s3response.ListObjectsV2Result{
		Name: in.Bucket, Prefix: e.text(aws.ToString(in.Prefix)), StartAfter: e.optional(in.StartAfter), MaxKeys: in.MaxKeys,
		Delimiter: e.optional(in.Delimiter), EncodingType: types.EncodingType(e), IsTruncated: &found.truncated,
		Contents: e.objects(found, owner), CommonPrefixes: e.prefixes(found), KeyCount: new(int32(found.count())),
	}
	if c.http.QueryArgs().Has("continuation-token") {
		out.ContinuationToken = in.ContinuationToken
	}
	if found.truncated {
		out.NextContinuationToken = new(next.token())
	}
	return out, err
}

// listObjectVersions shows one version of each object, as S3 does for a bucket without versioning.
func (c *call) listObjectVersions(ctx context.Context, in *s3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	from := parseMarker(aws.ToString(in.KeyMarker) + aws.ToString(in.VersionIdMarker))
	if from.version == 0 {
		from.after = aws.ToString(in.KeyMarker)
	}
	found, next, err := c.list(ctx, *in.Bucket, in.Prefix, in.Delimiter, in.MaxKeys, from)
	e := c.encoding()
	out := s3response.ListVersionsResult{
		Name: in.Bucket, Prefix: e.text(aws.ToString(in.Prefix)), KeyMarker: e.text(from.after), VersionIdMarker: in.VersionIdMarker,
		MaxKeys: in.MaxKeys, Delimiter: e.optional(in.Delimiter), EncodingType: types.EncodingType(e),
		IsTruncated: &found.truncated, CommonPrefixes: e.prefixes(found),
	}
	for _, o := range e.objects(found, c.owner()) {
		out.Versions = append(out.Versions, s3response.ObjectVersion{
			Key: o.Key, ETag: o.ETag, Size: o.Size, LastModified: o.LastModified, Owner: o.Owner,
			VersionId: new(nullVersion), IsLatest: new(true), StorageClass: types.ObjectVersionStorageClassStandard,
		})
	}
	switch {
	case next.skip > 0: // Its key has not moved, so a client that sent back only that would go round for ever.
		out.NextKeyMarker, out.NextVersionIdMarker = e.text(next.marker()), new("")
	case found.truncated:
		out.NextKeyMarker, out.NextVersionIdMarker = e.text(next.after), new(next.suffix())
	}
	return out, err
}

func (c *call) owner() *types.Owner { return &types.Owner{ID: &c.accessKey, DisplayName: &c.accessKey} }

// encoding is how a listing writes keys. XML cannot hold every byte that a name can.
type encoding types.EncodingType

func (c *call) encoding() encoding {
	if string(c.http.QueryArgs().Peek("encoding-type")) == string(types.EncodingTypeUrl) {
		return encoding(types.EncodingTypeUrl)
	}
	return ""
}

var s3Escapes = strings.NewReplacer("%2F", "/", "+", "%20")

func (e encoding) text(s string) *string {
	if e != "" {
		s = s3Escapes.Replace(url.QueryEscape(s))
	}
	return &s
}

func (e encoding) optional(s *string) *string {
	return protocol.GetPtrFromString(*e.text(aws.ToString(s)))
}

func (e encoding) objects(p page, owner *types.Owner) []s3response.Object {
	objects := make([]s3response.Object, len(p.objects))
	for i, o := range p.objects {
		objects[i] = s3response.Object{
			Key: e.text(o.key), ETag: &o.etag, Size: new(o.size()), LastModified: new(o.modified()),
			Owner: owner, StorageClass: types.ObjectStorageClassStandard,
		}
	}
	return objects
}

func (e encoding) prefixes(p page) []types.CommonPrefix {
	prefixes := make([]types.CommonPrefix, len(p.prefixes))
	for i, prefix := range p.prefixes {
		prefixes[i].Prefix = e.text(prefix)
	}
	return prefixes
}
