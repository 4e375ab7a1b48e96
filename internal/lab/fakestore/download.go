package fakestore

import (
	"context"
	"io"
	"sync"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// downloadChunk is how many bytes are sent at a time.
const downloadChunk = 256 << 10

var chunks = sync.Pool{New: func() any { return new([downloadChunk]byte) }}

// A download is the body of one GET, with the pace and the damage that fate gave it.
type download struct {
	request
	object   objstore.Object
	source   bodyReader
	from, to int64 // what was asked for
	length   int64 // what is sent: less than that, if truncated
	flipped  int64 // the index of the flipped bit, or -1
}

func (d *download) writeTo(ctx context.Context, w io.Writer) error {
	buffer := chunks.Get().(*[downloadChunk]byte)
	defer chunks.Put(buffer)
	for sent := int64(0); sent < d.length; {
		chunk := buffer[:min(d.length-sent, downloadChunk)]
		if n, err := d.source.ReadAt(chunk, d.from+sent); n < len(chunk) {
			return err
		}
		if at := d.flipped/8 - sent; d.flipped >= 0 && at >= 0 && at < int64(len(chunk)) {
			chunk[at] ^= 1 << (d.flipped % 8)
		}
		sent += int64(len(chunk))
		if err := d.wait(ctx, sent); err != nil {
			return err
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (d *download) close() {
	if d.source != nil {
		_ = d.source.Close() // it was only read
	}
}
