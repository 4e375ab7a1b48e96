package write

// This file has the handle's name and lease in its file's entry, and the saves that change only those.

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// writer is a handle as its file's entry knows it.
type writer struct {
	name uint64
	// last is the number of the last save that is known to have been applied. Saves have even numbers, which
	// leaves room for Abandon below one that is kept.
	last   uint64
	edited uint64           // This is the last that had edits.
	since  uint64           // The next save was not sent before this version: see api.Save.
	stage  api.Save_Stage   // It is FINISHED while the entry does not have the name.
	lease  *conn.ClaimLease // It makes the writer live. It is nil unless a save has been sent under it.
	// A save that was ever in doubt may still be on its way. So the entry must then never forget the number.
	doubted bool
	// editedIn is the version of the last save that had edits and reached the tree.
	editedIn uint64
}

func newWriter() writer { return writer{name: rand.Uint64() | 1, stage: api.Save_FINISHED} }

func (w *writer) next() uint64 { return w.last + 2 }

// Writer returns the name under which the handle last saved.
func (h *Handle) Writer() uint64 { return h.writer.name }

// LastEdit returns the number of the last save that had edits, as api.Finish takes it.
func (h *Handle) LastEdit() uint64 { return h.writer.edited }

// Named reports whether the entry has the handle as a live writer, as far as is known.
func (h *Handle) Named() bool {
	w := &h.writer
	return w.stage == api.Save_WRITING && w.lease != nil && !h.files.Conn.Ended(w.lease)
}

// LeftUnfinished reports whether the handle's last save has left the file unfinished.
func (h *Handle) LeftUnfinished() bool { return h.writer.stage == api.Save_WRITING }

// StaysNamed is Named for the next few seconds. It may have to ask a server.
func (h *Handle) StaysNamed(ctx context.Context) (bool, error) {
	if !h.Named() {
		return false, nil
	}
	return h.files.Conn.Lasts(ctx, h.writer.lease)
}

// Saves reports whether the entry has the writer's name in any stage, or may come to. It then needs a finish.
func (h *Handle) Saves() bool { return h.writer.stage != api.Save_FINISHED || h.doubt != nil }

// renew gives a handle that has finished a new name, which no late copy of its finish can take off the file.
func (h *Handle) renew() {
	if !h.Saves() && h.writer.last > 0 && h.kept == nil {
		h.leaveLease()
		h.writer = newWriter()
	}
}

func (h *Handle) joinLease(ctx context.Context) (err error) {
	if h.writer.lease != nil && !h.files.Conn.Ended(h.writer.lease) {
		return nil
	}
	h.leaveLease()
	h.writer.lease, err = h.files.Conn.JoinLease(ctx)
	return err
}

func (h *Handle) leaveLease() {
	if h.writer.lease != nil {
		h.files.Conn.LeaveLease(h.writer.lease)
		h.writer.lease = nil
	}
}

// forgetting returns the operation that takes a resting writer's name off its file, or nil if there is none to send.
func (h *Handle) forgetting() *api.Op {
	w := &h.writer
	if w.stage != api.Save_RESTING || w.doubted || h.kept != nil || h.base.Entry.GetId() == nil {
		return nil
	}
	w.stage = api.Save_FINISHED
	return h.bare(&api.Save{Writer: w.name, Number: w.next(), Stage: api.Save_FINISHED})
}

// bare returns a save of the handle's own file that has no edits.
func (h *Handle) bare(save *api.Save) *api.Op {
	return &api.Op{Base: h.ref(), Op: &api.Op_Patch{Patch: &api.Patch{Path: "/", Save: save}}}
}

// Forget takes a resting writer's name off its file, which is whole either way. Call it just before Close.
func (h *Handle) Forget(ctx context.Context) error {
	forget := h.forgetting()
	if forget == nil {
		return nil
	}
	_, err := h.files.Conn.Apply(ctx, forget)
	return err
}

// Withdraw takes the writer's name off a file that does not count it as writing: it has come to rest there, or that
// birth has replaced its own. No server asks about such a writer, so to do that later would trip the guard of somebody
// who has looked meanwhile. If it fails, the finish makes up for it.
func (h *Handle) Withdraw(ctx context.Context, born uint64) {
	w := &h.writer
	rests := w.stage == api.Save_RESTING && born == h.base.Entry.GetBorn()
	isReplaced := w.stage == api.Save_WRITING && born != h.base.Entry.GetBorn()
	if (!rests && !isReplaced) || w.doubted || h.Unsaved() || h.kept != nil {
		return
	}
	// Its number is below that of any later save, which a late copy of it must not make the file forget.
	finish := &api.Save{Writer: w.name, Number: w.last + 1, Stage: api.Save_FINISHED, Born: born}
	if _, err := h.files.Conn.Apply(ctx, h.bare(finish)); err == nil && rests {
		w.stage = api.Save_FINISHED
	}
}

// leaveOthers follows a save that has succeeded. If that has emptied a removed file which others share, the writer has
// a home to itself. Unless it has bytes in theirs, it comes to rest there. If that fails, theirs stays unfinished.
func (h *Handle) leaveOthers(ctx context.Context, patch *api.Patch, patched *api.Patched) {
	parted := patched.GetResult() == api.Save_DISPLACED && (patched.GetParted() || patched.GetTrashId() == "")
	if !parted || !patch.Empties() || h.writer.edited > 0 || h.writer.stage != api.Save_WRITING {
		return
	}
	_, _ = h.files.Conn.Apply(ctx, h.bare(&api.Save{
		Writer: h.writer.name, Number: patch.Save.Number - 1, Stage: api.Save_RESTING,
		Born: patch.Save.Born, Settle: true, Start: h.start(), Sent: new(api.Sent),
	}))
}

// Abandon makes the writer a dead one, and sends none of its changes. A later save of it still mends the file.
// It is refused if the handle has sent a save, and the file does not have it as a writer.
func (h *Handle) Abandon(ctx context.Context) error {
	save := &api.Save{Writer: h.writer.name, Number: h.writer.last + 1, IfNamed: h.Saves()}
	_, err := h.files.Conn.Apply(ctx, h.bare(save))
	if err == nil {
		h.leaveLease()
	}
	return err
}

// Insist sends an operation that can be repeated, and that nobody waits for, until it is answered or the client closes.
func (f *Files) Insist(op *api.Op) {
	ctx := f.Conn.Context()
	for {
		_, err := f.Conn.Apply(ctx, op)
		if !api.CodeOf(err).Transient() || !retry.Sleep(ctx, time.Second) {
			return
		}
	}
}
