package write

import (
	"context"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/coppicefs/coppice/api"
)

// A write may have to follow a save, such as one that is in doubt, and then fails if that does. A mapped page cannot
// be refused, since the kernel keeps no copy. So it is held in an overlay of its own, above all other changes:
//
//	held         |--|      |--|        no save has these yet
//	written    |-----|           |--|  the next save has just these, under its number
//
// The next change or save first makes that save, and then writes what was held. A kept file has both layers.

// Hold is WriteAt for bytes that the caller cannot offer again. It makes no save, and fails only if the spool does.
func (h *Handle) Hold(ctx context.Context, data []byte, offset int64) error {
	h.reopen()
	end := offset + int64(len(data))
	waits := h.holds() || h.doubt != nil || h.overtaken || h.uploader.failed.Load()
	if waits || h.full() || (h.appended.end() > 0 && end > h.appendsStart()) {
		_, err := h.held.write(data, offset)
		return err
	}
	if err := h.write(ctx, &h.written, data, offset); err != nil {
		return err
	}
	h.least = max(h.least, end)
	h.sent.noteWrite(offset, end)
	return nil
}

func (h *Handle) holds() bool { return len(h.held.spans) > 0 }

// writeHeld makes ordinary changes of what is held. If it fails, the rest stays held.
func (h *Handle) writeHeld(ctx context.Context) error {
	for h.holds() {
		s := h.held.spans[0]
		page := s.start / spoolPageSize
		s = s.clip(s.start, (page+1)*spoolPageSize)
		err := h.held.bytesOf(s).each(0, s.length(), func(data []byte, at int64) error {
			return h.writeAt(ctx, data, s.start+at)
		})
		if err != nil {
			return err
		}
		h.held.erase(s.start, s.end)
		h.held.dropIfClean(page)
	}
	return nil
}

// ReadAt is as in io.ReaderAt. It reads the file with the unsaved changes.
func (h *Handle) ReadAt(ctx context.Context, data []byte, offset int64) (int, error) {
	beneath, err := h.readBeneath(ctx, data, offset)
	if !h.holds() || (err != nil && !errors.Is(err, io.EOF)) {
		return beneath, err
	}
	n := min(int64(len(data)), max(h.Size()-offset, 0))
	clear(data[beneath:n])
	from, to := h.held.overlapping(offset, offset+n)
	for _, s := range h.held.spans[from:to] {
		s = s.clip(offset, offset+n)
		if err := h.held.bytesOf(s).read(data[s.start-offset:s.end-offset], 0); err != nil {
			return 0, err
		}
	}
	if n < int64(len(data)) {
		return int(n), io.EOF
	}
	return int(n), nil
}

// sendAgain is send for a save that may have been applied, and that held bytes may be waiting for.
//
// The answer to a repeat does not say whether others have changed the file too, so a careful save of the held bytes
// would be refused. The handle therefore looks for itself whether those would still overwrite what they lay over.
func (h *Handle) sendAgain(ctx context.Context, r request) (Saved, error) {
	if !r.careful || !h.holds() {
		return h.send(ctx, r)
	}
	before, unread := h.sumBeneathHeld(ctx)
	if api.CodeOf(unread).Transient() {
		return Saved{}, unread
	}
	saved, err := h.send(ctx, r)
	if err != nil || unread != nil {
		return saved, err
	}
	if after, err := h.sumBeneathHeld(ctx); err == nil && after == before {
		h.seen, h.seenContent = h.base.Version, 0
	}
	return saved, nil
}

func (h *Handle) sumBeneathHeld(ctx context.Context) (uint64, error) {
	sum, buffer := xxhash.New(), make([]byte, copyBytes)
	for _, s := range h.held.spans {
		for at := s.start; at < s.end; at += copyBytes {
			n, err := h.readBeneath(ctx, buffer[:min(copyBytes, s.end-at)], at)
			if err != nil && !errors.Is(err, io.EOF) {
				return 0, err
			}
			_, _ = sum.Write(buffer[:n]) // It cannot fail.
		}
	}
	return sum.Sum64(), nil
}
