package write

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// ErrUnsettled is why a handle has no State.
var ErrUnsettled = errors.New("a save of it has failed")

// State is a Handle, in a form from which another process can go on with it. The fields are those of the Handle.
type State struct {
	Base              Target
	Size              int64
	Found             *api.Ref
	Seen, SeenContent uint64
	Cut, Least        int64
	Spans             []keptSpan
	WriteLease        *api.Lease // It is nil unless the handle has one that outlasts any outage.

	TrashOpened, Rewrite, Dirty, Overtaken, Partial, Detached, Idle, Holes bool

	Sent     *sent
	EditedIn uint64

	Writer, Last, Edited, Since uint64
	Stage                       api.Save_Stage
	Doubted                     bool
	Claims                      bool // The writer uses the client's claim lease.
}

// State appends the bytes that are only in the spool to a local file. It leaves the handle as it is.
func (h *Handle) State(bytes *os.File) (State, error) {
	if h.doubt != nil || h.kept != nil || h.holds() {
		return State{}, ErrUnsettled
	}
	kept := &keptFile{file: bytes}
	if err := h.writeSpans(kept); err != nil {
		return State{}, err
	}
	w, up := &h.writer, &h.uploader
	s := State{
		Base: h.base.Target, Size: h.base.size, Found: h.found, Seen: h.seen, SeenContent: h.seenContent,
		Cut: h.cut, Least: h.least, Spans: kept.record.Spans,
		TrashOpened: h.trashOpened, Rewrite: h.rewrite, Dirty: h.dirty, Overtaken: h.overtaken, Partial: h.partial,
		Detached: h.detached, Idle: up.idle, Sent: h.sent, Holes: h.holes,
		Writer: w.name, Last: w.last, Edited: w.edited, Since: w.since, Stage: w.stage, Doubted: w.doubted,
		EditedIn: w.editedIn,
		Claims:   w.lease != nil && !h.files.Conn.Ended(w.lease),
	}
	up.mu.Lock()
	defer up.mu.Unlock()
	if up.lease != nil && !up.brief {
		s.WriteLease = up.lease.ID
	}
	return s, nil
}

// FromState reads a State's bytes from where a local file stands. The handle must not be used before start is called,
// which must follow [conn.Conn.Assume]. Until then it can be closed with no effect on the former handle.
func (f *Files) FromState(ctx context.Context, s State, bytes *os.File, o Options) (h *Handle, start func(), _ error) {
	h = f.Open(s.Base, o)
	h.base.size, h.found = s.Size, s.Found
	h.seen, h.seenContent, h.cut, h.least = s.Seen, s.SeenContent, s.Cut, s.Least
	h.writer = writer{name: s.Writer, last: s.Last, edited: s.Edited, since: s.Since, stage: s.Stage, doubted: s.Doubted}
	if fresh := h.base.unpin; fresh != nil { // The base may be far older than the history.
		h.base.unpin = f.Conn.PinLater(s.Base.Version)
		fresh()
	}
	h.writer.editedIn, h.sent, h.holes = s.EditedIn, s.Sent, s.Holes
	up := &h.uploader
	up.idle = true
	for _, span := range s.Spans {
		if err := h.restoreSpan(ctx, &keptFile{file: bytes}, span); err != nil {
			h.Close()
			return nil, nil, err
		}
	}
	h.trashOpened, h.rewrite, h.dirty = s.TrashOpened, s.Rewrite, s.Dirty
	h.overtaken, h.partial, h.detached, up.idle = s.Overtaken, s.Partial, s.Detached, s.Idle
	return h, func() {
		if s.Claims {
			h.writer.lease = f.Conn.Rejoin()
		}
		if s.WriteLease != nil {
			up.lease = &conn.Lease{Conn: f.Conn, ID: s.WriteLease, Duration: api.MaxLease}
			up.leaseTaken = time.Now()
			up.stopRenewing = up.lease.Keep()
		}
	}, nil
}
