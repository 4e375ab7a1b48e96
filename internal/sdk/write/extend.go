package write

import (
	"context"

	"github.com/coppicefs/coppice/api"
)

// Extend makes the file at least so long, with a hole. Unlike Truncate, its save keeps all that others have written.
func (h *Handle) Extend(ctx context.Context, size int64) error {
	if size <= h.Size() {
		return nil
	}
	if err := h.prepare(ctx, size, 0, reshaping); err != nil {
		return err
	}
	h.least = max(h.least, size)
	h.dirty = true
	return nil
}

func extendTo(size int64) *api.Edit {
	return &api.Edit{Offset: uint64(size), Content: &api.Edit_Extend{Extend: true}}
}
