//go:build linux

package mount

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// tail -f holds a file open, and calls fstat until the size changes. The file may have been whole
// when it was opened, and others may open it only to append a line. So fstat now and then looks for appends.
//
// Invariants:
//   - No byte that a reader could have read ever changes. The history must show that each patch began at or after the reader's end.
//   - A file that is open only briefly costs no request, and fstat does not wait out an outage.

// appendsWait is how long fstat waits for a look. What comes later shows at the next fstat.
const appendsWait = 250 * time.Millisecond

// tailing is when a file's readers look for appends. It is under the table's lock.
type tailing struct {
	looked   time.Time // The file was last opened or looked at then. It is zero while nobody reads the file.
	looking  bool
	diverged bool // The file has changed in another way, so its readers stay with what they have.
}

// awaitAppends starts a look for appends to n if one is due, and waits a little for it.
func (f *fileSystem) awaitAppends(n *node) {
	due := false
	f.nodes.locked(func() {
		t := &n.tailing
		onlyRead := !t.looked.IsZero() && n.state.writers == 0 && n.state.gone == nil && f.Pin == nil
		due = onlyRead && !t.looking && !t.diverged && time.Since(t.looked) >= f.timing.tail
		t.looking = t.looking || due
	})
	if !due {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.followGrowth(n)
		f.nodes.locked(func() {
			n.tailing.looking = false
			if !n.tailing.looked.IsZero() {
				n.tailing.looked = time.Now()
			}
		})
	}()
	select {
	case <-done:
	case <-time.After(appendsWait):
	}
}

// followGrowth brings n up to date unless the file has diverged. If that fails, its readers keep what they have.
func (f *fileSystem) followGrowth(n *node) {
	n.following.Lock()
	defer n.following.Unlock()
	diverged := false
	f.nodes.locked(func() { diverged = n.tailing.diverged })
	if diverged {
		return
	}
	s, err := f.locate(n)
	before := f.nodes.stateOf(n)
	if err != nil || before.sameContent(s) {
		return
	}
	if s.changed > before.body.seen {
		intact, err := f.leftIntact(before.body, before.saved.size, s.changed)
		if !intact {
			f.nodes.locked(func() { n.tailing.diverged = err == nil || api.CodeOf(err) == api.Code_EXPIRED })
			return
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at := f.nodes.stateOf(n); n.readers > 0 && at.writers == 0 && at.gone == nil && at.changed == before.changed {
		f.nodes.locked(func() { n.state.wasWhole = at.wasWhole || !at.unfinished })
		f.catchUp(n, s)
		_ = f.openStored(n) // That pins the version. If it fails, the next read tries again.
	}
}

// leftIntact reports whether the file at a place kept its first size bytes up to the version until, which changed it.
func (f *fileSystem) leftIntact(from place, size, until uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(f.ctx, traceTimeout)
	defer cancel()
	for range maxMoves {
		start := fate{place: from}
		version, events, err := f.firstEvents(ctx, from, func(events []*client.Event) bool {
			return events[0].Version >= until || start.afterKeeping(size, events) != start
		})
		if err != nil {
			return false, err
		}
		if start.afterKeeping(size, events).place != from {
			events, err = f.eventsAround(ctx, from.path, version)
			if err != nil {
				return false, err
			}
		}
		end := start.afterKeeping(size, events)
		if end.gone != nil || version >= until {
			return end.gone == nil, nil
		}
		from = end.place
	}
	return false, nil
}

// afterKeeping is after, but a patch of the file's first size bytes counts as overwriting it.
func (ft fate) afterKeeping(size uint64, events []*client.Event) fate {
	for i, e := range events {
		if e.Type == api.Event_PATCH && e.Path == ft.path && e.Intact < size {
			ft.gone = errOverwritten
		}
		ft = ft.after(events[i : i+1])
	}
	return ft
}
