package write

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// The save that makes a file names it by path. If the file has been moved or removed since, a repeat would not meet
// the entry that remembers the save. So it is sent under a new identity only once a server has said that no earlier
// try was applied.

// firstTry is a save that may have made a handle's file.
type firstTry struct {
	conn.Stub
	Path   rawName `json:"path"`
	Writer uint64  `json:"writer"`
}

// firstTry returns nil unless such a save is in doubt.
func (h *Handle) firstTry() *firstTry {
	r := h.doubt
	if r == nil || h.base.Version != 0 || r.ticket.Stub() == nil {
		return nil
	}
	return &firstTry{Stub: *r.ticket.Stub(), Path: rawName(r.to.Path), Writer: r.name}
}

// findFirst returns the outcome of a repeat if the try was applied, and nil if it never will be.
func (h *Handle) findFirst(ctx context.Context, try *firstTry) (*api.Outcome, error) {
	c, path := h.files.Conn, string(try.Path)
	void, err := c.Void(ctx, try.Stub)
	if err != nil {
		return nil, api.Errorf(api.Code_UNKNOWN, path, "an earlier save may have made the file: %v", err)
	}
	request := &api.FindSaveRequest{Path: path, Writer: try.Writer, After: try.Since}
	found, err := conn.Unary(ctx, c, api.NewTreeClient, api.TreeClient.FindSave, request)
	switch {
	case errors.Is(err, api.Code_EXPIRED):
		const text = "an earlier save may have made the file, before the history starts: give a path"
		return nil, api.Errorf(api.Code_UNKNOWN, path, text)
	case err != nil:
		return nil, api.Errorf(api.Code_UNKNOWN, path, "an earlier save may have made the file: %v", err)
	case found.Entry != nil:
		patched := &api.Patched{Result: api.Save_REPEATED, Size: found.Entry.Size, Unseen: true}
		return &api.Outcome{Version: found.Version, Path: path, Entry: found.Entry, Patched: patched}, nil
	case !void:
		const text = "an earlier save, under another token, may yet make the file: try again in ten minutes"
		return nil, api.Errorf(api.Code_UNKNOWN, path, text)
	}
	return nil, nil
}

// resendFirst is send, for a kept save that is to make its file.
func (h *Handle) resendFirst(ctx context.Context, r request) (_ Saved, err error) {
	kept := h.kept
	if try := kept.record.Tried; try != nil {
		outcome, err := h.findFirst(ctx, try)
		if err != nil {
			return Saved{}, err
		}
		if outcome != nil {
			r.name = try.Writer
			save := &api.Save{Number: h.writer.next(), Stage: api.Save_RESTING}
			return h.saved(r, &api.Patch{Save: save}, outcome), nil
		}
	}
	if _, err := h.edits(ctx); err != nil { // The ticket must not grow old during the uploads.
		return Saved{}, err
	}
	r.ticket, err = h.files.Conn.NewTicket(ctx)
	if err != nil {
		return Saved{}, err
	}
	kept.record.Tried = &firstTry{Stub: *r.ticket.Stub(), Path: rawName(r.to.Path), Writer: h.writer.name}
	if err := kept.record.write(kept.name); err != nil {
		return Saved{}, err
	}
	return h.send(ctx, r)
}
