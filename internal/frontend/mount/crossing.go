//go:build linux

package mount

// A job that empties its output, and locks it only then, takes the file for its own. But another machine's job may have
// emptied and written it meanwhile, and the lock takes the first on to that content. What it changes first decides:
//
//   - If that leaves nothing of the other's, it empties the file again. So it owns that, and the other is displaced.
//     Under the lock of a range it never does, since others may be writing theirs. A live one leaves the file unfinished.
//   - If it overwrites some of the other's bytes, and has left others at a close, the file stays unfinished.
//   - If it has read the file first, or only adds to it, it knows of the other and shares the file.
//
// See journal/emptiers-that-lock.md.

import (
	"context"
	"fmt"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

var errMixed = fmt.Errorf("it may have bytes of two jobs that both emptied it, so it stays unfinished: %w", syscall.EIO)

// crossing is what a handle has done to another's content. It is part of its role.
type crossing struct {
	Stage   crossingStage
	Foreign uint64 // The other's bytes end here.
	Covered uint64 // The handle has overwritten all up to here.
	Rivaled bool   // Another machine was still writing the content, and may go on.
	Alone   uint64 // The file has this generation if the handle's first save is the only one that overwrites anything; or 0.
}

type crossingStage int

const (
	uncrossed   crossingStage = iota
	crossed                   // It has changed nothing yet.
	extending                 // It has only written beyond the other's bytes.
	overwriting               // It has written over those, or has gone on with an output that began in a former content.
)

// mixes reports whether the file may have bytes of both.
func (c crossing) mixes() bool { return c.Stage == overwriting && (c.Covered < c.Foreign || c.Rivaled) }

// noteRead runs under the table's mutex. H may be nil.
func (h *handle) noteRead() {
	if h != nil && h.role.Crossing.Stage == crossed && !h.role.Lost {
		h.role.Crossing.Stage = uncrossed
	}
}

// askRivals ends the grant of a lock that has brought s. The last holder may have closed the file since its release, and is
// then no rival. No mutex may be held, since its mount may be asking this one.
func (f *fileLocks) askRivals(ctx context.Context, n *node, s sight) {
	crosses := false
	f.table.locked(func() { crosses = n.has(func(h *handle) bool { return h.role.Crossing.Stage == crossed }) })
	if crosses && s.GetSize() > 0 && s.GetUnfinished() {
		_, _ = f.askServer(ctx, &api.Stat{Base: f.refOf(n), Paths: []string{"/"}}) // If that fails, it counts as one.
	}
}

// awaitsRival reports whether the file is the handle's alone, provided that its rival ends without another write.
func (c crossing) awaitsRival() bool { return c.mixes() && c.Covered >= c.Foreign && c.Alone != 0 }

// outlastRival comes before the close of h. The last holder of a lock often closes the file just after its release. If it
// has done so by now, and has not written since h began, it is no rival. As for askRivals, no mutex may be held.
func (f *fileCalls) outlastRival(ctx context.Context, h *handle) {
	var before crossing
	f.table.locked(func() { before = h.role.Crossing })
	if !before.awaitsRival() || f.saveAnd(ctx, h.node, onSync, func(context.Context) error { return nil }) != nil {
		return
	}
	answer, err := f.askServer(ctx, &api.Stat{Base: f.refOf(h.node), Paths: []string{"/"}})
	now := sightOf(answer)
	if err != nil || now.GetDeadWriters() > 0 || f.writtenElsewhere(now) {
		return
	}
	untouched := now.GetGeneration() == before.Alone && now.GetSize() <= before.Covered
	f.table.locked(func() {
		saved := !h.role.Lost && !h.file.displaced && now.GetBorn() == h.file.first.at.GetBorn()
		if untouched && saved && h.role.Crossing == before {
			h.role.Crossing.Rivaled = false
		}
	})
}

// changeAfterCrossing is permitChange for a handle with that role.
func (f *fileCalls) changeAfterCrossing(ctx context.Context, h *handle, r role, offset, length uint64) error {
	c := r.Crossing
	if c.Stage == crossed {
		answer, err := f.askServer(ctx, &api.Stat{Base: f.refOf(h.node), Paths: []string{"/"}, AsIs: true})
		if unanswered(err) {
			return err
		}
		now := sightOf(answer) // It is empty if the file has been removed.
		c = crossing{Stage: extending, Foreign: max(uint64(h.file.bytes.Size()), now.GetSize())}
		coversAll := c.Foreign == 0 || (offset == 0 && length >= c.Foreign)
		if coversAll && !r.Lost && now.Entry != nil && !f.locks.holders.locksOnlyParts(h.node.id) {
			return f.empty(ctx, h, false)
		}
		c.Rivaled = f.writtenElsewhere(now) || (r.Lost && offset > 0)
		if now.GetSize() > 0 && !r.Lost {
			c.Alone = now.GetGeneration() + 1
		}
		if coversAll && c.Rivaled {
			c.Stage = overwriting
		}
	}
	if r.Lost || (length > 0 && offset < c.Foreign) {
		c.Stage = overwriting
	}
	if offset <= c.Covered && length > 0 {
		c.Covered = max(c.Covered, offset+length)
	}
	f.table.locked(func() { h.role.Crossing = c })
	return nil
}

// locksOnlyParts reports whether this mount has locked some of a file, and has left the rest to others.
func (t *lockTable) locksOnlyParts(id entryID) bool {
	var locks []*conn.Lock
	t.mu.Lock()
	if file := t.files[id]; file != nil {
		for _, o := range file.owners {
			locks = append(locks, o.lock)
		}
	}
	t.mu.Unlock()
	some, rest := false, []*api.LockRange{{Last: api.LastByte}}
	for _, lock := range locks {
		for _, r := range lock.Held() {
			some, rest = true, lockranges.Without(rest, r)
		}
	}
	return some && len(rest) > 0
}
