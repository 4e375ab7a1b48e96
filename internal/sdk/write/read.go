package write

// A handle reads its own changes, and its base beneath them.

import (
	"context"
	"errors"
	"io"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/read"
)

// readBeneath is ReadAt without what is held.
func (h *Handle) readBeneath(ctx context.Context, data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, api.Errorf(api.Code_INVALID, h.base.Path, "the offset is negative")
	}
	size := h.appendsEnd()
	n := min(int64(len(data)), max(size-offset, 0))
	fixed := min(n, max(h.appendsStart()-offset, 0))
	if err := h.read(ctx, &h.written, data[:fixed], offset); err != nil {
		return 0, err
	}
	if h.appendsEnd() < size { // The base has turned out to be shorter.
		return h.readBeneath(ctx, data, offset)
	}
	if err := h.read(ctx, &h.appended, data[fixed:n], offset+fixed-h.appendsStart()); err != nil {
		return 0, err
	}
	if n < int64(len(data)) {
		return int(n), io.EOF
	}
	return int(n), nil
}

// read fills data from an overlay, and from the base where that has a gap. Appended bytes have none.
func (h *Handle) read(ctx context.Context, o *overlay, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	end := offset + int64(len(data))
	from, to := o.overlapping(offset, end)
	at := offset
	for _, s := range o.spans[from:to] {
		s = s.clip(offset, end)
		if err := h.readBase(ctx, data[at-offset:s.start-offset], at); err != nil {
			return err
		}
		if err := h.readSpan(ctx, o, s, data[s.start-offset:s.end-offset]); err != nil {
			return err
		}
		at = s.end
	}
	return h.readBase(ctx, data[at-offset:], at)
}

func (h *Handle) readSpan(ctx context.Context, o *overlay, s span, data []byte) error {
	if s.upload != nil {
		return h.uploader.read(ctx, s.upload, data, s.at)
	}
	return o.bytesOf(s).read(data, 0)
}

func (h *Handle) readBase(ctx context.Context, data []byte, offset int64) error {
	clear(data)
	if len(data) == 0 || offset >= h.baseEnd() {
		return nil
	}
	if err := h.openBase(ctx); err != nil {
		return err
	}
	_, err := h.base.file.ReadAt(ctx, data[:min(int64(len(data)), max(h.baseEnd()-offset, 0))], offset)
	return err
}

// openBase also measures the base. Somebody else may have cut the file in the very version that saved it.
func (h *Handle) openBase(ctx context.Context) (err error) {
	b := &h.base
	if b.file != nil {
		return nil
	}
	request := &api.Read{Path: b.Path, At: conn.At(b.Version)}
	if b.Entry.GetId() != nil {
		request.Base, request.Path = b.ref(), "/"
	}
	b.file, err = h.files.Reader.Open(ctx, request)
	if errors.Is(err, api.Code_EXPIRED) && b.Entry.GetChanged() != 0 { // A kept save knows too little of its base.
		b.file, err = h.openUnchanged(ctx, err)
	}
	if err != nil {
		return err
	}
	b.size = min(b.size, b.file.Size())
	return nil
}

// openUnchanged opens the file in the newest version, if that still has the bytes of a base which has expired.
func (h *Handle) openUnchanged(ctx context.Context, expiry error) (*read.File, error) {
	file, err := h.files.Reader.Open(ctx, &api.Read{Base: h.ref(), Path: "/", AsIs: true})
	if api.CodeOf(err).Transient() {
		return nil, err
	}
	if err != nil {
		return nil, expiry
	}
	stats, err := h.files.Conn.Stat(ctx, &api.Stat{Base: h.ref(), Paths: []string{"/"}, AsIs: true})
	if err != nil {
		file.Close()
		return nil, err
	}
	was, is := h.base.Entry, file.Entry()
	changed := byteset.Between(was.GetChanged(), was.GetChanged()+1)
	undone := len(changed.Within(stats.GetUndone())) > 0 // A recovery gives generations out again.
	if undone || is.GetBorn() != was.GetBorn() || is.GetGeneration() != was.GetGeneration() || is.GetSize() < was.GetSize() {
		file.Close()
		return nil, expiry
	}
	return file, nil
}
