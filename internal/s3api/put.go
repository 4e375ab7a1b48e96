package s3api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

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
// it adds the directories that it needs, and a guard on what its conditions
// were checked against. It reports whether the write may replace a file.
func (when conditions) admit(s sight, tx *client.Tx) (replace bool, err error) {
	o, exists := s.object()
	last := s.last()
	switch {
	case last.IsDir() && !s.folder:
		return false, errIsDirectory
	case last.Entry != nil && !last.IsDir() && s.folder:
		return false, errParentIsFile
	case when.match != nil && !exists:
		return false, errNoSuchKey
	case when.match != nil && !o.matches(*when.match):
		return false, s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case when.noneMatch != nil && exists && o.matches(*when.noneMatch):
		return false, s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	conditional := when != conditions{}
	if conditional && last.Entry != nil {
		tx.IfUnchanged(s.path, s.seen)
	}
	return !conditional || exists, s.makeRoom(tx)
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
		tx.IfSame(s.path, s.seen).Update(s.path, m)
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
	b, err := c.receive(in.Body, *in.ContentLength, checksumIn(in))
	if err != nil {
		return out, err
	}
	if err := c.write(ctx, p, conditions{in.IfMatch, in.IfNoneMatch}, b, l); err != nil {
		return out, err
	}
	l.checksum().putIn(&out)
	out.ETag, out.Size = l.etag(0), &b.size
	return out, nil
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
