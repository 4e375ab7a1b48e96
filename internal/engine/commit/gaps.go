package commit

import (
	"errors"

	"google.golang.org/protobuf/proto"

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

// withoutUndoneBase has the writer of a patch count as having seen nothing, if a recovery has undone what it saw.
// Its bytes are then saved, and a file that loses any to them goes to the trash.
func withoutUndoneBase(draft *commitlog.Draft, op *api.Patch) (*api.Patch, error) {
	if !draft.MayHaveSkipped(op.GetBase()) {
		return op, nil
	}
	gaps, err := draft.Catalog().Gaps()
	if gaps.Skips(op.GetBase()) {
		op = proto.CloneOf(op)
		op.Base = 0
	}
	return op, err
}
