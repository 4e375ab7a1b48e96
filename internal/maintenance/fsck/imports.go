package fsck

import (
	"context"
	"errors"
	"strings"

	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Imported counts the references to objects outside the tree, and the bytes that those stand for.
type Imported struct {
	References uint64 `json:"references"`
	Bytes      uint64 `json:"bytes"`
}

// reference counts one. If that was asked for, it checks that the object is still the one that was referred to.
func (w *walk) reference(at *trail, encoded string, size uint64) error {
	w.references.Add(1)
	w.referredBytes.Add(size)
	if w.HeadForeign == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.ctx, objstore.Patience)
	defer cancel()
	r := namespace.DecodeReference(encoded)
	object, err := w.HeadForeign(ctx, r)
	switch etag := strings.Trim(r.GetEtag(), `"`); {
	case errors.Is(err, objstore.ErrMissing), errors.Is(err, objstore.ErrRefused):
		return w.complain(at, "its object in bucket %s cannot be read: %v", r.GetBucket(), err)
	case err == nil && etag != "" && etag != object.ETag:
		return w.complain(
			at,
			"its object, s3://%s/%s, has changed since it was referred to",
			r.GetBucket(),
			r.GetKey(),
		)
	}
	return err
}
