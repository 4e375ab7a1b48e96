package backup

// A reader that may not write in the place cannot ask a follower to keep its backup, and no reader can ask that of a
// single prune. What it then misses is no damage. A prune deletes the manifest first, so that tells the two apart.

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

var errGone = api.Errorf(api.Code_EXPIRED, "", "a prune has deleted the backup while it was being read")

// WantKept is for a reader that has missed something. It fails with EXPIRED if a prune has deleted the backup.
func (c *Copier) WantKept(ctx context.Context, m *Manifest) error {
	if !retry.Sleep(ctx, c.Settle-stored.DefaultDelay) { // The reader has waited that long for what it has missed.
		return ctx.Err()
	}
	return c.wantManifest(ctx, m)
}

func (c *Copier) wantManifest(ctx context.Context, m *Manifest) error {
	if m.orphan {
		_, givenUp, err := head(ctx, c.from, givenUpPrefix+m.ID)
		if givenUp {
			return errGone
		}
		return err
	}
	_, err := read(ctx, c.from, manifestPrefix+m.ID, func([]byte) bool { return true })
	if errors.Is(err, api.Code_CORRUPT) {
		return errGone
	}
	return err
}

// RestoreKept is Restore, but takes nothing for lost that a prune has deleted. If moveOn is set, it then goes on with the
// newest backup, which shares most of its objects. So it does after an earlier run that was cut short.
// It returns the backup that it has restored.
func (c *Copier) RestoreKept(ctx context.Context, m *Manifest, moveOn bool) (*Manifest, commitlog.Root, error) {
	var lost atomic.Bool
	c.movesOn = moveOn
	tell, start := c.Lost, c.Start
	c.Lost = func(damage error) error {
		if err := c.wantManifest(ctx, m); err != nil {
			return err
		}
		if err := tell(damage); err != nil {
			return err
		}
		lost.Store(true)
		return nil
	}
	c.Start = func(ctx context.Context, root commitlog.Root) error {
		if lost.Load() {
			if err := c.WantKept(ctx, m); err != nil {
				return err
			}
		}
		return start(ctx, root)
	}
	for {
		root, err := c.Restore(ctx, m)
		if block.Unreadable(err) {
			err = cmp.Or(c.WantKept(ctx, m), err)
		}
		// A flawed pack that has been copied would pass for the next backup's sound one.
		if err != errGone || !moveOn || lost.Load() || m.Damaged > 0 {
			return m, root, err
		}
		next, err := c.Choose(ctx, "")
		if err != nil || next.ID <= m.ID || next.Damaged > 0 || !next.sameTree(m) {
			return m, root, cmp.Or[error](err, errGone)
		}
		m = next
	}
}
