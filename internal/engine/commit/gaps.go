package commit

import (
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// checkSeen refuses a write that rests on a version which a recovery has undone.
// The tree's stamps cannot tell how it differs from what the sender saw.
func checkSeen(draft *commitlog.Draft, w *api.Write) error {
	for _, op := range w.GetOps() {
		seen := max(op.GetGuard().GetSeen(), op.GetRemove().GetSeen(), op.GetCopy().GetSeen())
		if !draft.MayHaveSkipped(seen) {
			continue
		}
		err := draft.Catalog().CheckNotSkipped(seen)
		if errors.Is(err, api.Code_EXPIRED) {
			return blame(op, api.Errorf(api.Code_CONFLICT, "", "%s", api.AsError(err).GetDetail()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
