package s3api

import (
	"bufio"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxSummed is the size of the largest file that a HEAD may read.
	maxSummed = 1 << 20
	// s3cmdAttrs is the metadata in which s3cmd looks for a sum, and unknownSum begins a value that stands in for one.
	s3cmdAttrs, unknownSum = "s3cmd-attrs", "md5:unknown"
)

// excerpt is the bytes of an object that a request asks for.
type excerpt struct {
	sight
	object         object
	offset, length int64
}

func (c *call) headObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	head, e, err := c.describe(ctx, in)
	if err == nil && len(c.http.UserAgent()) == 0 && e.object.label[fieldETag] == "" && len(head.Metadata) == 0 {
		head.Metadata = map[string]string{s3cmdAttrs: c.sumFor(ctx, e)}
	}
	return head, err
}

// sumFor stands in for the MD5 of a file that has not come through S3. s3cmd, which sends no User-Agent, asks for that
// by a HEAD, and without one its sync takes any two files of one size to be the same.
// A file that is large, or cannot be read, gets a sum that matches no other.
func (c *call) sumFor(ctx context.Context, e excerpt) string {
	unknown := unknownSum + strings.Trim(strings.ReplaceAll(e.object.etag, "-", ""), `"`)
	if e.object.size() > maxSummed {
		return unknown
	}
	e.offset, e.length = 0, e.object.size()
	body, err := c.open(ctx, e)
	if err != nil {
		return unknown
	}
	defer body.Close()
	sum := md5.New()
	if _, err := io.Copy(sum, body); err != nil {
		return unknown
	}
	return "md5:" + hex.EncodeToString(sum.Sum(nil))
}

func (c *call) getObject(ctx context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	h, e, err := c.describe(ctx, &s3.HeadObjectInput{
		Bucket: in.Bucket, Key: in.Key, VersionId: in.VersionId, Range: in.Range, PartNumber: in.PartNumber, ChecksumMode: in.ChecksumMode,
		IfModifiedSince: in.IfModifiedSince, IfUnmodifiedSince: in.IfUnmodifiedSince,
	})
	if err != nil {
		return nil, err
	}
	body, err := c.send(ctx, e)
	if err != nil {
		return nil, err
	}
	c.noteRead(ctx, e.sight)
	out := &s3.GetObjectOutput{
		Body: body, ContentLength: h.ContentLength, ContentRange: h.ContentRange, AcceptRanges: h.AcceptRanges, PartsCount: h.PartsCount,
		ETag: h.ETag, LastModified: h.LastModified, VersionId: h.VersionId, Metadata: h.Metadata, TagCount: h.TagCount,
		ContentType: h.ContentType, ContentEncoding: h.ContentEncoding, ContentDisposition: h.ContentDisposition,
		ContentLanguage: h.ContentLanguage, CacheControl: h.CacheControl, ExpiresString: h.ExpiresString, ChecksumType: h.ChecksumType,
	}
	checksumIn(h).putIn(out)
	return out, nil
}

// describe is all of a GET but the body.
func (c *call) describe(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, excerpt, error) {
	s, o, err := c.findWhole(ctx, address{*in.Bucket, *in.Key, aws.ToString(in.VersionId)})
	if err != nil {
		return nil, excerpt{}, err
	}
	if err := o.meets(c.listedTag("If-Match", o, ""), c.listedTag("If-None-Match", o, "W/"), in.IfModifiedSince, in.IfUnmodifiedSince); err != nil {
		c.http.Response.Header.Set("ETag", o.etag) // a 304 has one too
		return nil, excerpt{}, err
	}
	if same := c.header("If-Range"); same != nil && *same != o.etag && *same != o.modified().Format(http.TimeFormat) {
		in.Range = nil // The caller has the start of another object, and must not join this one's end to it.
	}
	head, e, ranged := o.head(), excerpt{sight: s, object: o}, false
	if in.PartNumber == nil {
		e.offset, e.length, ranged, err = protocol.ParseObjectRange(o.size(), aws.ToString(in.Range))
	} else if e.offset, e.length, err = o.part(*in.PartNumber); o.label.number(fieldParts) > 0 {
		head.PartsCount, ranged = new(int32(o.label.number(fieldParts))), e.length > 0
	}
	if err != nil {
		return nil, excerpt{}, err
	}
	head.ContentLength, head.VersionId = &e.length, protocol.GetPtrFromString(aws.ToString(in.VersionId))
	if ranged {
		head.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", e.offset, e.offset+e.length-1, o.size()))
	} else if k := o.label.checksum(); k.sum != "" && e.length == o.size() && in.ChecksumMode == types.ChecksumModeEnabled {
		k.putIn(head)
		head.ChecksumType = k.kind()
	}
	return head, e, nil
}

