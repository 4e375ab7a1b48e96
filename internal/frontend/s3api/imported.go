package s3api

// An imported file only refers to an object in another bucket, whose owner may replace or delete that.
// To an S3 client a copy stands by itself, so the bytes of such a source are read and stored.

import (
	"bytes"
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// importLease is how long the chunks of a copy that has failed stay in the store.
const importLease = 10 * time.Minute

// refers reports whether some bytes of an excerpt are only in another bucket.
func (c *call) refers(ctx context.Context, e excerpt) (bool, error) {
	if e.length == 0 || e.object.Kind != api.Kind_FILE {
		return false, nil
	}
	file, err := c.client.Internal().Reader.Open(ctx, &api.Read{Path: e.path, At: conn.At(e.seen)})
	if err != nil {
		return false, err
	}
	defer file.Close()
	return file.Refers(ctx, e.offset, e.length)
}

// storedImport is the bytes of an imported source, which all tries of one copy share.
type storedImport struct {
	of    *api.Entry
	edits []*api.Edit // There are none if the source has its own bytes.
	stop  func()      // If it is set, it ends the renewals of the chunks' write lease.
}

func (s *storedImport) close() {
	if s.stop != nil {
		s.stop()
	}
}

// fill stores the bytes of a source, if it refers to any and they are not those of the last try.
func (s *storedImport) fill(ctx context.Context, c *call, from excerpt) error {
	e := from.object.Entry
	if s.of != nil && bytes.Equal(s.of.Id, e.Id) && s.of.Generation == e.Generation && s.of.Size == e.Size {
		return nil
	}
	s.close()
	*s = storedImport{of: e}
	if refers, err := c.refers(ctx, from); !refers {
		return err
	}
	source, err := c.open(ctx, from)
	if err != nil {
		return err
	}
	defer source.Close()
	writeLease, err := c.client.NewWriteLease(ctx, importLease)
	if err != nil {
		return err
	}
	s.stop = writeLease.Keep()
	chunks, err := writeLease.Upload(ctx, source)
	if err != nil {
		return err
	}
	offset := uint64(0)
	for _, chunk := range chunks {
		s.edits = append(s.edits, &api.Edit{Offset: offset, Content: &api.Edit_Chunk{Chunk: writeLease.Range(chunk)}})
		offset += chunk.GetSize()
	}
	return nil
}
