package write

// A range of another file is copied by sharing its chunks, where that can be done.

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/read"
)

// CopyRange writes a range of one version of another file at offset, and saves. The two files then share chunks, so
// no bytes move. A long range may take several saves: if one but the first fails, so does CopyRange, as UNKNOWN.
func (h *Handle) CopyRange(ctx context.Context, offset int64, from *api.FileRange) error {
	length := int64(from.GetLength())
	if err := h.prepare(ctx, offset, length, reshaping); err != nil {
		return err
	}
	defer h.files.Conn.PinLater(from.GetAt().GetNumber())()
	for done, step := int64(0), length; done < length; {
		step = min(step, length-done)
		part := &api.FileRange{Path: from.Path, At: from.At, Offset: from.Offset + uint64(done), Length: uint64(step)}
		switch err := h.copyPart(ctx, offset+done, part); {
		case err == nil:
			done += step
		case errors.Is(err, api.Code_INVALID) && step > maxSpans:
			step /= 2 // The range may have more extents than fit in one write.
		case done > 0:
			return api.Errorf(api.Code_UNKNOWN, h.base.Path, "the first %d bytes were copied, and then: %v", done, err)
		default:
			return err
		}
	}
	return nil
}

// copyPart shares a range in one save. A detached file has no base that could take it, and so gets the bytes.
func (h *Handle) copyPart(ctx context.Context, offset int64, from *api.FileRange) error {
	if !h.detached {
		edits, err := h.files.Reader.Share(ctx, from, uint64(offset))
		if err != nil {
			return err
		}
		save := h.ownSave()
		save.copying = edits
		if _, err := h.send(ctx, save); err != nil || !h.detached {
			return err
		}
	}
	source, err := h.files.Reader.Open(ctx, &api.Read{Path: from.Path, At: from.At})
	if err != nil {
		return err
	}
	defer source.Close()
	return h.writeFrom(ctx, offset, source, from)
}

// CopyStored is CopyRange, but copies the bytes of a range that its file only refers to.
func (h *Handle) CopyStored(ctx context.Context, offset int64, from *api.FileRange) error {
	source, err := h.files.Reader.Open(ctx, &api.Read{Path: from.Path, At: from.At})
	if err != nil {
		return err
	}
	defer source.Close()
	refers, err := source.Refers(ctx, int64(from.Offset), int64(from.Length))
	if err != nil {
		return err
	}
	if !refers {
		return h.CopyRange(ctx, offset, from)
	}
	if err := h.prepare(ctx, offset, int64(from.Length), reshaping); err != nil {
		return err
	}
	err = h.writeFrom(ctx, offset, source, from)
	if err == nil {
		_, err = h.send(ctx, h.ownSave())
	}
	if err != nil {
		return api.Errorf(api.Code_UNKNOWN, h.base.Path, "the next save has what was copied before this: %v", err)
	}
	return nil
}

func (h *Handle) writeFrom(ctx context.Context, offset int64, source *read.File, from *api.FileRange) error {
	buffer := make([]byte, copyBytes)
	for done := int64(0); done < int64(from.Length); done += copyBytes {
		data := buffer[:min(copyBytes, int64(from.Length)-done)]
		if _, err := source.ReadAt(ctx, data, int64(from.Offset)+done); err != nil {
			return err
		}
		if err := h.WriteAt(ctx, data, offset+done); err != nil {
			return err
		}
	}
	return nil
}
