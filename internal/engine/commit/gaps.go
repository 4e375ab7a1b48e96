package commit

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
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
	return checkLocksNotUndone(draft, w.GetFence())
}

// checkLocksNotUndone refuses the fence of a client that may believe in other locks than the catalog has.
func checkLocksNotUndone(draft *commitlog.Draft, fence *api.Fence) error {
	if !slices.ContainsFunc(fence.GetLockedIn(), draft.MayHaveSkipped) {
		return nil
	}
	gaps, err := draft.Catalog().Gaps()
	if slices.ContainsFunc(fence.GetLockedIn(), gaps.Skips) {
		return api.Errorf(api.Code_FENCED, "", "a recovery has undone a change of the client's locks")
	}
	return err
}

// afterRecovery returns a patch as it must be applied if a recovery has undone what its writer saw. The writer counts
// as having seen nothing, so a file that loses any bytes goes to the trash. If the patch is a save that goes on from
// bytes which are undone, it reports that, and the save leaves its file unfinished.
func afterRecovery(draft *commitlog.Draft, e *namespace.Editor, op *api.Patch) (_ *api.Patch, undone bool, _ error) {
	save := op.GetSave()
	if !draft.MayHaveSkipped(op.GetBase()) && !draft.MayHaveSkipped(save.GetEditedIn()) {
		return op, false, nil
	}
	gaps, err := draft.Catalog().Gaps()
	if err != nil {
		return nil, false, err
	}
	undone = gaps.Skips(save.GetEditedIn())
	if !undone && !gaps.Skips(op.GetBase()) {
		return op, false, nil
	}
	if !undone && save != nil && len(op.GetEdits()) > 0 && !op.OnlyAppends() {
		file, err := e.Identify(op.GetPath())
		if err != nil && !namespace.Absent(err) {
			return nil, false, err
		}
		undone = err == nil && file.Size < save.GetBaseSize()
	}
	undone = undone && !op.Empties()
	if undone && !save.GetSettle() && len(op.GetEdits()) > 0 {
		const text = "a recovery or a restore has undone the bytes that this save goes on from"
		return nil, false, api.Errorf(api.Code_CONFLICT, op.GetPath(), text)
	}
	op = proto.CloneOf(op)
	op.Base = 0
	if undone {
		op.Save.Partial = true
	}
	return op, undone, nil
}
