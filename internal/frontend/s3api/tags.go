package s3api

import (
	"context"

	"github.com/versity/versitygw/s3err"

	"github.com/coppicefs/coppice/client"
)

func (c *call) getTags(ctx context.Context, a address) (map[string]string, error) {
	_, o, err := c.find(ctx, a)
	return o.label.group(tagPrefix), err
}

func (c *call) setTags(ctx context.Context, a address, tags map[string]string) error {
	if !wellKnown(c.http.Request.Body(), "Tagging") {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	p, err := a.live()
	if err != nil {
		return err
	}
	_, err = c.change(ctx, p, func(s sight, tx *client.Tx) error {
		o, ok := s.object()
		if !ok {
			return errNoSuchKey
		}
		l := labelOf(o.Entry) // What no longer shows is kept too.
		l.setGroup(tagPrefix, tags)
		tx.IfUnchanged(p.path, s.seen).Update(p.path, client.Metadata{Attrs: l.attrs()})
		return l.check()
	})
	return err
}