// meets checks the conditions of a read.
func (o object) meets(match, noneMatch *string, modifiedSince, unmodifiedSince *time.Time) error {
	if unmodifiedSince != nil {
		unmodifiedSince = new(unmodifiedSince.Add(time.Nanosecond)) // the gateway would refuse the object's own date
	}
	return protocol.EvaluatePreconditions(o.etag, o.modified(), protocol.PreConditions{
		IfMatch: match, IfNoneMatch: noneMatch, IfModSince: modifiedSince, IfUnmodeSince: unmodifiedSince,
	})
}

// part returns where one part of a multipart upload lies. Any other object is one part.
func (o object) part(number int32) (offset, length int64, err error) {
	parts, size := max(o.label.number(fieldParts), 1), o.label.number(fieldPartSize)
	offset = int64(number-1) * size
	switch {
	case int64(number) > parts:
		return 0, 0, s3err.GetInvalidPartNumberRangeErr(int32(parts), number)
	case parts > 1 && size <= 0 || offset < 0 || offset > o.size():
		return 0, 0, notImplemented("Reading by number from parts of different sizes")
	case int64(number) == parts:
		return offset, o.size() - offset, nil
	}
	return offset, min(size, o.size()-offset), nil
}

func (c *call) getAttributes(ctx context.Context, in *s3.GetObjectAttributesInput) (out s3response.GetObjectAttributesResponse, err error) {
	_, o, err := c.findWhole(ctx, address{*in.Bucket, *in.Key, aws.ToString(in.VersionId)})
	if err != nil {
		return out, err
	}
	out.ETag, out.ObjectSize, out.LastModified = protocol.TrimEtag(&o.etag), new(o.size()), new(o.modified())
	out.StorageClass = types.StorageClassStandard
	if k := o.label.checksum(); k.sum != "" {
		out.Checksum = &types.Checksum{ChecksumType: k.kind()}
		k.putIn(out.Checksum)
	}
	return out, nil
}

// open reads an excerpt, at the version at which it was seen.
func (c *call) open(ctx context.Context, e excerpt) (io.ReadCloser, error) {
	if e.length == 0 || e.object.Kind == api.Kind_SYMLINK {
		return io.NopCloser(io.NewSectionReader(strings.NewReader(e.object.Target), e.offset, e.length)), nil
	}
	file, err := c.client.At(e.seen).Open(ctx, e.path)
	if err != nil {
		return nil, err
	}
	file.Narrow(e.offset, e.length)
	return file, nil
}

// send returns the body of a response. It waits for the first byte, because
// once the status is sent a failure can only be shown by cutting the connection.
func (c *call) send(ctx context.Context, e excerpt) (io.ReadCloser, error) {
	if e.length == 0 {
		return c.open(ctx, e)
	}
	source, err := c.open(ctx, e)
	if err != nil {
		return nil, err
	}
	d := &download{Reader: bufio.NewReaderSize(source, 1), source: source, conn: c.http.Conn()}
	if _, err := d.Peek(1); err != nil {
		_ = d.Close() // err says more
		return nil, err
	}
	return d, nil
}

// download is the body of a response. The gateway closes it.
type download struct {
	*bufio.Reader
	source io.Closer
	conn   net.Conn
}

// Read also gives the client a while to take the bytes.
func (d *download) Read(p []byte) (int, error) {
	n, err := d.Reader.Read(p)
	_ = d.conn.SetWriteDeadline(time.Now().Add(clientTimeout)) // a closed connection fails the write
	return n, err
}

// WriteTo spares the gateway's copy through a small buffer.
func (d *download) WriteTo(w io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{d}, make([]byte, 64<<10))
}

func (d *download) Close() error { return d.source.Close() }
