package s3api

import (
	"context"
	"errors"

	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/coppicefs/coppice/client"
)

func (c *call) putObject(ctx context.Context, in *s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	p, err := address{bucket: *in.Bucket, key: *in.Key}.live()
	if err != nil {
		return out, err
	}
	l, err := headers{
		in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.Tagging, c.metadata(in.Metadata),
	}.label()
	if err != nil {
		return out, err
	}
	if c.form != nil {
		if in.Body, err = c.form.open(*in.Bucket, in.Body); err != nil {
			return out, err
		}
	}
	b, err := c.receive(in.Body, *in.ContentLength, checksumIn(in))
	if err != nil {
		return out, err
	}
	if err := c.write(ctx, p, conditions{in.IfMatch, in.IfNoneMatch}, b, l); err != nil {
		return out, err
	}
	l.checksum().putIn(&out)
	out.ETag, out.Size = l.md5(), &b.size
	return out, nil
}

// write makes an object of a body, and completes its label.
func (c *call) write(ctx context.Context, p place, when conditions, b *body, l label) error {
	data, small, err := b.inline()
	if err != nil {
		return err
	}
	var keeper label
	commit := func(content content) error {
		b.describe(l)
		_, err := c.change(ctx, p, func(s sight, tx *client.Tx) error {
			return content.put(s.knowing(keeper), tx, when, l.seal(b.size))
		})
		if errors.Is(err, client.ErrDenied) && when.needNoLook() && !p.folder {
			err = c.putUnseen(ctx, p, content, client.PutOptions{Replace: when.noneMatch == nil, Metadata: l.seal(b.size)})
		}
		return err
	}
	if small {
		return commit(content{data: data})
	}
	keeper, err = c.rehearse(ctx, p, when)
	if err != nil && !errors.Is(err, client.ErrDenied) {
		return err
	}
	return c.client.Stage(ctx, b.whole(), b.md5, func(writeLease *client.WriteLease, chunks []*client.Chunk) error {
		return commit(content{writeLease: writeLease, chunks: chunks})
	})
}

// putUnseen is for a caller who may write a place, but not read it.
func (c *call) putUnseen(ctx context.Context, p place, content content, o client.PutOptions) error {
	bucket, err := c.look(ctx, place{path: p.steps()[0]})
	if err != nil {
		return err
	}
	tx := c.client.Begin().IfSame(bucket.path, bucket.seen)
	o.Parents = true
	content.putFile(tx, p.path, o)
	if _, err = tx.Commit(ctx); errors.Is(err, client.ErrExists) && !o.Replace {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	return err
}

// rehearse refuses a write that would fail if it were committed now, before its body is stored.
// It returns a note of the place's keeper.
func (c *call) rehearse(ctx context.Context, p place, when conditions) (label, error) {
	s, err := c.look(ctx, p)
	if err != nil {
		return nil, err
	}
	_, err = when.check(s, c.client.Begin())
	return s.noteKeeper(), err
}
