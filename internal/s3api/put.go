package s3api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	protocol "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// putTerm is how long the ticket of a single put outlives an endpoint that dies.
const putTerm = 2 * time.Minute

// conditions are the If-Match and If-None-Match of a write.
type conditions struct{ match, noneMatch *string }

// admit refuses a write that cannot go to the place as it was seen. Otherwise
// it adds the directories that it needs, and a guard if it has an If-Match.
// It reports whether the write may replace what it finds.
func (when conditions) admit(s sight, tx *client.Tx) (replace bool, err error) {
	o, exists := s.object()
	switch last := s.last(); {
	case last.IsDir() && !s.folder:
		return false, errIsDirectory
	case last.Entry != nil && !last.IsDir() && s.folder:
		return false, errParentIsFile
	case when.noneMatch != nil && *when.noneMatch != "*":
		return false, notImplemented("If-None-Match with an ETag on a write")
	}
	if exists && when.match != nil && *when.match == "*" {
		when.match = protocol.TrimEtag(&o.etag)
	}
	if err := protocol.EvaluateObjectPutPreconditions(o.etag, when.match, when.noneMatch, exists); err != nil {
		return false, err
	}
	if when.match != nil {
		tx.IfUnchanged(s.path, s.seen)
	}
	return when.noneMatch == nil, s.makeRoom(tx)
}

// content is the bytes of a file that is about to be put: inline, or stored under a ticket.
type content struct {
	data   []byte
	ticket *client.Ticket
	chunks []*client.Chunk
}

// put adds the write of an object to a transaction. What it replaces goes to the trash.
func (c content) put(s sight, tx *client.Tx, when conditions, m client.Metadata) error {
	replace, err := when.admit(s, tx)
	options := client.PutOptions{Replace: replace, Trash: true, Metadata: m}
	switch {
	case err != nil:
		return err
	case s.folder && len(c.data)+len(c.chunks) > 0:
		return s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	case s.folder && s.last().IsDir():
		if !replace {
			tx.IfUnchanged(s.path, s.seen)
		}
		tx.Update(s.path, m)
	case s.folder:
		tx.Mkdir(s.path, client.MkdirOptions{Metadata: m})
	case c.ticket != nil:
		tx.PutChunks(s.path, c.ticket, c.chunks, options)
	default:
		tx.Put(s.path, c.data, options)
	}
	return nil
}

func (c *call) putObject(ctx context.Context, in *s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	p, err := address{bucket: *in.Bucket, key: *in.Key}.live()
	if err != nil {
		return out, err
	}
	l, err := headers{
		in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Tagging, in.Metadata,
	}.label()
	if err != nil {
		return out, err
	}
	b, err := c.receive(in.Body, *in.ContentLength, checksums{
		utils.HashTypeCRC32: in.ChecksumCRC32, utils.HashTypeCRC32C: in.ChecksumCRC32C, utils.HashTypeCRC64NVME: in.ChecksumCRC64NVME,
		utils.HashTypeMd5: in.ChecksumMD5, utils.HashTypeSha1: in.ChecksumSHA1, utils.HashTypeSha256: in.ChecksumSHA256,
		utils.HashTypeSha512: in.ChecksumSHA512, utils.HashTypeXXHASH64: in.ChecksumXXHASH64,
		utils.HashTypeXXHASH3: in.ChecksumXXHASH3, utils.HashTypeXXHASH128: in.ChecksumXXHASH128,
	})
	if err != nil {
		return out, err
	}
	if err := c.write(ctx, p, conditions{in.IfMatch, in.IfNoneMatch}, b, l); err != nil {
		return out, err
	}
	c.tellChecksum(l[fieldChecksum])
	return s3response.PutObjectOutput{ETag: l.etag(0), Size: &b.size}, nil
}

// write makes an object of a body, and completes its label.
func (c *call) write(ctx context.Context, p place, when conditions, b *body, l label) error {
	head, err := io.ReadAll(io.LimitReader(b, api.MaxInline+1))
	if err != nil {
		return err
	}
	commit := func(content content) error {
		b.describe(l)
		_, err := c.change(ctx, p, func(s sight, tx *client.Tx) error { return content.put(s, tx, when, l.seal(b.size)) })
		return err
	}
	if len(head) <= api.MaxInline {
		return commit(content{data: head})
	}
	if err := c.rehearse(ctx, p, when); err != nil {
		return err
	}
	return c.stage(ctx, io.MultiReader(bytes.NewReader(head), b), b.length, commit)
}

// rehearse refuses a write that would fail if it were committed now, before its body is stored.
func (c *call) rehearse(ctx context.Context, p place, when conditions) error {
	s, err := c.look(ctx, p)
	if err == nil {
		_, err = when.admit(s, c.client.Begin())
	}
	return err
}

// stage stores a large body under a ticket, which lives until commit has returned.
func (c *call) stage(ctx context.Context, r io.Reader, length int64, commit func(content) error) error {
	release, err := c.memory.reserve(ctx, length)
	if err != nil {
		return err
	}
	defer release()
	ticket, err := c.client.NewTicket(ctx, putTerm)
	if err != nil {
		return err
	}
	defer ticket.Keep()()
	chunks, err := ticket.Upload(ctx, r)
	if err == nil {
		err = commit(content{ticket: ticket, chunks: chunks})
	}
	if errors.Is(err, client.ErrExpired) {
		return api.Errorf(client.ErrUnavailable, "", "the upload was cut off for so long that its ticket expired")
	}
	return err
}
