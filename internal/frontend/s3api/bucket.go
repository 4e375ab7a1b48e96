package s3api

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var (
	bucketName     = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	badPunctuation = regexp.MustCompile(`\.\.|\.-|-\.|` + atVersion)
)

func (c *call) listBuckets(ctx context.Context, in s3response.ListBucketsInput) (out s3response.ListAllMyBucketsResult, err error) {
	out.Owner, out.Prefix = s3response.CanonicalUser{ID: c.accessKey, DisplayName: c.accessKey}, in.Prefix
	buckets := &out.Buckets.Bucket
	after, err := url.PathUnescape(strings.Clone(in.ContinuationToken))
	if err != nil {
		return out, errBadCursor
	}
	for info, err := range c.client.List(ctx, "/", client.ListOptions{After: after}) {
		if err != nil {
			return out, err
		}
		if !info.IsDir() || !strings.HasPrefix(info.Name, in.Prefix) {
			continue
		}
		if n := len(*buckets); n > 0 && n >= int(in.MaxBuckets) {
			out.ContinuationToken = url.PathEscape((*buckets)[n-1].Name)
			break
		}
		*buckets = append(*buckets, s3response.ListAllMyBucketsEntry{Name: info.Name, CreationDate: info.ModTime().UTC()})
	}
	return out, nil
}

func (c *call) createBucket(ctx context.Context, in *s3.CreateBucketInput) error {
	name := *in.Bucket
	if in.CreateBucketConfiguration != nil && len(in.CreateBucketConfiguration.Tags) > 0 {
		return notImplemented("A bucket with tags")
	}
	// Tools create the bucket before they write. As in S3's first region, one that exists is no error.
	if c.headBucket(ctx, name) == nil {
		return nil
	}
	if _, err := netip.ParseAddr(name); err == nil || !bucketName.MatchString(name) || badPunctuation.MatchString(name) {
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, name)
	}
	_, err := c.client.Mkdir(ctx, "/"+name, client.MkdirOptions{})
	if !errors.Is(err, client.ErrExists) {
		return err
	}
	if c.headBucket(ctx, name) == nil {
		return nil
	}
	return s3err.GetBucketErr(s3err.ErrBucketAlreadyExists, name)
}

func (c *call) headBucket(ctx context.Context, bucket string) error {
	p, err := address{bucket: bucket}.place()
	if err == nil {
		_, err = c.look(ctx, p)
	}
	return err
}

// deleteBucket needs a bucket with no object in it. Empty directories and
// unfinished uploads go to the trash with it, if nothing has changed meanwhile.
func (c *call) deleteBucket(ctx context.Context, bucket string) error {
	p, err := address{bucket: bucket}.live()
	if err != nil {
		return err
	}
	_, err = c.change(ctx, p, func(s sight, tx *client.Tx) error {
		if dir := s.last(); dir.Files+dir.Directories == 0 {
			tx.Remove(p.path, client.RemoveOptions{Only: api.Kind_DIRECTORY})
			return nil
		}
		page, err := c.walk(ctx, s, query{limit: 1})
		if err == nil && page.count() > 0 {
			err = s3err.GetBucketErr(s3err.ErrBucketNotEmpty, bucket)
		}
		tx.RemoveAll(p.path, client.Guarded{Seen: s.seen})
		return err
	})
	return err
}

// bucketACL shows every bucket as the caller's own. The gateway asks before
// each request, so the tree is consulted only if the ACL is what was asked for.
func (c *call) bucketACL(ctx context.Context, bucket string) ([]byte, error) {
	if c.http.QueryArgs().Has("acl") || c.http.QueryArgs().Has("location") {
		if err := c.headBucket(ctx, bucket); err != nil && !errors.Is(err, client.ErrDenied) {
			return nil, err
		}
	}
	owner := auth.Grantee{Access: c.accessKey, Permission: auth.PermissionFullControl, Type: types.TypeCanonicalUser}
	return json.Marshal(auth.ACL{Owner: c.accessKey, Grantees: []auth.Grantee{owner}})
}
