//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/coppicefs/coppice/api"
)

var errRestored = fmt.Errorf("a directory above it has been restored, and has other bytes there: %w", syscall.ESTALE)

// checkHeir follows a lock through a handle whose file has left the tree. If the file was removed, the lock is on it, as
// it would be on a local disk. But after the restore of a directory above it, the lock is on its heir. A lock vouches
// for the newest bytes, so it fails unless the heir has those of the handle.
func (f *fileLocks) checkHeir(ctx context.Context, h *handle) error {
	var heir sight
	err := f.atLocksOf(ctx, h, func(file *api.Ref) error {
		answer, err := f.askServer(ctx, &api.Stat{Base: file, Paths: []string{"/"}, AsIs: true})
		heir = sightOf(answer)
		return err
	})
	if errors.Is(err, api.Code_STALE) {
		return nil
	}
	if err != nil {
		return err
	}
	own := f.table.stateOf(h.node).at
	bothEmpty := own.GetSize() == 0 && heir.GetSize() == 0
	unchanged := heir.GetBorn() == own.GetBorn() && heir.compareBytes(own) == 0 && heir.GetMtimeNs() == own.GetMtimeNs()
	if !bothEmpty && !unchanged {
		return errRestored
	}
	return nil
}
